"""What becomes of a node's votes, and of what it remembers, when its process stops, crashes or is cloned."""

import base64
import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

import harness
from apart import unshare_command
from deployment import LEASE_S, NAMES, deploy  # noqa: F401
from harness import eventually, long
from test_succession import Newcomer
from test_twins import clone_lock_of, lock_of

MARK_IN_A_LOCK = (64 << 10) + 16  # The ledger, and its mark.


def stop(cluster, node):
    cluster.nodes[node].send_signal(signal.SIGTERM)
    assert cluster.nodes[node].wait() == 0


def start(cluster, node):
    cluster.start_node(node)
    eventually(lambda: cluster.has_served(node))


def votes_of(cluster, node):
    number = int(record(cluster, "council").split("\t")[0])
    return Path(os.environ["STATE_DIRECTORY"], f"farlist-votes-{number:016x}-{node}")


def power_off(cluster, node, loses_disk=False):
    lock_of(cluster.nodes[node]).unlink()
    cluster.kill(node)
    if loses_disk:
        shutil.rmtree(votes_of(cluster, node))


def await_service(cluster):
    cluster.await_status(lambda s: s["quorums"]["council_has_majority"] and not s["quorums"]["nodes_without_quorum"])
    assert cluster.await_mirrors()["homes_lost"] == 0
    cluster.trade()
    cluster.assert_whole()


def retire_on_the_operators_word(cluster, node):
    assert f"farlist retire --node {node} --trust-etcd" in cluster.run("retire", "--node", node, exits=2)
    cluster.run("retire", "--node", node, "--trust-etcd")


def record(cluster, key, *options, as_json=False):
    form = "--write-out=json" if as_json else "--print-value-only"
    line = [*harness.WRAPPER, "etcdctl", f"--endpoints={cluster.member}", "get", form, f"/farlist/floor/{key}"]
    return subprocess.run([*line, *options], capture_output=True, text=True).stdout


def give_the_seats_time_to_pass():
    time.sleep(3)


@pytest.mark.sanitized
def test_three_machines_serve_again_if_one_dies_while_another_is_stopped(deploy):  # noqa: F811
    cluster = deploy(3)
    stop(cluster, 0)
    give_the_seats_time_to_pass()
    power_off(cluster, 1)
    start(cluster, 0)
    await_service(cluster)


@pytest.mark.sanitized
def test_two_machines_serve_again_after_one_has_rebooted(deploy):  # noqa: F811
    cluster = deploy(2)
    power_off(cluster, 1)
    start(cluster, 1)
    await_service(cluster)


@pytest.mark.long
def test_a_node_that_has_stopped_in_order_keeps_its_vote_through_a_reboot(deploy):  # noqa: F811
    cluster = deploy(3)
    lock = lock_of(cluster.nodes[0])
    stop(cluster, 0)
    lock.unlink()
    give_the_seats_time_to_pass()
    power_off(cluster, 1, loses_disk=True)
    start(cluster, 0)
    await_service(cluster)


def test_a_node_serves_though_it_cannot_keep_its_votes(deploy):  # noqa: F811
    cluster = deploy(2)
    votes_of(cluster, 2).write_text("no folder")
    start(cluster, 2)
    assert "keeps no votes on disk" in cluster.log_of(2)
    cluster.await_protection()


def test_the_votes_of_a_cluster_go_with_it(deploy):  # noqa: F811
    cluster = deploy(2)
    folders = [votes_of(cluster, node) for node in cluster.nodes]
    assert all(folder.exists() for folder in folders)
    cluster.run("down", "--give-up-data")
    eventually(lambda: not any(folder.exists() for folder in folders))


@pytest.mark.long
@pytest.mark.parametrize("disk", ["empty", "old", "damaged"])
def test_two_machines_serve_again_on_the_operators_word_after_one_has_lost_its_votes(deploy, disk):  # noqa: F811
    cluster = deploy(2)
    log = votes_of(cluster, 1) / "log"
    cluster.freeze(1)
    old = log.read_bytes()
    cluster.thaw(1)
    time.sleep(1)
    await_service(cluster)
    power_off(cluster, 1, loses_disk=disk == "empty")
    if disk != "empty":
        log.write_bytes(old if disk == "old" else old[:8192] + bytes(len(old) - 8192))
    cluster.start_node(1)
    eventually(lambda: "farlist retire" in cluster.log_of(1))
    time.sleep(10)
    assert not cluster.has_served(1) and "--trust-etcd" in cluster.run("status")
    retire_on_the_operators_word(cluster, 1)
    eventually(lambda: cluster.has_served(1))
    await_service(cluster)


@pytest.mark.long
def test_a_rebooted_node_does_not_make_an_old_etcd_count_beside_a_stale_one(deploy):  # noqa: F811
    """Node 0 is half of the backup's council. Only the disk of node 1 knows that it was retired."""
    cluster = deploy(2)
    cluster.janitor.kill()
    give_the_seats_time_to_pass()
    cluster.freeze(0)
    cluster.back_up_etcd("backup")
    cluster.run("retire", "--node", 0, "--trust-etcd")
    power_off(cluster, 1)
    cluster.start_etcd("backup")
    cluster.thaw(0)
    cluster.start_node(1)
    eventually(lambda: cluster.has_served(1) or "that node 1 has heard of" in cluster.log_of(1))
    assert "gone back in time" in cluster.run("retire", "--node", 1, exits=2)
    assert not cluster.has_served(1)
    cluster.run("shell", exits=2)


def test_a_refused_start_leaves_no_file_behind(deploy, tmp_path):  # noqa: F811
    cluster, files = deploy(2), tmp_path / "shm"
    stop(cluster, 1)
    files.mkdir()
    elsewhere = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /dev/shm && exec "$@"', str(files)]
    options = ["--id", 1, "--machine", "another", "--memory-mib", 4]
    node = cluster.start("node", *options, through=[*unshare_command(), *elsewhere], stderr=subprocess.PIPE)
    assert "belongs to machine m1" in node.communicate()[1]
    assert not list(files.iterdir())


@pytest.mark.long
def test_status_names_retire_after_two_of_three_machines_have_lost_their_disks(deploy):  # noqa: F811
    cluster = deploy(3)
    lock = lock_of(cluster.nodes[0])
    stop(cluster, 0)
    lock.unlink()
    shutil.rmtree(votes_of(cluster, 0))
    give_the_seats_time_to_pass()
    power_off(cluster, 1, loses_disk=True)
    start(cluster, 0)
    cluster.start_node(1)
    eventually(lambda: record(cluster, "nodes/1").split("\t")[8] != "0")  # Its heir waits.
    advice = cluster.run("status")
    assert "farlist retire" in advice and "farlist recover" not in advice
    retire_on_the_operators_word(cluster, 1)
    eventually(lambda: cluster.has_served(1))
    await_service(cluster)


@pytest.mark.long
def test_a_newcomer_on_another_host_does_not_retire_one_of_two_machines(deploy, tmp_path):  # noqa: F811
    cluster = deploy(2)
    lock_of(cluster.nodes[1]).unlink()
    cluster.freeze(1)
    newcomer = Newcomer(cluster, tmp_path, 1, "--listen", "127.0.0.2:0")
    time.sleep(30)
    assert not newcomer.has_served()
    newcomer.process.kill()
    cluster.thaw(1)
    await_service(cluster)
    assert cluster.nodes[1].poll() is None


@pytest.mark.long
def test_a_machine_that_died_long_ago_can_be_retired_after_most_of_its_witnesses(deploy):  # noqa: F811
    cluster = deploy(3)
    start(cluster, 3)
    eventually(lambda: all(f" m{node} " in record(cluster, "leases/3") for node in range(3)))
    power_off(cluster, 3)
    cluster.await_status(lambda status: status["nodes"][3]["state"] == "down" and status["survives_next_failure"])
    stop(cluster, 0)
    give_the_seats_time_to_pass()
    assert " m3 " not in record(cluster, "council")
    power_off(cluster, 1)
    for node in 0, 1, 3:
        cluster.run("retire", "--node", node, "--trust-etcd")
    cluster.assert_whole()


@pytest.mark.parametrize("knower", ["the survivor", long("the ledger")])
def test_retire_does_not_make_an_old_etcd_count(deploy, knower):  # noqa: F811
    """The backup's council is node 0 alone."""
    cluster = deploy(2)
    stop(cluster, 1)
    eventually(lambda: " m1 " not in record(cluster, "council") + record(cluster, "leases/0"))
    cluster.back_up_etcd("backup")
    start(cluster, 1)
    await_service(cluster)

    cluster.janitor.kill()
    if knower == "the ledger":
        cluster.freeze(1)
        cluster.kill(0)
    else:
        power_off(cluster, 0)
    cluster.start_etcd("backup")
    assert "gone back in time" in cluster.run("retire", "--node", 0, "--give-up-data", exits=2)
    cluster.run("shell", stdin=f"find {NAMES[0]} 1 0 0\n".encode(), exits=2)

    cluster.start_etcd("disk")
    cluster.thaw(1)
    start(cluster, 0)
    cluster.await_status(lambda status: status["quorums"]["council_has_majority"])
    cluster.start_janitor()
    await_service(cluster)


@pytest.mark.long
def test_a_retired_node_meets_its_fence_in_the_next_process_of_its_witness(deploy):  # noqa: F811
    cluster = deploy(3)
    cluster.freeze(1)
    cluster.await_mirrors()
    cluster.run("retire", "--node", 1)
    for node in 0, 2:
        stop(cluster, node)
        start(cluster, node)
        await_service(cluster)
    cluster.etcd.kill()
    cluster.etcd.wait()
    cluster.thaw(1)
    eventually(lambda: cluster.nodes[1].poll() == 2)
    assert "its witnesses have a later beat" in cluster.log_of(1)


def test_the_ids_of_two_cloned_partners_pass_only_once_their_leases_have_run_out(deploy, tmp_path):  # noqa: F811
    cluster = deploy(3)
    cluster.end_janitor_at_rest()
    cloned = 0, 1
    cluster.freeze(*cloned)
    for node in cloned:
        clone_lock_of(cluster.nodes[node])

    originals = {node: record(cluster, f"nodes/{node}").split("\t")[2] for node in cloned}

    def is_fenced(node):
        """Goes by the original's last record, which its heir may have replaced."""
        revision = 0
        while True:
            [held] = json.loads(record(cluster, f"leases/{node}", f"--rev={revision}", as_json=True))["kvs"]
            incarnation, beat, *_ = base64.b64decode(held["value"]).decode().split("\t")
            if incarnation == originals[node]:
                return (int(beat) + 1) % (1 << 44) == 0
            revision = held["mod_revision"] - 1

    unfenced_at = [time.monotonic()]

    def note_whether_one_is_fenced():
        now = time.monotonic()
        return any(map(is_fenced, cloned)) or unfenced_at.append(now)

    heirs = [Newcomer(cluster, tmp_path, node, "--listen", "127.0.0.1:0") for node in cloned]
    eventually(note_whether_one_is_fenced)
    eventually(lambda: any(heir.has_served() for heir in heirs))
    assert time.monotonic() - unfenced_at[-1] > LEASE_S
    eventually(lambda: all(heir.has_served() for heir in heirs))
    assert all(map(is_fenced, cloned))


@pytest.mark.long
def test_a_node_that_stops_in_order_leaves_a_mark_as_late_as_its_end(deploy):  # noqa: F811
    """V6. With an earlier one, its heir would vouch for an etcd that lacks that end."""
    cluster = deploy(3)
    lock = lock_of(cluster.nodes[0])
    for signal_number in signal.SIGTERM, signal.SIGQUIT:  # There is no room to hand on its copies.
        cluster.nodes[0].send_signal(signal_number)
    assert cluster.nodes[0].wait() == 0

    [end] = json.loads(record(cluster, "nodes/0", as_json=True))["kvs"]
    count_of_the_end = int(record(cluster, "history/head", f"--rev={end['mod_revision']}").split("\t")[3])
    mark = int.from_bytes(lock.read_bytes()[MARK_IN_A_LOCK:][:8], "little")
    assert mark >> 16 >= count_of_the_end
