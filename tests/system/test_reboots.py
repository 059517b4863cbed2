"""Most machines lose their ledgers at once. The cluster must come back, but never on an old etcd."""

import shutil

import pytest

from deployment import deploy, freeze_three_of_four  # noqa: F401
from harness import eventually
from test_known_issues import StillThere, known_issue
from test_ledgers import await_service, give_the_seats_time_to_pass, power_off, record, votes_of
from test_succession import Newcomer
from test_twins import lock_of

pytestmark = pytest.mark.long


def reboot_together(cluster, nodes, witness=None):
    give_the_seats_time_to_pass()
    cluster.freeze(*nodes)
    reboot_frozen(cluster, nodes, witness)


def reboot_frozen(cluster, nodes, witness=None):
    for node in nodes:
        power_off(cluster, node)
    for node in nodes:
        cluster.start_node(node, is_witness=node == witness)


def test_one_of_two_machines_and_their_witness_come_back_unaided(deploy):  # noqa: F811
    cluster = deploy(2)
    cluster.start_node(2, is_witness=True)
    cluster.await_protection()
    reboot_together(cluster, [1, 2], witness=2)
    eventually(lambda: cluster.has_served(1) and cluster.has_served(2))
    await_service(cluster)


@pytest.mark.parametrize("third", ["witness", "drained"])
def test_a_woken_machine_serves_again_after_the_last_one_has_rebooted(deploy, third):  # noqa: F811
    cluster = deploy(2 if third == "witness" else 3)
    if third == "witness":
        cluster.start_node(2, is_witness=True)
    else:
        cluster.run("drain", "--node", 2)
    cluster.await_protection()
    give_the_seats_time_to_pass()
    cluster.freeze(1)
    eventually(lambda: "fallback" in record(cluster, "homes/", "--prefix"))
    power_off(cluster, 0)
    cluster.thaw(1)
    cluster.start_node(0)
    eventually(lambda: cluster.has_served(0))
    await_service(cluster)


@known_issue
def test_status_counts_the_copies_that_a_woken_machine_has_kept(deploy):  # noqa: F811
    cluster = deploy(2)
    cluster.start_node(2, is_witness=True)
    cluster.await_protection()
    give_the_seats_time_to_pass()
    cluster.freeze(1)
    cluster.assert_whole()
    eventually(lambda: all("fallback" in home for home in record(cluster, "homes/", "--prefix").splitlines()))
    power_off(cluster, 0)
    cluster.thaw(1)
    status = cluster.await_status(lambda status: status["nodes"][1]["state"] == "up")
    if not status["nodes"][1]["homes"]:
        raise StillThere("the node seems to be empty")


def give_up_the_copies_of(cluster, nodes):
    """As the logs of their heirs advise."""
    for node in nodes:
        eventually(lambda: f"farlist retire --node {node} --give-up-data" in cluster.log_of(node))
    assert not any(map(cluster.has_served, nodes))
    for node in nodes:
        cluster.run("retire", "--node", node, "--give-up-data")
        eventually(lambda: cluster.has_served(node))


def test_the_lists_that_outlive_the_reboot_of_three_of_four_machines_can_be_dumped(deploy):  # noqa: F811
    cluster, gateway, loss = freeze_three_of_four(deploy, at_rest=give_the_seats_time_to_pass)
    reboot_frozen(cluster, loss.nodes)
    give_up_the_copies_of(cluster, loss.nodes)

    cluster.start_janitor()
    cluster.await_status(lambda status: status["quorums"]["council_has_majority"] and not status["homes_out_of_reach"])
    cluster.run("accept", "--last-copy")
    status = cluster.await_mirrors()
    assert 0 < status["homes_lost"] < status["homes"]
    cluster.assert_survivors_are_served(gateway, loss)


def test_copies_of_the_disks_of_two_silent_partners_cost_no_list(deploy, tmp_path, monkeypatch):  # noqa: F811
    """The copies have the latest beats, and are started at the same addresses. So it looks like a reboot of both."""
    cluster = deploy(3)
    cluster.end_janitor_at_rest()
    copied = 0, 1
    cluster.freeze(*copied)
    for node in copied:
        lock_of(cluster.nodes[node]).unlink()
        shutil.copytree(votes_of(cluster, node), tmp_path / "copies" / votes_of(cluster, node).name)
    monkeypatch.setenv("STATE_DIRECTORY", str(tmp_path / "copies"))
    heirs = [Newcomer(cluster, tmp_path, node, "--listen", "127.0.0.1:0") for node in copied]
    eventually(lambda: all(heir.has_served() or "may be a copy" in heir.log.read_text() for heir in heirs))
    assert not any(heir.has_served() for heir in heirs)

    cluster.thaw(*copied)
    eventually(lambda: all(heir.has_served() or heir.process.poll() is not None for heir in heirs))
    cluster.start_janitor()
    await_service(cluster)


def leave_a_stale_node(cluster):
    """Node 0 wakes beside an etcd from before it was retired. Node 1, which knew, has lost its power."""
    cluster.janitor.kill()
    give_the_seats_time_to_pass()
    cluster.freeze(0)
    cluster.back_up_etcd("backup")
    cluster.run("retire", "--node", 0, "--trust-etcd")
    power_off(cluster, 1)
    cluster.start_etcd("backup")
    cluster.thaw(0)


def test_a_plain_retire_does_not_make_an_old_etcd_count_though_nobody_knows_better(deploy, monkeypatch):  # noqa: F811
    cluster = deploy(2)
    leave_a_stale_node(cluster)
    monkeypatch.setenv("STATE_DIRECTORY", str(cluster.folder))
    assert "nothing shows that etcd is current" in cluster.run("retire", "--node", 1, exits=2)
    cluster.run("shell", exits=2)
    cluster.run("retire", "--node", 1, "--give-up-data")
    cluster.await_status(lambda status: status["nodes"][0]["state"] == "up")
    cluster.assert_whole()


def test_retire_needs_no_file_to_hear_what_a_waiting_node_knows_of_etcd(deploy, monkeypatch):  # noqa: F811
    cluster = deploy(2)
    leave_a_stale_node(cluster)
    cluster.start_node(1)
    eventually(lambda: "that node 1 has heard of" in cluster.log_of(1))
    monkeypatch.setenv("STATE_DIRECTORY", str(cluster.folder))
    assert "gone back in time" in cluster.run("retire", "--node", 1, "--give-up-data", exits=2)
    cluster.run("shell", exits=2)
