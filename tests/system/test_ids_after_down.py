"""Nodes with and without --id all come back from a shutdown, in whatever order they join."""

import signal

from deployment import pids
from harness import eventually, free_address, send
from test_founding import cluster, records  # noqa: F401


def test_nodes_keep_their_ids_through_a_shutdown(cluster, tmp_path):  # noqa: F811
    def start(machine, *options):
        return cluster.start("node", "--machine", machine, "--memory-mib", 4, "--listen", free_address(), *options)

    def await_nodes(count):
        eventually(lambda: len(records(cluster, "nodes/")) == count)

    def ids():
        return {node["machine"]: node["id"] for node in cluster.status()["nodes"]}

    init = cluster.start("init", "--nodes", 3, "--memory-mib", 4)
    with_id = start("a", "--id", 0)
    await_nodes(1)
    start("b"), start("c")
    assert init.wait() == 0
    before = ids()
    cluster.run("down", "--save", tmp_path / "orders")

    send(signal.SIGSTOP, pids([with_id]))
    start("new")
    init = cluster.start("init", "--nodes", 4, "--memory-mib", 4, "--restore", tmp_path / "orders")
    await_nodes(3)
    send(signal.SIGCONT, pids([with_id]))
    eventually(lambda: init.poll() is not None or with_id.poll() is not None)
    assert init.poll() == 0
    assert ids() == before | {"new": 3}
