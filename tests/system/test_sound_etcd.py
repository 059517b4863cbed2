"""An etcd or a node that has missed nothing must not be taken for an old one, or for a copy."""

import json
import signal
import time

import pytest

from deployment import deploy  # noqa: F401
from harness import Cluster, inserts, send, walk_lines
from test_etcd_disks import floor  # noqa: F401
from test_ledgers import give_the_seats_time_to_pass, power_off

pytestmark = pytest.mark.long


def test_a_member_that_rejoins_with_a_higher_version_of_the_head_makes_no_copies_of_the_others(floor):  # noqa: F811
    cluster = floor(listed=3, running=3)
    *sound, rebuilt = range(3)

    def version(member):
        answer = cluster.etcdctl(member, "get", "/farlist/floor/history/head", "--write-out=json")
        return json.loads(answer.stdout)["kvs"][0]["version"]

    # Homes are moved in bundles, which put the head again when the member replays them.
    cluster.await_status(lambda status: status["survives_next_failure"])
    cluster.nodes[0].terminate()
    cluster.nodes[0].wait()
    cluster.start_node(0)
    cluster.await_share(0)
    snapshot = cluster.folder / "snapshot"
    cluster.etcdctl(0, "snapshot", "save", snapshot).check_returncode()
    for member in range(3):  # Only a new leader sends its log from the beginning.
        cluster.end_member(member)
    for member in sound:
        cluster.start_member(member, f"disk{member}")
    cluster.await_member(sound[0])
    options = f"--name=e{rebuilt}", f"--data-dir={cluster.folder}/rebuilt", *cluster.founding_options(rebuilt, 3)
    cluster.restore_snapshot(snapshot, *options)
    cluster.start_member(rebuilt, "rebuilt")
    cluster.await_member(rebuilt)
    cluster.await_status(lambda status: status["survives_next_failure"])
    assert version(sound[0]) < version(rebuilt)

    writer = Cluster(f"etcd://{cluster.members[rebuilt]}/floor")
    writer.start("drain", "--node", 1, "--wait-s", 0).wait()
    writer.run("drain", "--node", 1, "--undo")
    cluster.end_member(rebuilt)
    cluster.await_member(sound[0])
    cluster.assert_new_clients_are_served()


def test_the_operators_word_stands_for_a_majority_in_a_cluster_of_up(up):
    cluster = up(nodes=2, transport="tcp", directory="etcd")
    cluster.perform(["create a", *inserts("a", range(50))])
    give_the_seats_time_to_pass()
    send(signal.SIGSTOP, cluster.nodes_of("m1"))
    assert "--trust-etcd" in cluster.run("retire", "--node", 1, exits=2)
    cluster.run("retire", "--node", 1, "--trust-etcd")
    cluster.await_status(lambda status: status["nodes"][0]["state"] == "up")
    assert cluster.script(["walk a"]) == walk_lines(range(50))


def test_recover_saves_the_lists_of_a_survivor_that_has_followed_etcd_without_a_majority(deploy):  # noqa: F811
    cluster = deploy(2)
    give_the_seats_time_to_pass()
    power_off(cluster, 1)
    time.sleep(6)
    cluster.start("drain", "--node", 0, "--undo").wait()  # Such a write cannot count, but it raises the mark.
    time.sleep(6)
    cluster.start_etcd("empty")
    assert "unproven" not in cluster.run("recover", "--give-up-data")
    cluster.await_status(lambda status: status["nodes"][0]["state"] == "up")
    cluster.assert_whole()
