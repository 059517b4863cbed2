"""Whole machines stop, crash and reboot. life_cycle.py runs many more sequences than these."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from apart import fail_if_namespaces_are_required
from harness import eventually
from test_known_issues import StillThere
from test_known_issues_of_commands import timed_known_issue
from trading_site import Site, within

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


@timed_known_issue
def test_a_machine_whose_nodes_are_stopped_in_turn_beside_a_dead_one_serves_on(found):
    site = found(machines=3, nodes_each=2)
    site.take("die 2")
    site.await_status(lambda s: not (s["nodes"][2]["homes"] or s["nodes"][5]["homes"] or s["homes_without_mirror"]))
    council = site.status()["quorums"]["council"]
    units = [unit for node, unit in sorted(site.machines[0].nodes.items(), key=lambda one: one[0] in council)]
    for unit in units:
        with site.lock:
            unit.wanted = False
            unit.signal(signal.SIGTERM)
        within(40 if unit is units[0] else 10, lambda: not unit.runs())
    if [unit.runs() for unit in units] == [False, True]:
        raise StillThere("one node has ended, and the other waits")


def test_status_names_the_way_back_if_only_a_witness_has_kept_its_power(found):
    site = found(machines=3, witnesses=1)
    site.take("cut 0 1")
    advice = site.run("status")
    assert "down --give-up-data" in advice and "init --restore" in advice and "by itself" not in advice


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
