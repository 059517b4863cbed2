"""Processes that have seen nothing meet an etcd which has been restored from a backup."""

import pytest

from deployment import NAMES, deploy  # noqa: F401
from harness import long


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
    cluster.start_etcd("disk")
    assert cluster.await_protection()["homes_lost"] == 0
    cluster.assert_whole()
