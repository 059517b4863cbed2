"""The installed library, as an outside project meets it."""

import json
import re
import subprocess
from pathlib import Path

import pytest

from harness import BUILD, PATIENCE_S, eventually

ROOT = Path(__file__).parents[2]


def run(*arguments):
    return subprocess.run(arguments, check=True, text=True, stdout=subprocess.PIPE).stdout


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    prefix = tmp_path_factory.mktemp("prefix")
    run("cmake", "--install", BUILD, "--prefix", prefix)
    assert run(prefix / "bin/farlist", "--version").startswith("farlist ")
    return prefix


def test_programs_that_were_built_for_the_first_interface_do_not_load_this_library(prefix):
    """Its types have changed since, so they would crash or answer wrongly."""
    (library,) = prefix.glob("lib*/**/libfarlist.so")
    soname = re.search(r"SONAME +(\S+)", run("objdump", "-p", library))[1]
    assert soname != "libfarlist.so.0.1" and (library.parent / soname).exists()
    assert not (library.parent / "libfarlist.so.0.1").exists()


def build(project, built, prefix):
    options = [f"-DCMAKE_PREFIX_PATH={prefix}", "-DCMAKE_EXPORT_COMPILE_COMMANDS=ON"]
    run("cmake", "-G", "Ninja", "-S", project, "-B", built, *options)
    run("cmake", "--build", built)
    return built


@pytest.fixture(scope="module")
def examples(prefix, tmp_path_factory):
    return build(ROOT / "examples", tmp_path_factory.mktemp("examples"), prefix)


def code_in(document, language):
    return re.search(f"```{language}\n(.*?)```", (ROOT / document).read_text(), re.DOTALL)[1]


def test_gxx_makes_no_vectors_of_adjacent_words_here_or_for_users(examples):
    """It does that wrongly (journal/build.md). The build's own commands include the Python module's."""
    for built in (examples, Path(BUILD)):
        for source in json.loads((built / "compile_commands.json").read_text()):
            compiler, *options = source["command"].split()
            is_gxx = "clang" not in Path(compiler).resolve().name
            assert ("-fno-tree-slp-vectorize" in options) == is_gxx, source["file"]


def test_the_risk_checker_sees_what_the_gateway_left(examples, up, transport):
    cluster = up(transport=transport)
    assert run(examples / "gateway", cluster.address) == "1000 orders, 0 failed\n"
    worth = sum(100 * (995 + order % 10) for order in range(0, 1000, 2))
    report = run(examples / "risk_checker", cluster.address)
    assert report == f"ACME.asks: 500 orders worth {worth}\n"


def build_c(source, program, prefix):
    libraries = next(prefix.rglob("libfarlist.so")).parent
    flags = run("env", f"PKG_CONFIG_PATH={libraries}/pkgconfig", "pkg-config", "--cflags", "--libs", "farlist")
    strict = ["-std=c99", "-pedantic", "-Wall", "-Werror"]
    run("cc", *strict, source, "-o", program, *flags.split(), f"-Wl,-rpath,{libraries}")
    return program


def test_the_gateway_in_c_leaves_what_the_one_in_cxx_does(prefix, up, transport, tmp_path):
    cluster, gateway = up(transport=transport), build_c(ROOT / "examples/gateway.c", tmp_path / "gateway", prefix)
    assert run(gateway, cluster.address) == "1000 orders, 0 failed\n"
    assert sorted(int(line.split()[3]) for line in cluster.script(["walk ACME.asks"])[:-1]) == list(range(0, 1000, 2))


def test_the_gateways_end_if_their_cluster_is_shut_down(examples, prefix, up, tmp_path):
    gateways = []
    for program in examples / "gateway", build_c(ROOT / "examples/gateway.c", tmp_path / "gateway", prefix):
        cluster = up(transport="tcp", latency_us=20_000)
        cluster.perform(["create ACME.asks"])
        shell = cluster.shell()
        gateways.append(subprocess.Popen([program, cluster.address], stderr=subprocess.DEVNULL))
        cluster.children.append(gateways[-1])
        eventually(lambda: shell.ask("first ACME.asks").startswith("ok"))
        cluster.run("down")
    for gateway in gateways:
        assert gateway.wait(timeout=60 + PATIENCE_S) in (0, 1)


def test_the_c_in_the_guide_compiles_and_runs(prefix, up, tmp_path):
    (tmp_path / "main.c").write_text(code_in("docs/library.md", "c").replace("/tmp/book", up().address))
    assert run(build_c(tmp_path / "main.c", tmp_path / "main", prefix)) == "-995 x 100\n"


def test_the_library_has_all_that_the_c_header_declares(prefix):
    declared = set(re.findall(r"(farlist_\w+)\(", (prefix / "include/farlist/c.h").read_text()))
    symbols = run("nm", "--dynamic", "--defined-only", next(prefix.rglob("libfarlist.so")))
    assert set(re.findall(r" (farlist_\w+)", symbols)) == declared


@pytest.mark.parametrize("document", ["README.md", "docs/library.md"])
def test_the_code_in_the_documents_compiles_and_runs(prefix, up, tmp_path, document):
    code = code_in(document, "cpp").replace("/tmp/book", up().address)
    if "main()" not in code:
        includes, _, body = code.partition("\n\n")
        code = f"{includes}\n#include <iostream>\nint main() {{\n{body}}}\n"
    (tmp_path / "main.cc").write_text(code)
    project = "cmake_minimum_required(VERSION 3.25)\nproject(mine CXX)\nadd_executable(my_gateway main.cc)\n"
    (tmp_path / "CMakeLists.txt").write_text(project + code_in("docs/library.md", "cmake"))
    assert run(build(tmp_path, tmp_path / "built", prefix) / "my_gateway").startswith("-995 x 100\n")
