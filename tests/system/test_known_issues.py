"""The known issues that take real processes. Only `StillThere` counts as the expected failure."""

import time

import pytest

from harness import eventually
from test_founding import cluster  # noqa: F401
from test_succession import Newcomer, found_and_kill_node_0, reboot_node_0


class StillThere(Exception):
    pass


known_issue = pytest.mark.xfail(strict=True, raises=StillThere, reason="a known issue")


def within_ten_seconds(holds):
    """A janitor needs a fraction of that, unless it has to call the roll, which takes four."""
    give_up = time.monotonic() + 10
    while not (held := holds()) and time.monotonic() < give_up:
        time.sleep(0.2)
    return held


@known_issue
@pytest.mark.long
def test_without_a_janitor_a_node_comes_back_after_a_reboot(cluster, tmp_path):  # noqa: F811
    reboot_node_0(cluster)
    newcomer = Newcomer(cluster, tmp_path, 0)
    if newcomer.waits() and not within_ten_seconds(newcomer.has_served):
        cluster.start("janitor")
        eventually(newcomer.has_served)
        raise StillThere("the node served only once a janitor had come")


@known_issue
@pytest.mark.long
def test_without_a_janitor_homes_get_their_mirrors_back(cluster, tmp_path):  # noqa: F811
    found_and_kill_node_0(cluster)
    eventually(Newcomer(cluster, tmp_path, 0).has_served)
    if not within_ten_seconds(lambda: cluster.status()["homes_without_mirror"] == 0):
        cluster.start("janitor")
        cluster.await_mirrors()
        raise StillThere("the mirrors came back only once a janitor had come")
