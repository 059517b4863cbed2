"""Whole machines stop, crash and reboot. life_cycle.py runs many more sequences than these."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from apart import fail_if_namespaces_are_required
from harness import eventually
from trading_site import Site

pytestmark = pytest.mark.long


@pytest.fixture(autouse=True)
def require_machines():
    if subprocess.run(["unshare", "--time", "--mount", "--fork", "true"], capture_output=True).returncode != 0:
        fail_if_namespaces_are_required("this host allows no time namespace")
        pytest.skip("making a machine needs root")


@pytest.fixture
def found(tmp_path, monkeypatch):
    for variable in "FARLIST_SECRET_FILE", "STATE_DIRECTORY":  # A site sets these, and they must be put back.
        monkeypatch.setenv(variable, "")
    sites = []

    def make(**shape):
        sites.append(Site(tmp_path, **shape))
        sites[-1].found()
        return sites[-1]

    yield make
    for site in sites:
        site.close()


@pytest.mark.parametrize("seed", [222, 235, 258])
def test_a_cluster_comes_back_after_a_random_sequence(seed, tmp_path):
    line = [sys.executable, Path(__file__).with_name("life_cycle.py"), "--seeds", str(seed), str(seed)]
    subprocess.run([*line, "--keep", tmp_path], env=os.environ | {"TMPDIR": str(tmp_path)}, check=True)


def test_status_says_what_lets_a_machine_reboot_beside_a_dead_one(found):
    site = found(machines=3, nodes_each=2)
    site.take("die 2")
    site.await_status(lambda s: not (s["nodes"][2]["homes"] or s["nodes"][5]["homes"] or s["homes_without_mirror"]))
    site.take("reboot 0")
    eventually(lambda: "stop may wait" in site.run("status"))
    assert "farlist retire" in site.run("status")
    assert [retire.wait() for retire in [site.start("retire", "--node", node) for node in (2, 5)]] == [0, 0]
    eventually(site.has_come_to_rest)
    assert site.can_read()


@pytest.mark.xfail(strict=False, reason="it fails now and then, for an unknown cause")
def test_status_names_the_way_back_after_all_machines_have_lost_power(found, tmp_path):
    site = found(machines=3)
    with site.books:  # No trade is to follow the dump.
        site.run("dump", tmp_path / "orders")
        site.take("cut 0 1 2")
    site.take("start 0 1 2")
    advice = site.run("status")
    assert "down --give-up-data" in advice and "init --restore" in advice and "by itself" not in advice
    site.run("down", "--give-up-data")
    site.run("init", "--nodes", 3, "--memory-mib", 4, "--restore", tmp_path / "orders")
    eventually(site.can_read)
