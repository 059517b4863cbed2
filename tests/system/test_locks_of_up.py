"""What crashed nodes leave behind in a cluster of `up` on TCP and etcd, if /dev/shm or the disk fails them."""

import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

import harness
import test_old_etcd_in_up as scenes
from harness import send
from test_ledgers import retire_on_the_operators_word

pytestmark = pytest.mark.long
ON_ETCD = {"transport": "tcp", "directory": "etcd"}


@pytest.fixture
def shm(nft, monkeypatch):
    """Gives every process of the test a small /dev/shm of its own, and the test a way to it."""
    script = "mount -t tmpfs -o size=16m,mode=1777 shm /dev/shm && echo ready && exec cat"
    line = ["unshare", "--mount", "sh", "-c", script]
    with subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as keeper:
        assert keeper.stdout.readline()
        monkeypatch.setattr(harness, "WRAPPER", [*harness.WRAPPER, "nsenter", "--mount", f"--target={keeper.pid}"])
        yield Path(f"/proc/{keeper.pid}/root/dev/shm")


def log_out(shm):
    for file in shm.iterdir():
        shutil.rmtree(file) if file.is_dir() else file.unlink()


def lose_votes(cluster):
    for folder in scenes.votes_of(cluster):
        shutil.rmtree(folder)


def await_rest(cluster):
    return cluster.await_status(lambda s: s["survives_next_failure"] and all(node["homes"] for node in s["nodes"]))


def crash_and_restart(cluster, node):
    send(signal.SIGKILL, [await_rest(cluster)["nodes"][node]])
    cluster.restart(node)
    await_rest(cluster)


@pytest.mark.parametrize("has_votes", [True, False])
def test_one_of_two_nodes_comes_back_after_a_logout_unless_its_votes_are_gone_too(shm, up, has_votes):
    cluster = up(nodes=2, **ON_ETCD)
    cluster.perform(f"create {name}" for name in scenes.NAMES)
    nodes = cluster.await_status(lambda s: not s["homes_without_mirror"])["nodes"]
    scenes.trade(cluster)
    log_out(shm)
    if not has_votes:
        lose_votes(cluster)
    send(signal.SIGKILL, nodes[1:])
    if not has_votes:
        assert "farlist retire --node 1 --trust-etcd" in cluster.run("restart", "--node", 1, exits=2)
        retire_on_the_operators_word(cluster, 1)
    cluster.restart(1)
    cluster.await_share(1)
    scenes.assert_whole(cluster)


def test_a_restart_removes_the_ledger_of_the_crashed_process(up):
    cluster = up(**ON_ETCD)
    crash_and_restart(cluster, 1)
    assert len(scenes.votes_of(cluster)) == 3


@pytest.mark.parametrize("trouble", ["emptied", "full", "open to all", "no help to lost votes"])
def test_crashes_make_no_old_etcd_count_though_dev_shm_is(nft, shm, up, tmp_path, trouble):
    def troubled_up(**options):
        if trouble == "open to all":
            shm.chmod(0o777)
        cluster = up(**options)
        if trouble == "emptied":
            log_out(shm)
        if trouble == "no help to lost votes":
            lose_votes(cluster)
        if trouble == "full":
            for node in 1, 2:
                with open(shm / "filler", "ab") as filler:
                    subprocess.run(["cat", "/dev/zero"], stdout=filler, stderr=subprocess.DEVNULL)
                crash_and_restart(cluster, node)
            (shm / "filler").unlink()
            Path(cluster.address, "logs/node-0.log").write_text("")  # It may have recorded those two ends.
        return cluster

    scenes.test_an_old_etcd_does_not_come_to_count_because_those_who_knew_better_have_crashed(
        nft, troubled_up, tmp_path, has_ledgers=trouble != "no help to lost votes"
    )


def test_a_node_serves_and_warns_if_the_disk_has_no_room_for_its_votes(shm, up):
    cluster = up(**ON_ETCD)
    script = f'mount -t tmpfs -o size=64k,mode=700 disk {cluster.address}/processes && exec "$@"'
    through = ["unshare", "--mount", "sh", "-c", script, "sh"]
    options = ["--id", 3, "--machine", "m3", "--memory-mib", 4]
    node = cluster.start("node", *options, through=through, stderr=subprocess.PIPE)
    assert any("keeps no votes on disk" in line for line in node.stderr)
    cluster.await_share(3)


def test_votes_that_are_lost_are_not_given_up_without_a_majority(up):
    cluster = up(**ON_ETCD)
    nodes = await_rest(cluster)["nodes"]
    time.sleep(2)
    lose_votes(cluster)
    send(signal.SIGSTOP, nodes[1:])
    send(signal.SIGKILL, nodes[1:])
    for node in 1, 2:
        assert "--trust-etcd" in cluster.run("retire", "--node", node, exits=2)
    time.sleep(3)  # For the neighbours, which record ends too.
    assert not any(node["retired"] for node in cluster.status()["nodes"])


@pytest.mark.parametrize("directory", ["embedded", "etcd"])
def test_a_second_process_of_a_node_on_shared_memory_is_refused_after_a_logout(shm, up, directory):
    cluster = up(transport="shm", directory=directory)
    cluster.perform(["create a", "insert a 1 1 1 1"])
    gateway, first = cluster.shell(), cluster.status()["nodes"][1]
    assert gateway.ask("find a 1 1 1") == "ok 1"
    log_out(shm)
    options = ["--id", 1, "--machine", first["machine"], "--memory-mib", 4]
    second = cluster.start("node", *options, stderr=subprocess.PIPE)
    assert " serves " not in second.communicate(timeout=harness.PATIENCE_S)[1] and second.returncode == 2
    assert harness.is_running(first["pid"])
    assert [gateway.ask("insert a 2 2 2 2"), gateway.ask("find a 1 1 1")] == ["ok", "ok 1"]
