"""What goes on and what stops when machines fall silent, in a cluster whose nodes hold leases."""

import itertools

import pytest

from deployment import NAMES, deploy, group_of, on_machine, outlast_leases  # noqa: F401
from harness import eventually, long
from test_succession import Newcomer
from test_twins import clone_lock_of
from test_ledgers import retire_on_the_operators_word


def is_down(status, node):
    return status["nodes"][node]["state"] == "down"


@pytest.mark.sanitized
def test_beside_a_witness_either_of_two_machines_serves_reads_alone(deploy):  # noqa: F811
    cluster = deploy(2)
    assert not cluster.await_mirrors()["survives_next_failure"]
    assert "--witness" in cluster.run("status")
    cluster.start_node(2, is_witness=True)
    cluster.await_protection()
    status = cluster.await_protection()  # The witness may have joined in the midst of the first reading.
    assert [(witness["id"], witness["state"]) for witness in status["witnesses"]] == [(2, "up")]
    assert [node["id"] for node in status["nodes"]] == [0, 1]
    assert status["quorums"]["council"] == [0, 1, 2]

    gateway = cluster.gateway()
    for frozen in 0, 1:
        cluster.freeze(frozen)
        outlast_leases()
        assert {gateway.ask(f"find {name} 0 0 0") for name in NAMES} == {"ok 0"}
        cluster.assert_whole()
        assert not cluster.status()["survives_next_failure"]
        cluster.thaw(frozen)
        cluster.await_protection()
        cluster.trade()
    cluster.assert_whole()


def test_two_machines_trade_on_without_their_witness(deploy):  # noqa: F811
    cluster = deploy(2)
    cluster.start_node(2, is_witness=True)
    cluster.await_protection()
    cluster.kill(2)
    outlast_leases()
    cluster.trade()
    status = cluster.await_mirrors()
    assert status["witnesses"][0]["state"] == "down" and not status["survives_next_failure"]
    cluster.start_node(2, is_witness=True)
    cluster.await_protection()
    cluster.assert_whole()


def test_a_cluster_without_leases_refuses_a_witness(up):
    assert "TCP and etcd" in up(transport="tcp").run("node", "--witness", "--machine", "third", exits=2)


@pytest.mark.parametrize("machines, silent", [(2, [1]), long(3, [1, 2]), long(4, [2, 3])], ids=["2", "3", "4"])
def test_without_its_quorums_a_cluster_says_so_and_later_serves_again_by_itself(deploy, machines, silent):  # noqa: F811
    cluster = deploy(machines)
    gateway = cluster.gateway(deadline_ms=300)
    cluster.freeze(*silent)
    outlast_leases()

    assert gateway.ask(f"find {NAMES[0]} 0 0 0").startswith("error unavailable")
    assert "too few machines answer" in cluster.run("shell", exits=2)
    running = [node for node in range(machines) if node not in silent]
    status = cluster.await_status(lambda status: status["quorums"]["nodes_without_quorum"] == running)
    assert not status["quorums"]["council_has_majority"] and not status["survives_next_failure"]
    assert status["homes_lost"] == 0
    eventually(lambda: "serve nothing" in cluster.run("status", "--health", exits=1))
    eventually(lambda: "answers nothing" in cluster.log_of(0))

    cluster.thaw(*silent)
    eventually(lambda: gateway.ask(f"find {NAMES[0]} 0 0 0") == "ok 0")
    cluster.await_status(lambda s: s["quorums"]["council_has_majority"] and not s["quorums"]["nodes_without_quorum"])
    cluster.await_mirrors()
    cluster.trade()
    cluster.assert_whole()


def test_three_machines_die_in_turn_each_just_as_the_last_is_started_again(deploy):  # noqa: F811
    """The one that starts is then needed for every quorum, with the votes that it had before its crash."""
    cluster = deploy(3)
    cluster.kill(0)
    for back, dying in itertools.pairwise([0, 1, 2, 0, 1]):
        cluster.await_status(lambda status: is_down(status, back) and not status["homes_without_mirror"])
        cluster.trade()
        cluster.start_node(back)
        cluster.kill(dying)
        eventually(lambda: cluster.has_served(back))
    cluster.start_node(dying)
    assert cluster.await_protection()["homes_lost"] == 0
    cluster.assert_whole()


def test_a_crash_that_a_neighbour_sees_does_not_cost_three_machines_their_third_vote(deploy):  # noqa: F811
    """The second machine dies before the first is back, so nobody could give that a new seat."""
    cluster = deploy(3, neighbours=[0, 2])
    cluster.kill(0)
    cluster.await_status(lambda status: is_down(status, 0) and not status["homes_without_mirror"])
    outlast_leases()
    cluster.trade()
    cluster.kill(1)
    cluster.start_node(0)
    eventually(lambda: cluster.has_served(0))
    assert cluster.await_mirrors()["homes_lost"] == 0
    cluster.trade()
    cluster.assert_whole()


def test_the_last_machine_serves_reads_at_once_if_it_has_seen_the_others_end(deploy):  # noqa: F811
    cluster = deploy(3, neighbours=[0, 1, 2])
    cluster.kill(0)
    cluster.await_status(lambda status: is_down(status, 0) and not status["homes_without_mirror"])
    outlast_leases()
    cluster.kill(1)
    outlast_leases()
    cluster.assert_whole()


def test_half_of_four_machines_go_on_if_they_have_seen_the_others_end(deploy):  # noqa: F811
    cluster = deploy(4, neighbours=[0, 1, 2, 3])
    cluster.await_status(lambda status: len(status["quorums"]["council"]) == 4)
    cluster.kill(2, 3)
    outlast_leases()
    cluster.await_status(lambda s: s["quorums"]["council"] == [0, 1] and s["quorums"]["council_has_majority"])


@pytest.mark.parametrize("fail", ["kill", long("freeze")])
def test_the_last_machine_serves_reads_once_the_others_are_retired(deploy, fail):  # noqa: F811
    """Until then it cannot tell that it is not a stale machine beside an old etcd."""
    cluster = deploy(3)
    getattr(cluster, fail)(0)
    cluster.await_status(lambda status: is_down(status, 0) and not status["homes_without_mirror"])
    getattr(cluster, fail)(1)
    assert "too few machines answer" in cluster.run("shell", exits=2)
    for node in 0, 1:
        if fail == "freeze":
            retire_on_the_operators_word(cluster, node)
        else:  # Their ledgers are on this host.
            cluster.run("retire", "--node", node)
    cluster.assert_whole()
    cluster.run("dump", cluster.folder / "dump")


@pytest.mark.parametrize("fail", ["kill", long("freeze")])
def test_the_next_failure_is_survived_whenever_status_says_so(deploy, fail):  # noqa: F811
    """No machine comes back, and nobody is retired. So the seats of the first have to be dropped."""
    cluster = deploy(4)
    getattr(cluster, fail)(0)
    cluster.await_status(lambda status: is_down(status, 0) and status["survives_next_failure"])
    getattr(cluster, fail)(1)
    outlast_leases()
    cluster.assert_whole()
    status = cluster.await_status(lambda status: not status["quorums"]["nodes_without_quorum"])
    assert not status["survives_next_failure"] and status["homes_lost"] == 0


@pytest.mark.parametrize("machines, crashed", [(2, 2), long(3, 3), long(4, 3)], ids=["2of2", "3of3", "3of4"])
def test_nodes_that_crash_with_their_witnesses_come_back_and_say_what_is_lost(deploy, machines, crashed):  # noqa: F811
    cluster = deploy(machines)
    cluster.kill(*range(crashed))
    for node in range(crashed):
        cluster.start_node(node)
    eventually(lambda: all(map(cluster.has_served, range(crashed))))
    status = cluster.await_status(
        lambda status: status["homes_lost"] and not any(is_down(status, node) for node in range(machines))
    )
    assert status["quorums"]["council_has_majority"] and not status["quorums"]["nodes_without_quorum"]


def test_clones_of_all_machines_do_not_depose_originals_that_reach_etcd(nft, deploy, tmp_path):  # noqa: F811
    """The clones have the locks of ended twins, and reach nothing but etcd."""
    cluster, elsewhere = deploy(2), 9
    cluster.freeze(0, 1)
    for node in cluster.nodes.values():
        clone_lock_of(node)
    cluster.thaw(0, 1)
    ports = ", ".join(address.rpartition(":")[2] for address in cluster.listen.values())
    rule = f"meta skgid {group_of(elsewhere)} tcp dport {{ {ports} }} reject with tcp reset"
    nft(f"table ip cut {{ chain out {{ type filter hook output priority 0; {rule}; }}; }}")

    clones = [
        Newcomer(cluster, tmp_path, node, "--listen", "127.0.0.1:0", through=on_machine(elsewhere))
        for node in cluster.nodes
    ]
    eventually(lambda: all(clone.has_served() or clone.process.poll() is not None for clone in clones))
    for clone in clones:
        assert "it answers through the directory" in clone.log.read_text()
    cluster.trade()
    cluster.assert_whole()
