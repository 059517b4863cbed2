"""Homes whose last copy cannot be proved current, and `accept`."""

import base64
import contextlib
import signal
import subprocess
import time

import pytest

from deployment import NAMES, deploy, pids  # noqa: F401
from harness import eventually, send, walk_lines
from stall import resume, stall  # noqa: F401
from test_disasters import names_after
from test_recover import CHRONICLE_S

pytestmark = pytest.mark.long
# How the key of one of the first homes begins in a request to etcd.
LOOK_UP_OF_A_HOME = base64.b64encode(b"/farlist/floor/homes/0").decode()[:29]


def await_homes_without(cluster, node):
    cluster.await_status(lambda s: not s["nodes"][node]["homes"] and not s["homes_without_mirror"])


def test_the_last_of_three_is_unproven_since_a_silent_machine_may_have_come_back(deploy):  # noqa: F811
    """Node 0 last saw node 2 silent, and every home on itself and node 1. Yet its copies are out of date."""
    cluster = deploy(3)
    cluster.freeze(2)
    await_homes_without(cluster, 2)
    time.sleep(CHRONICLE_S)
    cluster.freeze(0)
    cluster.thaw(2)
    await_homes_without(cluster, 0)
    cluster.trade()
    cluster.kill(1, 2)
    cluster.janitor.kill()
    cluster.start_etcd("empty")
    cluster.thaw(0)
    assert "homes are unproven" in cluster.run("recover", "--give-up-data")
    cluster.run("accept", "--last-copy")
    assert cluster.script(f"walk {name}" for name in NAMES) == walk_lines(cluster.prices[:-1]) * len(NAMES)


@pytest.mark.parametrize("verdict", ["--last-copy", "--loss"])
def test_an_accept_that_another_overtakes_blames_no_node(deploy, stall, verdict):  # noqa: F811
    cluster = deploy(3, neighbours=(0, 1, 2))
    cluster.end_janitor_at_rest()
    cluster.kill(1, 2)
    cluster.start_janitor()
    cluster.await_status(lambda s: s["homes_unproven"] and s["homes_unproven"] + s["homes_lost"] == s["homes"])
    slower = stall(cluster, "accept", verdict, at=("send", LOOK_UP_OF_A_HOME))
    assert not cluster.run("accept", verdict).startswith("0 ")
    assert resume(slower)[0] == 0
    assert cluster.status()["homes_unproven"] == 0


@pytest.mark.parametrize("verdict", ["--last-copy", "--loss"])
def test_accept_outlasts_a_stall_of_the_nodes_that_have_the_last_copies(up, verdict):
    cluster = up(nodes=4, memory_mib=16, transport="tcp")
    with cluster.two_nodes_that_homes_need() as doomed:
        send(signal.SIGKILL, doomed)
    for node in doomed:
        cluster.restart(node["id"])
    status = cluster.await_status(lambda s: s["homes_unproven"] and not s["homes_out_of_reach"])
    stalled = [node for node in status["nodes"] if node["id"] not in {gone["id"] for gone in doomed}]
    send(signal.SIGSTOP, status["janitors"] + stalled)
    assert "out of reach" in cluster.run("accept", "--last-copy", exits=2)
    accept = cluster.start("accept", verdict, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    with contextlib.suppress(subprocess.TimeoutExpired):
        accept.wait(2)
    send(signal.SIGCONT, stalled + status["janitors"])
    said, complaint = accept.communicate()
    assert accept.returncode == 0 and not said.startswith("0 "), said + complaint
    assert cluster.status()["homes_unproven"] == 0


def test_stale_copies_are_accepted_without_damage_and_every_list_that_lost_updates_is_named(deploy):  # noqa: F811
    """While etcd is away, node 0 freezes and its homes fail over. Two others then die with what it has missed."""
    cluster = deploy(4, neighbours=range(4))
    books = {}

    def change(shell, name, verb, price):
        line = f"insert {name} {price} 0 0 {price}" if verb == "insert" else f"cancel {name} {price} 0 0"
        eventually(lambda: shell.ask(line) in ("ok", "exists", "absent"))
        (books[name].add if verb == "insert" else books[name].discard)(price)

    gateway = cluster.gateway()
    for name in NAMES:
        books[name] = {0}
        for price in range(10, 60, 10):
            change(gateway, name, "insert", price)
    cluster.end_janitor_at_rest()
    send(signal.SIGSTOP, pids([cluster.etcd]))
    cluster.freeze(0)
    for name in NAMES:
        for verb, price in ("insert", 15), ("cancel", 20), ("insert", 45), ("cancel", 50):
            change(gateway, name, verb, price)
    gateway.process.kill()
    cluster.kill(1, 2)
    cluster.thaw(0)
    send(signal.SIGCONT, pids([cluster.etcd]))
    cluster.start_janitor()
    for node in 1, 2:
        cluster.start_node(node)
    cluster.await_status(lambda status: status["homes_unproven"] and not status["homes_out_of_reach"])

    named = names_after("Lists that may have lost updates", cluster.run("accept", "--last-copy"))
    cluster.await_mirrors()
    shell, undone = cluster.shell(), set()
    for name in NAMES:
        entries, end = shell.walk(name)
        if end.startswith("error lost"):
            continue
        assert end == f"end {len(entries)}"
        if entries != [(price, 0, 0, price) for price in sorted(books[name])]:
            undone.add(name)
    assert undone <= named
    checked = cluster.run("check", exits=1 if cluster.status()["homes_lost"] else 0)
    assert not any(sign in checked for sign in (" leads ", "leaked", "differs")), checked
