"""Machines die, freeze, join and leave while shells trade."""

import contextlib
import signal
import socket

import pytest

from harness import inserts, long, send, walk_lines
from test_known_issues import StillThere, within_ten_seconds
from test_known_issues_of_commands import timed_known_issue
from traffic import Traffic


@pytest.mark.sanitized
@pytest.mark.parametrize("directory", ["embedded", long("etcd")])
def test_every_machine_is_killed_and_restarted_in_turn(up, apart, transport, directory):
    cluster = up(apart=apart, nodes=6, machines=3, transport=transport, directory=directory)
    with Traffic(cluster) as traffic:
        for machine in "m0", "m1", "m2":
            nodes = cluster.nodes_of(machine)
            send(signal.SIGKILL, nodes)
            traffic.await_progress()
            assert {node["state"] for node in cluster.nodes_of(machine)} == {"down"}
            cluster.await_mirrors()
            for node in nodes:
                cluster.restart(node["id"])
            for node in nodes:
                cluster.await_share(node["id"])


def test_a_node_that_is_back_at_once_does_not_pass_for_its_old_self(up, apart, transport):
    cluster = up(apart=apart, transport=transport)
    with Traffic(cluster) as traffic:
        for node in cluster.status()["nodes"]:
            send(signal.SIGKILL, [node])
            cluster.restart(node["id"])
            traffic.await_progress()
            cluster.await_share(node["id"])


def test_a_frozen_machine_wakes_with_stale_memory_and_takes_its_share_again(up, apart, transport):
    cluster = up(apart=apart, transport=transport)
    with Traffic(cluster) as traffic:
        for node in cluster.status()["nodes"]:
            send(signal.SIGSTOP, [node])
            traffic.await_progress()
            cluster.await_mirrors()
            send(signal.SIGCONT, [node])
            traffic.await_progress()
            cluster.await_share(node["id"])


def test_a_shell_that_slept_while_every_machine_was_replaced_finds_its_lists(up, apart, transport):
    cluster = up(apart=apart, transport=transport)
    sleeper = cluster.shell()
    assert [sleeper.ask(line) for line in ["create a", *inserts("a", range(3))]] == ["ok"] * 4
    for node in cluster.status()["nodes"]:
        send(signal.SIGKILL, [node])
        cluster.await_mirrors()
        # With its port taken, it comes back at an address that the sleeper has never heard of.
        port = int(node["endpoint"].rpartition(":")[2]) if transport == "tcp" else 0
        with contextlib.ExitStack() as holder:
            with contextlib.suppress(OSError):  # Another test may have taken it already.
                holder.enter_context(socket.create_server(("127.0.0.1", port)))
            cluster.restart(node["id"])
        cluster.await_share(node["id"])
    assert sleeper.ask(*inserts("a", [3])) == "ok"
    assert sleeper.walk("a") == ([(price, 0, 0, price) for price in range(4)], "end 4")


def test_a_node_is_added_and_another_drained(up, apart, transport):
    cluster = up(apart=apart, transport=transport)
    with Traffic(cluster) as traffic:
        if apart:
            cluster.start_node(3, "new")
        else:
            newcomer = cluster.start("node", "--machine", "new", "--memory-mib", 4)
        cluster.await_status(lambda status: len(status["nodes"]) == 4)
        cluster.await_share(3)
        cluster.run("drain", "--node", 0, "--wait-s", 120)
        drained = cluster.status()["nodes"][0]
        assert (drained["homes"], drained["live_entries"], drained["draining"]) == (0, 0, True)
        send(signal.SIGKILL, [drained])
        traffic.await_progress()
        cluster.restart(0)
        cluster.run("drain", "--node", 0, "--undo")
        cluster.await_share(0)
    if not apart:
        cluster.run("down")
        assert newcomer.wait() == -signal.SIGKILL


def test_with_no_spare_machine_the_survivor_serves_reads_until_its_partner_is_back(up, apart):
    cluster = up(apart=apart, nodes=2)
    cluster.perform(["create a", *inserts("a", range(100))])
    send(signal.SIGKILL, cluster.nodes_of("m0"))
    assert cluster.script(["walk a"]) == walk_lines(range(100))
    assert cluster.script(inserts("a", [100]), deadline_ms=300)[0].startswith("error unavailable")
    status = cluster.status()
    assert status["homes_without_mirror"] == status["homes"]
    cluster.restart(0)
    cluster.await_mirrors()
    cluster.perform(inserts("a", [100]))


def lose_both_copies_and_carry_on(cluster, lets_the_sweep_finish):
    names, prices = [f"list{n}" for n in range(200)], range(5)
    cluster.perform(line for name in names for line in [f"create {name}", *inserts(name, prices)])
    if lets_the_sweep_finish:
        cluster.await_status(lambda status: status["slots"]["awaiting_reuse"] == 0)
    with cluster.two_nodes_that_homes_need() as doomed:
        send(signal.SIGSTOP, doomed)
    send(signal.SIGKILL, doomed)
    for node in doomed:
        cluster.restart(node["id"])
    # The homes that lost one copy and their standby wait for an operator.
    cluster.await_status(lambda s: s["homes_lost"] and 0 < s["homes_unproven"] == s["homes_without_mirror"])
    cluster.run("accept", "--last-copy")
    status = cluster.await_mirrors()
    assert status["homes_lost"] > 0

    shell = cluster.shell()
    walks = {name: shell.walk(name) for name in names}
    whole = [(price, 0, 0, price) for price in prices]
    lost = {name for name in names if walks[name] != (whole, "end 5")}
    assert 0 < len(lost) < len(names)
    for entries, last_line in map(walks.get, lost):
        assert last_line.startswith("error lost") and entries == whole[: len(entries)]
    assert set(status["lists_affected"]) <= lost
    assert set(status["lists_affected"]) == lost or status["list_names_lost"]

    survivor = min(set(names) - lost)
    cluster.perform([f"insert {survivor} 9 0 0 9", f"cancel {survivor} 9 0 0"])


def test_when_both_copies_are_gone_the_answer_is_lost_and_the_other_lists_carry_on(up, apart):
    cluster = up(apart=apart, nodes=4, memory_mib=16)
    lose_both_copies_and_carry_on(cluster, lets_the_sweep_finish=True)
    cluster.await_status(lambda status: status["slots"]["awaiting_reuse"] == 0)


@timed_known_issue
@pytest.mark.long
def test_when_both_copies_are_gone_before_the_sweep_has_finished_no_slot_is_leaked(up, apart):
    """The loss may catch a slot without its linked bit, which the sweep then cannot judge."""
    cluster = up(apart=apart, nodes=4, memory_mib=16)
    lose_both_copies_and_carry_on(cluster, lets_the_sweep_finish=False)
    if not within_ten_seconds(lambda: cluster.status()["slots"]["awaiting_reuse"] == 0):
        raise StillThere("a slot still awaits reuse")


@pytest.mark.parametrize("fate", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_traffic_gets_round_a_node_that_was_relaying_it(up, apart, fate):
    cluster = up(apart=apart, nodes=5, transport="tcp", relay_columns=2)
    with Traffic(cluster) as traffic:
        send(fate, cluster.status()["nodes"][:1])
        traffic.await_progress()
