"""A program with switches must behave as each mutation would by itself."""

import os
import runpy
import subprocess
from pathlib import Path
from types import SimpleNamespace

import pytest

switches = SimpleNamespace(**runpy.run_path(Path(__file__).parents[1] / "sim/switches.py"))

PROGRAM = """
constexpr int kTens = 1'0;
struct Ones {
  int unused{1};
  constexpr int get() const { return 2; }  // }
};
auto deduced() { return [] { return 0; }; }
int main() {
  const char text[] = {'}', "}"[1]};
  return 3 * kTens + Ones().get() + deduced()() + text[1];
}
"""


@pytest.mark.parametrize("old, new", [("1'0", "20"), ("{1}", "{2}"), ("return 0", "return 1"), (" const {", " {")])
def test_a_change_outside_a_plain_body_is_not_switched(old, new):
    assert not switches.can_be_switched(PROGRAM, PROGRAM.replace(old, new))


def test_the_environment_chooses_one_mutation_or_none(tmp_path):
    ones, tens = PROGRAM.replace("return 2", "return 5"), PROGRAM.replace("return 3", "return 4")
    mutations = {0: ones, 1: tens, 2: ones.replace("return 3", "return 6")}
    assert all(switches.can_be_switched(PROGRAM, text) for text in mutations.values())
    source = switches.PRELUDE + switches.with_switches(PROGRAM, mutations)
    subprocess.run(["g++", "-std=c++20", "-O1", "-xc++", "-", "-o", tmp_path / "a"], input=source.encode(), check=True)
    choices = [{}, *({switches.VARIABLE: str(number)} for number in mutations)]
    assert [subprocess.run(tmp_path / "a", env=os.environ | one).returncode for one in choices] == [32, 35, 42, 65]
