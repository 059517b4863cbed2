"""The installed library, as an outside project meets it."""

import subprocess
from pathlib import Path

import pytest

from harness import BUILD

EXAMPLES = Path(__file__).parents[2] / "examples"


def run(*arguments):
    return subprocess.run(arguments, check=True, text=True, stdout=subprocess.PIPE).stdout


@pytest.fixture(scope="module")
def examples(tmp_path_factory):
    prefix, built = tmp_path_factory.mktemp("prefix"), tmp_path_factory.mktemp("examples")
    run("cmake", "--install", BUILD, "--prefix", prefix)
    assert run(prefix / "bin/farlist", "--version").startswith("farlist ")
    run("cmake", "-G", "Ninja", "-S", EXAMPLES, "-B", built, f"-DCMAKE_PREFIX_PATH={prefix}")
    run("cmake", "--build", built)
    return built


def test_the_risk_checker_sees_what_the_gateway_left(examples, up, transport):
    cluster = up(transport=transport)
    assert run(examples / "gateway", cluster.address) == "1000 orders, 0 failed\n"
    worth = sum(100 * (995 + order % 10) for order in range(0, 1000, 2))
    report = run(examples / "risk_checker", cluster.address)
    assert report == f"ACME.asks: 500 orders worth {worth}\n"
