"""Processes that have seen nothing meet an etcd which has been restored from a backup."""

import signal

import pytest

from deployment import NAMES, deploy, pids  # noqa: F401
from harness import long, send


@pytest.mark.parametrize("others", ["running", long("silent")])
def test_an_old_etcd_does_not_bring_back_the_copies_that_homes_have_left(deploy, others):  # noqa: F811
    """If the others are silent, node 0 looks like the last machine."""
    cluster = deploy(3)
    cluster.freeze(0)
    cluster.back_up_etcd("backup")
    cluster.await_mirrors()
    cluster.janitor.kill()
    price = cluster.trade()

    silent = [1, 2] if others == "silent" else []
    cluster.freeze(*silent)
    cluster.start_etcd("backup")
    cluster.thaw(0)
    cluster.start_janitor()
    finds = "".join(f"find {name} {price} 0 0\n" for name in NAMES).encode()
    for command in ["shell"], ["shell"], ["drain", "--node", 0, "--wait-s", 0], ["shell"]:
        said = cluster.run(*command, stdin=finds, exits=2)
        # Node 0 objects too, if it has run what was sent to it while it was frozen.
        assert "gone back in time" in said or (silent and "too few machines answer" in said), said

    cluster.thaw(*silent)
    cluster.janitor.kill()
    cluster.start_etcd("disk")
    cluster.start_janitor()
    cluster.await_share(0)
    assert cluster.await_protection()["homes_lost"] == 0
    cluster.assert_whole()


def test_no_home_is_repaired_or_moved_in_an_old_etcd(deploy):  # noqa: F811
    """A janitor that has slept since the backup would repair the homes a second time, and drain a node.

    The true disk would then name other copies than those that serve, and its homes could never be repaired again.
    """
    cluster = deploy(4)
    cluster.await_status(lambda status: not status["homes_without_standby"])
    sleeper = cluster.janitor
    send(signal.SIGSTOP, pids([sleeper]))
    cluster.back_up_etcd("backup")

    cluster.start_janitor()
    cluster.freeze(0)
    cluster.await_status(lambda status: status["nodes"][0]["state"] == "down" and status["survives_next_failure"])
    cluster.trade()
    cluster.janitor.kill()

    cluster.start_etcd("backup")
    send(signal.SIGCONT, pids([sleeper]))
    assert "gone back in time" in cluster.run("drain", "--node", 1, "--wait-s", 7, exits=2)
    sleeper.kill()

    cluster.start_etcd("disk")
    cluster.start_janitor()
    cluster.thaw(0)
    cluster.await_share(0)
    cluster.await_protection()
    cluster.kill(1)
    assert cluster.await_mirrors()["homes_lost"] == 0
    cluster.trade()
    cluster.assert_whole()
