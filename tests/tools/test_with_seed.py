"""A program's seed follows the sources that it was built from, and nothing else."""
import shutil
import subprocess
from pathlib import Path

RULES = """\
rule compile
  command = cc -MD -MF $out.d -c $in -o $out
  depfile = $out.d
  deps = gcc
rule link
  command = cc $in -o $out
build main.o: compile {root}/src/main.c
build bin/program: link main.o
"""
SOURCES = {"main.c": '#include "used.h"\nint main() {}\n', "used.h": "", "unused.h": ""}


def seed(root, part="one", **edits):
    for folder in "src", "tests", "build/release":
        (root / folder).mkdir(parents=True, exist_ok=True)
    for name, text in SOURCES.items():
        (root / "src" / name).write_text(text + edits.get(Path(name).stem, ""))
    script = shutil.copy(Path(__file__).parents[1] / "with_seed.sh", root / "tests")
    build = root / "build/release"
    (build / "build.ninja").write_text(RULES.format(root=root))
    subprocess.run(["ninja", "-C", build], check=True, capture_output=True)
    return int(subprocess.check_output([script, part, build / "bin/program", "echo", "{seed}"]))


def test_the_seed_is_the_same_in_another_folder_and_beside_other_changes(tmp_path):
    assert seed(tmp_path / "a") == seed(tmp_path / "b", unused="// more\n")


def test_a_source_a_header_or_the_part_changes_it(tmp_path):
    changes = [{}, {"main": "// more\n"}, {"used": "// more\n"}, {"part": "two"}]
    assert len({seed(tmp_path / str(n), **change) for n, change in enumerate(changes)}) == len(changes)
