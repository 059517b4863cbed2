"""What crashed nodes leave behind in a cluster of `up` on TCP and etcd, if /dev/shm fails them."""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

import harness
import test_old_etcd_in_up as scenes
from harness import eventually, send
from test_known_issues import StillThere
from test_known_issues_of_commands import timed_known_issue

pytestmark = pytest.mark.long
ON_ETCD = {"transport": "tcp", "directory": "etcd"}
MARK_OFFSET = 65536 + 16  # life_lock.h and ledgers.h


@pytest.fixture
def shm(nft, monkeypatch):
    """Gives every process of the test a small /dev/shm of its own, and the test a way to it."""
    script = "mount -t tmpfs -o size=16m,mode=1777 shm /dev/shm && echo ready && exec cat"
    line = ["unshare", "--mount", "sh", "-c", script]
    with subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as keeper:
        assert keeper.stdout.readline()
        monkeypatch.setattr(harness, "WRAPPER", [*harness.WRAPPER, "nsenter", "--mount", f"--target={keeper.pid}"])
        yield Path(f"/proc/{keeper.pid}/root/dev/shm")


def ledgers_of(cluster, shm=Path("/dev/shm")):
    return shm / (Path(cluster.address, "shm-name").read_text() + ".locks")


def await_rest(cluster):
    return cluster.await_status(lambda s: s["survives_next_failure"] and all(node["homes"] for node in s["nodes"]))


def crash_and_restart(cluster, node):
    send(signal.SIGKILL, [await_rest(cluster)["nodes"][node]])
    cluster.restart(node)
    await_rest(cluster)


def test_one_of_two_nodes_comes_back_from_a_crash_after_a_logout(up):
    cluster = up(nodes=2, **ON_ETCD)
    cluster.perform(f"create {name}" for name in scenes.NAMES)
    nodes = cluster.await_status(lambda s: not s["homes_without_mirror"])["nodes"]
    scenes.trade(cluster)
    shutil.rmtree(ledgers_of(cluster))
    send(signal.SIGKILL, nodes[1:])
    cluster.restart(1)
    cluster.await_share(1)
    scenes.assert_whole(cluster)


def test_a_node_starts_though_another_user_has_the_folder_for_its_ledger(shm, up):
    cluster = up(**ON_ETCD)
    ledgers = ledgers_of(cluster, shm)
    shutil.rmtree(ledgers)
    ledgers.mkdir(mode=0o777)
    os.chown(ledgers, 4243, 4243)
    crash_and_restart(cluster, 1)
    assert not list(ledgers.iterdir())


def test_a_restart_removes_the_ledger_of_the_crashed_process(up):
    cluster = up(**ON_ETCD)
    crash_and_restart(cluster, 1)
    assert len(list(ledgers_of(cluster).iterdir())) == 3


@pytest.mark.parametrize("trouble", ["emptied", "full", "open to all"])
def test_crashes_make_no_old_etcd_count_though_dev_shm_is(nft, shm, up, tmp_path, trouble):
    def troubled_up(**options):
        if trouble == "open to all":
            shm.chmod(0o777)
        cluster = up(**options)
        if trouble == "emptied":
            shutil.rmtree(ledgers_of(cluster, shm))
        if trouble == "full":
            for node in 1, 2:
                with open(shm / "filler", "ab") as filler:
                    subprocess.run(["cat", "/dev/zero"], stdout=filler, stderr=subprocess.DEVNULL)
                crash_and_restart(cluster, node)
            (shm / "filler").unlink()
            Path(cluster.address, "logs/node-0.log").write_text("")  # It may have recorded those two ends.
        return cluster

    scenes.test_an_old_etcd_does_not_come_to_count_because_those_who_knew_better_have_crashed(
        nft, troubled_up, tmp_path
    )


def test_a_ledger_is_kept_in_dev_shm_though_the_disk_is_nearly_full(shm, up):
    cluster = up(**ON_ETCD)
    script = f'mount -t tmpfs -o size=64k,mode=700 disk {cluster.address}/processes && exec "$@"'
    through = ["unshare", "--mount", "sh", "-c", script, "sh"]
    options = ["--id", 3, "--machine", "m3", "--memory-mib", 4]
    node = cluster.start("node", *options, through=through, stderr=subprocess.PIPE)
    assert any(" serves " in line for line in node.stderr)
    assert len(list(ledgers_of(cluster, shm).iterdir())) == 4


def test_up_counts_the_ledgers_among_what_it_needs_of_dev_shm(shm, tmp_path):
    cluster = harness.Cluster(tmp_path / "cluster")
    try:
        said = cluster.run("up", "--nodes=48", "--memory-mib=4", "--transport=tcp", "--directory=etcd", exits=2)
    except AssertionError:
        cluster.run("down")
        raise
    assert "17 MiB in /dev/shm" in said


@timed_known_issue
def test_the_latest_mark_of_a_crashed_node_outlasts_dev_shm(up):
    cluster = up(**ON_ETCD)
    nodes = await_rest(cluster)["nodes"]
    time.sleep(2)

    def marks_in(folder):
        return sorted(file.read_bytes()[MARK_OFFSET:][:8] for file in folder.glob("farlist-node-*"))

    before = marks_in(ledgers_of(cluster))
    cluster.start("drain", "--node", 0)
    eventually(lambda: marks_in(ledgers_of(cluster)) != before)
    send(signal.SIGSTOP, nodes)
    is_saved = marks_in(ledgers_of(cluster)) == marks_in(Path(cluster.address, "processes"))
    send(signal.SIGKILL, nodes)
    if not is_saved:
        raise StillThere("only /dev/shm has the latest mark")
