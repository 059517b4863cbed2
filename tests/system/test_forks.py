"""A write to an old etcd begins a fork. That must be rare, and must cost no vote once the true disk is back."""

import signal
import subprocess
import time

import pytest

from deployment import Deployment, deploy, outlast_leases  # noqa: F401
from harness import eventually, send
from test_ledgers import record
from test_local_etcd import LocalEtcd, by_url

pytestmark = pytest.mark.long


def leave_node_0_behind(trio):
    trio.freeze(0)
    trio.back_up_etcd("backup")
    trio.await_mirrors()


def test_a_node_that_has_read_a_write_to_an_old_etcd_uses_the_true_one_again(deploy):  # noqa: F811
    """It has slept since the backup, so nothing warns it. Nobody answers `drain`, so that hears no objection."""
    trio = deploy(3)
    leave_node_0_behind(trio)
    trio.janitor.kill()
    trio.freeze(1, 2)  # Or they would disown the backup.
    trio.start_etcd("backup")
    trio.run("drain", "--node", 0, "--undo")
    trio.thaw(0, 1, 2)
    time.sleep(10)  # The node reads its record twice a second.
    trio.start_etcd("disk")
    trio.start_janitor()
    trio.await_share(0)
    trio.await_status(lambda status: not status["homes_without_mirror"] + status["homes_without_standby"])
    assert "gone back in time" in trio.log_of(0)
    trio.freeze(1)  # So node 0 needs the vote of its record.
    outlast_leases()
    trio.gateway(deadline_ms=1000)
    trio.trade()
    trio.assert_whole()


@pytest.mark.parametrize("words", [["drain", "--node", 1, "--undo"], ["node", "--machine", "new", "--memory-mib", 4]])
def test_a_command_writes_nothing_to_an_old_etcd(deploy, words):  # noqa: F811
    trio = deploy(3)
    leave_node_0_behind(trio)
    trio.start_etcd("backup")
    head = record(trio, "history/head")
    command = trio.start(*words, stderr=subprocess.PIPE)
    eventually(lambda: command.poll() is not None or record(trio, "history/head") != head)
    assert record(trio, "history/head") == head
    assert "gone back in time" in command.communicate()[1]


def copy_key_by_key(source, target):
    def keys(member):
        line = ["etcdctl", f"--endpoints={member}", "get", "--prefix", "--keys-only", "/farlist/"]
        return subprocess.check_output(line)

    mirror = subprocess.Popen(["etcdctl", f"--endpoints={source}", "make-mirror", target], stdout=subprocess.DEVNULL)
    try:
        eventually(lambda: keys(target) == keys(source))
    finally:
        mirror.kill()
        mirror.wait()


def test_a_copy_that_make_mirror_has_made_under_the_same_id_is_rebuilt(deploy):  # noqa: F811
    trio = deploy(3)
    trio.end_janitor_at_rest()
    time.sleep(3)
    other = Deployment(trio.folder)
    try:
        other.start_etcd("copy")
        copy_key_by_key(trio.member, other.member)
    finally:
        other.end_children()
    trio.start_etcd("copy")
    assert "is rebuilt" in trio.run("recover")
    trio.start_janitor()
    trio.await_protection()
    trio.kill(0)
    trio.await_mirrors()
    trio.trade()
    trio.assert_whole()


def test_on_shared_memory_nobody_follows_a_later_generation_of_another_cluster(up, tmp_path):
    def member_of(cluster):
        return by_url(cluster).address.split("/")[2].split(",")[0]

    own, other = up(directory="etcd"), up(directory="etcd")
    LocalEtcd(other).restart_from(tmp_path / "rebuilt")
    assert "is rebuilt" in other.run("recover")
    etcd = LocalEtcd(own)
    etcd.restart_from(tmp_path / "strange")
    copy_key_by_key(member_of(other), member_of(own))
    time.sleep(5)
    etcd.restart_from(etcd.disks)
    send(signal.SIGKILL, own.nodes_of("m1"))
    own.await_status(lambda status: status["nodes"][1]["retired"])
    own.restart(1)
    own.await_status(lambda status: not status["homes_without_mirror"] + status["homes_without_standby"])
