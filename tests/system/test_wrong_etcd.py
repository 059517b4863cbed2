"""What is run on an etcd that holds the wrong state does no lasting harm."""

import signal
import time

import pytest
from harness import eventually, walk_lines
from test_etcd_disks import PRICES
from test_recover import CHRONICLE_S, cluster  # noqa: F401


@pytest.mark.long
def test_recover_leaves_a_paused_cluster_of_the_same_name_alone(cluster):  # noqa: F811
    cluster.begin(nodes=3)
    cluster.come_back(0, "empty")
    cluster.found(nodes=2)
    cluster.signal(signal.SIGSTOP, 0, 1)
    refusal = cluster.run("recover", exits=2)
    assert "farlist down --save" in refusal and "Nothing changed" in refusal
    cluster.signal(signal.SIGCONT, 0, 1)
    assert cluster.script(["walk a"]) == walk_lines(PRICES)
    cluster.run("down", "--save", cluster.folder / "dump")
    cluster.recover()
    assert cluster.script(["walk a"]) == walk_lines(cluster.prices)


def test_a_cluster_is_founded_in_a_moved_etcd_in_which_recover_was_tried(cluster):  # noqa: F811
    cluster.start_etcd(1)
    recovering = cluster.start_recovering()
    eventually(lambda: cluster.etcdctl(0, "get", "/farlist/floor/recovery/request").stdout)
    recovering.kill()
    cluster.etcdctl(0, "snapshot", "save", snapshot := cluster.folder / "snapshot").check_returncode()
    cluster.restore_snapshot(snapshot, f"--data-dir={cluster.folder}/copy", "--initial-cluster-token=other")
    cluster.come_back(0, "copy")
    cluster.found(nodes=3)
    assert cluster.script(["walk a"]) == walk_lines(PRICES)


@pytest.mark.long
@pytest.mark.parametrize("remedy", ["true disks", "recover"])
def test_a_node_does_not_register_in_a_backup_from_when_it_was_stopped(cluster, remedy):  # noqa: F811
    cluster.begin(nodes=4)
    cluster.signal(signal.SIGTERM, 3)
    cluster.nodes[3].wait()
    cluster.keep_disk("backup")
    cluster.start_node(3)
    cluster.await_share(3)
    time.sleep(CHRONICLE_S)
    cluster.come_back(0, "backup")
    cluster.signal(signal.SIGKILL, 3)
    cluster.nodes[3].wait()
    cluster.start_node(3)
    eventually(lambda: "Waiting: etcd" in cluster.log_of(3) or "as incarnation" in cluster.log_of(3))
    assert "Waiting: etcd has gone back in time" in cluster.log_of(3)
    if remedy == "recover":
        cluster.recover()
    else:
        cluster.come_back(0, "disk0")
    eventually(lambda: "as incarnation" in cluster.log_of(3))
    cluster.await_share(3)
    cluster.assert_whole()
    assert cluster.nodes[3].poll() is None


@pytest.mark.long
def test_a_node_that_starts_on_an_earlier_clusters_backup_joins_after_recover(cluster):  # noqa: F811
    cluster.start_etcd(1)
    cluster.found(nodes=3)
    cluster.keep_disk("backup")
    for process in *cluster.nodes.values(), cluster.janitor:
        process.kill()
        process.wait()
    cluster.run("down", "--give-up-data")
    cluster.found(nodes=3)
    cluster.await_protection()
    cluster.come_back(0, "backup")
    cluster.signal(signal.SIGKILL, 2)
    cluster.nodes[2].wait()
    cluster.start_node(2)
    eventually(lambda: "Waiting" in cluster.log_of(2))
    cluster.etcdctl(0, "del", "--prefix", "/farlist/floor/").check_returncode()
    cluster.recover()
    give_up = time.monotonic() + 10
    while "as incarnation" not in cluster.log_of(2):
        assert time.monotonic() < give_up, "the node goes on waiting for the earlier cluster"
        time.sleep(0.1)
    cluster.await_share(2)
