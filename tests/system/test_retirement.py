"""`retire` of nodes that may live on: what it refuses, and that it makes itself true."""

import signal
import subprocess

import pytest

from deployment import NAMES, ask_all, deploy, freeze_three_of_four, group_of, on_machine, pids  # noqa: F401
from harness import eventually, long, send
from stall import resume, stall  # noqa: F401
from test_interrupted_shutdowns import as_etcd_spells
from test_ledgers import power_off, record
from test_twins import clone_lock_of


def retire_together(cluster, nodes, *options):
    retirements = [cluster.start("retire", "--node", node, *options, stderr=subprocess.PIPE) for node in nodes]
    return [(retirement.communicate()[1], retirement.returncode) for retirement in retirements]


def test_retire_refuses_a_node_that_it_cannot_fence_even_if_data_may_go(deploy):  # noqa: F811
    cluster = deploy(4)
    cluster.freeze(0, 1, 2)
    assert "of its 3 witnesses answer" in cluster.run("retire", "--node", 0, "--give-up-data", exits=2)
    cluster.thaw(0, 1, 2)
    assert not any(node["retired"] for node in cluster.await_protection()["nodes"])
    cluster.assert_whole()
    assert all(node.poll() is None for node in cluster.nodes.values())


def test_retire_refuses_what_may_be_a_last_copy(deploy):  # noqa: F811
    cluster = deploy(3)
    cluster.end_janitor_at_rest()
    cluster.freeze(0, 1)
    for said, code in retire_together(cluster, [0, 1]):
        assert code == 2 and "--give-up-data" in said, said
    for said, code in retire_together(cluster, [0, 1], "--trust-etcd"):
        assert code == 2 and "last current copy" in said, said
    cluster.thaw(0, 1)
    cluster.start_janitor()
    assert not any(node["retired"] for node in cluster.await_protection()["nodes"])
    cluster.assert_whole()
    assert all(node.poll() is None for node in cluster.nodes.values())


@pytest.mark.sanitized
def test_a_frozen_node_that_is_retired_costs_nothing_and_exits_when_it_wakes(deploy):  # noqa: F811
    cluster = deploy(3)
    cluster.freeze(0)
    cluster.await_mirrors()
    cluster.run("retire", "--node", 0)
    cluster.trade()
    cluster.thaw(0)
    assert cluster.nodes[0].wait() == 2 and "retired" in cluster.log_of(0)
    cluster.assert_whole()


@pytest.mark.parametrize("options", [[], long(["--give-up-data"])], ids=["plain", "forced"])
def test_a_stalled_retire_spares_a_node_that_has_woken(deploy, stall, options):  # noqa: F811
    cluster = deploy(5)
    cluster.freeze(1)
    cluster.await_mirrors()
    fence = f'"request_put":{{"key":"{as_etcd_spells("leases/1")}"'
    retire = stall(cluster, "retire", "--node", 1, *options, at=("send", fence))
    cluster.run("drain", "--node", 1)  # So it is not spared merely because homes need it.
    cluster.thaw(1)
    cluster.await_status(lambda status: status["nodes"][1]["state"] != "down")
    code, said = resume(retire)
    assert code == 2 and "renewed" in said, said
    cluster.run("drain", "--node", 1, "--undo")
    cluster.await_share(1)
    cluster.assert_whole()


def test_a_stalled_drain_does_not_go_by_what_it_saw_before_an_undo(deploy, stall):  # noqa: F811
    cluster = deploy(3)
    cluster.run("drain", "--node", 1)
    record, homes = (f'"{as_etcd_spells(key)}"' for key in ("nodes/1", "homes/"))
    drain = stall(cluster, "drain", "--node", 1, "--wait-s", 1, at=("send", record), after=homes)
    cluster.run("drain", "--node", 1, "--undo")
    cluster.end_janitor_at_rest()
    cluster.run("drain", "--node", 1, "--wait-s", 0, exits=2)
    code, said = resume(drain)
    assert code == 2 and "still holds homes" in said, said


def test_without_leases_retire_refuses_a_process_that_has_not_ended(up, transport):
    """Nothing could keep it from serving again."""
    cluster = up(transport=transport)
    paused = cluster.status()["nodes"][:1]
    send(signal.SIGSTOP, paused)
    cluster.await_mirrors()
    assert "end it first" in cluster.run("retire", "--node", 0, "--give-up-data", exits=2)
    send(signal.SIGKILL, paused)
    cluster.run("retire", "--node", 0)


def test_retired_nodes_that_live_on_answer_nothing_though_their_client_is_cut_off_with_them(nft, deploy):  # noqa: F811
    """The two are frozen until they are retired. They wake with what they knew, and reach only each other."""
    cluster = deploy(3)
    island = 0, 1
    gateways = [cluster.gateway(deadline_ms=200, through=on_machine(0)) for _ in range(4)]
    cluster.end_janitor_at_rest()

    ports = ", ".join(cluster.listen[node].rpartition(":")[2] for node in island)
    groups = ", ".join(str(group_of(node)) for node in island)
    cluster.freeze(*island)
    nft("add table inet t; add chain inet t out { type filter hook output priority 0; }")
    nft(f"add rule inet t out meta skgid {{ {groups} }} tcp sport != {{ {ports} }} tcp dport != {{ {ports} }} drop")
    nft(f"add rule inet t out meta skgid != {{ {groups} }} tcp dport {{ {ports} }} drop")
    assert [code for _, code in retire_together(cluster, island, "--give-up-data")] == [0, 0]
    cluster.run("accept", "--last-copy")

    cluster.thaw(*island)
    answers = ask_all(gateways, [call for name in NAMES for call in (f"find {name} 0 0 0", f"insert {name} 9 0 0 9")])
    assert all(answer.startswith(("error unavailable", "error unknown")) for answer in answers), set(answers)

    send(signal.SIGKILL, pids(gateway.process for gateway in gateways))
    nft("flush ruleset")
    eventually(lambda: all(cluster.nodes[node].poll() == 2 for node in island))
    cluster.start_janitor()
    cluster.await_status(lambda status: status["homes_lost"])


@pytest.mark.long
def test_retire_does_not_count_on_a_witness_that_was_retired_and_lives_on(nft, deploy):  # noqa: F811
    """Node 0 never meets its fence, and goes on voting for node 1."""
    cluster = deploy(2)
    cluster.janitor.kill()
    etcd, first, second = (address.rpartition(":")[2] for address in (cluster.member, *cluster.listen.values()))
    eventually(lambda: " m1 " in record(cluster, "leases/0") and " m0 " in record(cluster, "leases/1"))
    nft("add table inet t; add chain inet t out { type filter hook output priority 0; }")
    nft(f"add rule inet t out meta skgid {{ {group_of(0)}, {group_of(1)} }} tcp dport {etcd} drop")
    nft(f"add rule inet t out meta skgid {group_of(0)} tcp dport {second} drop")
    nft(f"add rule inet t out meta skgid 0 tcp dport {first} drop")
    cluster.run("retire", "--node", 0, "--give-up-data")
    nft(f"add rule inet t out meta skgid 0 tcp dport {second} drop")
    assert "only 0 of its 1 witnesses answer" in cluster.run("retire", "--node", 1, "--give-up-data", exits=2)


@pytest.mark.long
def test_the_last_of_four_machines_serves_once_the_others_are_said_to_have_ended(deploy):  # noqa: F811
    cluster, gateway, loss = freeze_three_of_four(deploy)
    for node in loss.nodes:
        power_off(cluster, node, loses_disk=True)
    assert [code for _, code in retire_together(cluster, loss.nodes, "--give-up-data", "--has-ended")] == [0, 0, 0]
    cluster.start_janitor()
    cluster.await_status(lambda status: status["quorums"]["council_has_majority"] and not status["homes_out_of_reach"])
    cluster.run("accept", "--last-copy")
    cluster.assert_survivors_are_served(gateway, loss)


@pytest.mark.long
def test_retire_gives_up_an_unneeded_node_whose_witnesses_have_all_been_restarted(deploy):  # noqa: F811
    cluster = deploy(4)
    cluster.freeze(3)  # Unlike a kill, this leaves no proof on this host.
    for node in 0, 1:
        cluster.await_protection()
        for stop in signal.SIGTERM, signal.SIGQUIT:  # There is no room to hand on its copies.
            cluster.nodes[node].send_signal(stop)
        assert cluster.nodes[node].wait() == 0
        cluster.start_node(node)
        eventually(lambda: cluster.has_served(node))
    cluster.await_protection()
    cluster.run("retire", "--node", 3)
    assert cluster.status()["nodes"][3]["retired"]
    cluster.assert_whole()


def test_paused_nodes_whose_twins_have_ended_stop_when_they_wake_without_etcd(nft, deploy):  # noqa: F811
    """Their clones have their latest beats, so `retire` there takes those ends for theirs."""
    cluster = deploy(3)
    cloned = 0, 1
    cluster.freeze(*cloned)
    groups = ", ".join(str(group_of(node)) for node in cloned)
    nft("add table inet t; add chain inet t out { type filter hook output priority 0; }")
    nft(f"add rule inet t out meta skgid {{ {groups} }} tcp dport {cluster.member.rpartition(':')[2]} drop")
    for node in cloned:
        clone_lock_of(cluster.nodes[node])
        cluster.run("retire", "--node", node)

    cluster.thaw(*cloned)
    for node in cloned:
        eventually(lambda: cluster.nodes[node].poll() == 2)
        assert "its witnesses have a later beat" in cluster.log_of(node)
