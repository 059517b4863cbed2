"""`./run bench` still runs. Its figures are not judged."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from harness import BUILD

COMPARE = Path(__file__).parents[2] / "bench/rivals/compare.py"
SMALL = ["books.instruments=10", "books.deepest=2000", "gateways.count=2", "checkers.count=1"]
SMALL += ["gateways.rate=2000", "checkers.rate=10000", "warmup_seconds=0"]


@pytest.mark.long
@pytest.mark.parametrize(
    "part, rival",
    [("light", "shards"), ("deployed-light", "shards"), ("deployed-light", "farlist"), ("light-stalls", "a lock")],
)
def test_a_rival_gives_right_answers(part, rival):
    command = [sys.executable, COMPARE, "--programs", BUILD / "bin", part, "--repeats=1"]
    command += ["--only", rival, *(f"--set={setting}" for setting in SMALL)]
    assert re.search(rf"^\| [^|]*{rival}", subprocess.check_output(command, text=True), re.MULTILINE)
