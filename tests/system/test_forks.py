"""A write to an old etcd begins a fork. That must be rare, and must cost no vote once the true disk is back."""

import subprocess
import time

import pytest

from deployment import deploy, outlast_leases  # noqa: F401
from harness import eventually
from test_ledgers import record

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
