"""A node's id passes to a new process only once the last one has ended, or no home needs it (R11)."""

import signal
import subprocess
from pathlib import Path

import pytest

from apart import fail_if_namespaces_are_required
from harness import eventually, inserts, send, walk_lines
from test_founding import cluster, start_node  # noqa: F401

NAMES = [f"list{n}" for n in range(40)]
PRICES = range(3)
# As on another machine, even a clone of this one: the same boot id and network, but other files.
ELSEWHERE = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs /dev/shm && exec "$@"', "sh"]


def fill(cluster):
    cluster.perform(line for name in NAMES for line in [f"create {name}", *inserts(name, PRICES)])
    return cluster


def is_whole(cluster):
    return cluster.script(f"walk {name}" for name in NAMES) == walk_lines(PRICES) * len(NAMES)


class Newcomer:
    def __init__(self, cluster, folder, number, *options, **how):
        self.log = Path(folder, f"newcomer-{len(cluster.children)}.log")
        words = ["--id", number, "--machine", f"m{number}", "--memory-mib", 4, *options]
        with open(self.log, "w") as output:
            self.process = cluster.start("node", *words, stderr=output, **how)

    def has_served(self):
        return " serves " in self.log.read_text()

    def waits(self):
        eventually(lambda: self.has_served() or "farlist retire" in self.log.read_text())
        return not self.has_served()


def test_the_ids_of_two_silent_nodes_do_not_pass(up, tmp_path):
    cluster = fill(up(nodes=4, transport="tcp"))
    paused = cluster.status()["nodes"][:2]
    send(signal.SIGSTOP, paused)
    newcomers = [Newcomer(cluster, tmp_path, node["id"]) for node in paused]
    assert all(newcomer.waits() for newcomer in newcomers)
    assert cluster.status()["homes_lost"] == 0

    newcomers[0].process.kill()  # The node must not go on draining for it.
    newcomers[1].process.terminate()
    for newcomer in newcomers:
        newcomer.process.wait()
    send(signal.SIGCONT, paused)
    assert is_whole(cluster)
    cluster.await_status(lambda status: not status["homes_without_standby"] and not status["homes_without_mirror"])
    for node in paused:
        cluster.await_share(node["id"])


def test_of_two_newcomers_that_wait_only_one_serves(up, tmp_path):
    cluster = fill(up(nodes=4, transport="tcp"))
    status = cluster.status()
    send(signal.SIGSTOP, status["janitors"] + status["nodes"][:1])
    newcomers = [Newcomer(cluster, tmp_path, 0) for _ in range(2)]
    assert all(newcomer.waits() for newcomer in newcomers)
    send(signal.SIGCONT, status["janitors"])
    eventually(lambda: any(newcomer.process.poll() is not None for newcomer in newcomers))
    cluster.await_share(0)
    assert sum(newcomer.has_served() for newcomer in newcomers) == 1
    assert is_whole(cluster)


def test_only_its_own_host_or_an_operator_can_vouch_for_a_nodes_end(cluster, tmp_path):  # noqa: F811
    if subprocess.run([*ELSEWHERE, "true"], capture_output=True).returncode != 0:
        fail_if_namespaces_are_required("this host allows no mount namespace")
        pytest.skip("making a mount namespace needs root")
    nodes = [start_node(cluster, number) for number in range(3)]
    cluster.run("init", "--nodes", 3, "--memory-mib", 4)  # Without a janitor, no home leaves a node.
    address = cluster.status()["nodes"][1]["endpoint"]
    for node in nodes[:2]:
        node.kill()
        node.wait()

    eventually(Newcomer(cluster, tmp_path, 0).has_served)
    clone = Newcomer(cluster, tmp_path, 1, "--listen", address, through=ELSEWHERE)
    assert clone.waits()
    cluster.run("retire", "--node", 1)
    eventually(clone.has_served)
