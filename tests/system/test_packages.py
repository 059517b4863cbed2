"""What `./run package` makes of the present build works away from it."""

import platform
import re
import subprocess
import sys
from pathlib import Path

import pytest

import harness

pytestmark = pytest.mark.long

ROOT = Path(__file__).parents[2]
TRADE = """import sys, farlist
assert farlist.__file__.startswith(sys.prefix)
with farlist.connect(sys.argv[1]) as client:
    book = client.create("a")
    for price in range(3):
        book.insert((price, 0, 0), price)
    book.cancel((1, 0, 0))
"""


def make(function, folder):
    subprocess.run(["bash", "-c", 'source ./run; "$@"', "test", function, harness.BUILD, folder], cwd=ROOT, check=True)


def test_the_debian_package_has_the_units_and_a_program_that_trades(tmp_path, monkeypatch, up):
    make("make_debian_package", tmp_path)
    [package], root = tmp_path.glob("*.deb"), tmp_path / "root"
    subprocess.run(["dpkg-deb", "--raw-extract", package, root], check=True)
    assert re.search("^Depends:.* libssl", (root / "DEBIAN/control").read_text(), re.MULTILINE)
    assert {"farlist-node", "farlist-janitor"} <= {unit.stem for unit in root.glob("lib/systemd/system/*")}
    assert all((root / name[1:]).exists() for name in (root / "DEBIAN/conffiles").read_text().split())
    assert (root / "usr/lib/libfarlist.so").exists()
    monkeypatch.setattr(harness, "PROGRAM", str(root / "usr/bin/farlist"))
    cluster = up()
    cluster.perform(["create a", *harness.inserts("a", range(3)), "cancel a 1 0 0"])
    assert cluster.script(["walk a"]) == harness.walk_lines([0, 2])


def test_the_wheel_names_its_python_and_trades_by_itself(tmp_path, monkeypatch, up):
    make("make_wheel", tmp_path)
    [wheel], python = tmp_path.glob("*.whl"), tmp_path / "venv/bin/python"
    assert wheel.name.endswith("-cp3{0}-cp3{0}-linux_{1}.whl".format(sys.version_info.minor, platform.machine()))
    monkeypatch.chdir(tmp_path)
    subprocess.run([sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", "venv"], check=True)
    subprocess.run([python, "-I", "-m", "pip", "install", "--no-index", wheel], check=True)
    monkeypatch.setattr(harness, "PROGRAM", str(python.with_name("farlist")))
    cluster = up()
    subprocess.run([python, "-I", "-c", TRADE, cluster.address], check=True)
    assert cluster.script(["walk a"]) == harness.walk_lines([0, 2])
