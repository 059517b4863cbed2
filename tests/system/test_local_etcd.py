"""Clusters of `up --directory etcd` on shared memory, which have neither leases nor a council."""

import signal
from pathlib import Path

from harness import Cluster, inserts, send, walk_lines


def by_url(cluster):
    return Cluster((Path(cluster.address) / "directory").read_text())


def test_retire_by_url_does_not_take_a_paused_node(up):
    cluster = up(directory="etcd")
    cluster.perform(["create book", *inserts("book", range(5))])
    paused = cluster.status()["nodes"][:2]
    send(signal.SIGSTOP, paused)
    assert "paused" in by_url(cluster).run("retire", "--node", 0, exits=2)
    send(signal.SIGCONT, paused)
    assert cluster.script(["walk book"]) == walk_lines(range(5))
