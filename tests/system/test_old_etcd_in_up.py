"""Crashes beside a restored etcd, in a cluster that `up` has started on TCP."""

import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness import eventually, inserts, send, walk_lines
from test_known_issues import StillThere, known_issue
from test_local_etcd import LocalEtcd
from test_recover import CHRONICLE_S

pytestmark = pytest.mark.long
NAMES = [f"list{n}" for n in range(20)]


def found(up):
    cluster = up(nodes=3, transport="tcp", directory="etcd")
    cluster.perform(f"create {name}" for name in NAMES)
    status = cluster.await_status(lambda s: s["survives_next_failure"] and not s["homes_without_standby"])
    return cluster, LocalEtcd(cluster), status["nodes"], status["janitors"]


def trade(cluster):
    cluster.perform(line for name in NAMES for line in inserts(name, [1]))
    time.sleep(CHRONICLE_S)


def assert_whole(cluster):
    assert cluster.script(f"walk {name}" for name in NAMES) == walk_lines([1]) * len(NAMES)


def leave_node_0_behind(cluster, etcd, nodes, janitors, backup):
    """Only the backup still gives that node copies. It stays paused."""
    send(signal.SIGSTOP, [*janitors, nodes[0]])
    etcd.back_up(backup)
    send(signal.SIGCONT, janitors)
    cluster.await_status(lambda s: not s["nodes"][0]["homes"] and not s["homes_without_mirror"])
    trade(cluster)


@pytest.mark.parametrize("way", ["restart", "retire", "by hand"])
def test_a_crashed_node_is_neither_replaced_nor_retired_on_an_old_etcd(up, tmp_path, way):
    cluster, etcd, nodes, _ = found(up)
    etcd.back_up(tmp_path / "backup")
    cluster.run("drain", "--node", 0)
    cluster.run("drain", "--node", 0, "--undo")
    cluster.await_share(0)
    trade(cluster)
    send(signal.SIGKILL, [*etcd.members, nodes[1]])
    etcd.members = []
    etcd.restart_from(tmp_path / "backup")
    if way == "by hand":
        heir = cluster.start("node", "--id", 1, "--machine", "m1", "--memory-mib", 4, stderr=subprocess.PIPE)
        assert "gone back" in next(line for line in heir.stderr if "Waiting" in line or " serves " in line)
    else:
        assert "gone back" in cluster.run(way, "--node", 1, exits=2)
    assert "is rebuilt" in cluster.run("recover")
    if way != "by hand":
        cluster.restart(1)
    cluster.await_share(1)
    assert_whole(cluster)


def test_an_old_etcd_does_not_come_to_count_because_those_who_knew_better_have_crashed(
    nft, up, tmp_path, has_ledgers=True
):
    cluster, etcd, nodes, janitors = found(up)
    send(signal.SIGSTOP, [*janitors, nodes[0]])
    nft("add table inet t; add chain inet t in { type filter hook input priority 0; }")
    nft(f"add rule inet t in tcp dport {nodes[0]['endpoint'].rpartition(':')[2]} reject with tcp reset")
    leave_node_0_behind(cluster, etcd, nodes, janitors, tmp_path / "backup")
    send(signal.SIGSTOP, [*janitors, *nodes[1:]])
    send(signal.SIGKILL, [*janitors, *nodes[1:]])
    etcd.restart_from(tmp_path / "backup")
    nft("flush table inet t")
    send(signal.SIGCONT, nodes[:1])

    def look():
        status = cluster.start("status", stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        return status.communicate()[0]

    if has_ledgers:
        said = eventually(look, lambda said: "gone back" in said or "retired" in said)
        assert "gone back" in said and "farlist recover" in said
    else:  # Nobody can tell, so it would take the operator's word.
        for node in 1, 2:
            assert "--trust-etcd" in cluster.run("retire", "--node", node, exits=2)
        time.sleep(3)
        assert not any(node["retired"] for node in cluster.status()["nodes"])
        cluster.run("shell", exits=2)
    assert "has ended" not in Path(cluster.address, "logs/node-0.log").read_text()


@known_issue
def test_recover_proves_a_survivor_that_was_paused_as_etcd_was_lost(up, tmp_path):
    cluster, etcd, nodes, janitors = found(up)
    leave_node_0_behind(cluster, etcd, nodes, janitors, tmp_path / "backup")
    send(signal.SIGSTOP, [*etcd.members, *nodes[1:]])
    send(signal.SIGKILL, nodes[1:2])
    etcd.restart_from(tmp_path / "backup")
    send(signal.SIGCONT, nodes[::2])
    if "unproven" in cluster.run("recover"):
        raise StillThere("the lists wait for `accept --last-copy`")
    assert_whole(cluster)


def votes_of(cluster):
    return list(Path(cluster.address, "processes").glob("*.votes"))


def test_down_removes_the_ledgers_of_crashed_nodes(up):
    cluster, _, nodes, _ = found(up)
    send(signal.SIGKILL, nodes[:1])
    assert len(votes_of(cluster)) == 3
    cluster.run("down")
    assert [path.name for path in Path(cluster.address).iterdir()] == ["logs"]


def test_a_crashed_node_comes_back_though_its_votes_were_deleted(up):
    cluster, _, nodes, _ = found(up)
    trade(cluster)
    for folder in votes_of(cluster):
        shutil.rmtree(folder)
    send(signal.SIGKILL, nodes[1:2])
    cluster.restart(1)
    cluster.await_share(1)
    assert_whole(cluster)
