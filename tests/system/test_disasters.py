"""What an operator is told when two machines are gone or seem to be, and where following it leads."""

import itertools
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import cancels, eventually, inserts, long, send, walk_lines
from whereabouts import PLACEMENTS_DRAWN, Whereabouts

GROUP = 54321  # The firewall knows the operator's host by this group.
ON_OPERATORS_HOST = ["setpriv", f"--regid={GROUP}", "--clear-groups"]
NAMES = [f"list{n}" for n in range(200)]
WALKS = [f"walk {name}" for name in NAMES]


def fill(cluster, prices):
    cluster.perform(line for name in NAMES for line in [f"create {name}", *inserts(name, prices)])


def names_after(title, output):
    """The lists that the line which begins with `title` names."""
    lines = [line for line in output.splitlines() if line.startswith(title)]
    return {name for line in lines for name in line.rpartition(": ")[2].split()}


def cut_operator_off(nft, nodes):
    nft("add table inet t; add chain inet t out { type filter hook output priority 0; }")
    for node in nodes:
        nft(f"add rule inet t out meta skgid {GROUP} tcp dport {node['endpoint'].rpartition(':')[2]} drop")


def operate(cluster, *arguments, exits):
    process = cluster.start(*arguments, through=ON_OPERATORS_HOST, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    output = process.communicate()[0]
    assert process.returncode == exits, output
    return output


def test_retire_refuses_nodes_that_only_the_operator_cannot_reach(nft, up):
    cluster = up(nodes=4, memory_mib=16, transport="tcp")
    fill(cluster, range(3))
    with cluster.two_nodes_that_homes_need() as hidden:
        cut_operator_off(nft, hidden)
        assert "out of reach" in operate(cluster, "status", "--health", exits=1)
    for node in hidden:
        assert "answers a roll call" in operate(cluster, "retire", "--node", node["id"], exits=2)
    assert not any(node["retired"] for node in cluster.status()["nodes"])
    assert cluster.script(WALKS) == walk_lines(range(3)) * len(NAMES)


@pytest.mark.long
def test_retire_refuses_a_node_that_misses_the_roll_call_and_still_serves(nft, up):
    cluster = up(nodes=4, memory_mib=16, transport="tcp", directory="etcd")
    send(signal.SIGKILL, cluster.status()["nodes"][:1])
    in_its_group = ["setpriv", f"--regid={GROUP + 1}", "--clear-groups"]
    cluster.start("node", "--id", 0, "--machine", "m0", "--memory-mib", 16, through=in_its_group)
    cluster.await_status(lambda s: s["nodes"][0]["homes"] > 8 and not s["homes_without_standby"])
    cut_operator_off(nft, cluster.status()["nodes"][:1])
    for member in Path(cluster.address, "directory").read_text().split("/")[2].split(","):
        nft(f"add rule inet t out meta skgid {GROUP + 1} tcp dport {member.rpartition(':')[2]} drop")
    assert "its witnesses hear it" in operate(cluster, "retire", "--node", 0, exits=2)


@pytest.mark.long
def test_status_does_not_pass_over_homes_that_it_cannot_read(nft, up):
    """Long packets vanish, as on a path with a wrong MTU. So the nodes answer, but give none of their slots."""
    cluster = up(nodes=3, memory_mib=4, transport="tcp")
    status = cluster.await_mirrors()
    send(signal.SIGSTOP, status["janitors"])
    nft("add table inet t; add chain inet t in { type filter hook input priority 0; }")
    nft("add rule inet t in meta length > 2000 drop")
    status = cluster.status()
    assert status["slots"]["total"] == 0
    assert status["homes_out_of_reach"] == status["homes"]


def test_while_two_machines_are_paused_nothing_is_given_up(up, tmp_path):
    cluster = up(nodes=4, memory_mib=16)
    fill(cluster, range(3))
    cluster.run("dump", "--partial", tmp_path / "dump")
    with cluster.two_nodes_that_homes_need() as paused:
        cluster.run("status", "--health", exits=3)  # For the stopped janitors, and nothing else.
        assert {problem["code"] for problem in cluster.status()["problems"]} == {"no_janitor", "janitor_down"}
        send(signal.SIGSTOP, paused)
    status = cluster.status()
    assert 0 < status["homes_out_of_reach"] <= status["homes_without_mirror"]
    assert "do not restart" in cluster.run("status", "--health", exits=1)
    assert "only paused" in cluster.run("retire", "--node", paused[0]["id"], exits=2)
    said = cluster.run("dump", "--partial", tmp_path / "dump", exits=1)
    assert names_after("Lists that are out of reach", said) and "keep this cluster" in said

    send(signal.SIGCONT, paused)
    assert cluster.script(WALKS) == walk_lines(range(3)) * len(NAMES)
    assert cluster.await_mirrors()["homes_out_of_reach"] == 0


def lose_two_machines(up, prepare, is_wanted, then=lambda cluster: None, **options):
    """Gives a cluster whose status shows all that is lost, and the `Loss` of what `prepare` had made.

    `then` may change the lists just before. Only if no pair of nodes is wanted are the homes placed anew.
    """
    for _ in range(PLACEMENTS_DRAWN):
        cluster = up(nodes=4, memory_mib=16, **options)
        prepare(cluster)
        before = Whereabouts(cluster)
        then(cluster)
        status = cluster.await_mirrors()
        send(signal.SIGSTOP, status["janitors"])  # So that nothing moves.
        before.copies = Whereabouts(cluster).copies
        if not cluster.status()["homes_without_mirror"] and (loss := before.choose(2, is_wanted)):
            kill_together(cluster, [status["nodes"][node] for node in loss.nodes], status["janitors"])
            assert cluster.await_mirrors()["list_names_lost"]
            return cluster, loss
        send(signal.SIGCONT, status["janitors"])
        cluster.end_children()
        cluster.run("down")
    raise AssertionError("no placement has the scene")


def kill_together(cluster, doomed, janitors):
    send(signal.SIGSTOP, doomed)  # Together, or a janitor could save everything in between.
    send(signal.SIGKILL, doomed)
    send(signal.SIGCONT, janitors)
    with ThreadPoolExecutor() as threads:
        list(threads.map(lambda node: cluster.run("retire", "--node", node["id"]), doomed))
    cluster.await_status(lambda status: not status["homes_out_of_reach"])
    cluster.run("accept", "--last-copy")
    for node in doomed:
        cluster.restart(node["id"])


@pytest.mark.parametrize("apart", [False, long(True)], ids=["together", "apart"])
def test_the_documented_way_leads_from_a_lost_home_to_a_healthy_cluster(up, apart, tmp_path):
    last, rescued = tmp_path / "last.dump", tmp_path / "rescued.dump"
    then, now = range(5), range(2, 7)

    def prepare(cluster):
        fill(cluster, then)
        cluster.run("dump", last)
        cluster.perform(line for name in NAMES for line in cancels(name, [0, 1]) + inserts(name, [5, 6]))

    def has_every_kind(loss):
        return loss.usable and loss.lost_names & loss.whole_lists and loss.linked_names - loss.whole_lists

    old, loss = lose_two_machines(up, prepare, has_every_kind, apart=apart)
    assert "farlist dump" in old.run("status", "--health", exits=1)
    assert "--partial" in old.run("dump", rescued, exits=2)
    shell = old.shell()
    walkable = {name for name in NAMES if shell.walk(name)[1] == f"end {len(now)}"}
    assert loss.usable <= walkable <= loss.whole_lists

    said = old.run("dump", rescued, "--partial", "--fill-from", last, exits=1)
    from_earlier = names_after("Lists that are saved as they were", said)
    assert set() < names_after("Lists that need a lost home", said) <= from_earlier
    from_earlier |= (doubtful := names_after("Lists that may have been dropped", said))
    assert set(NAMES) - from_earlier > walkable, "whole lists are saved even if their names are lost"
    new = up(memory_mib=16)
    new.run("restore", rescued)
    if doubtful:
        new.run("restore", f"{rescued}.doubtful")
    expected = (walk_lines(then if name in from_earlier else now) for name in NAMES)
    assert new.script(WALKS) == list(itertools.chain(*expected))
    new.await_mirrors()
    new.run("check")

    # A partial dump does not destroy the only record of what it leaves out.
    before = last.read_bytes()
    assert "last.dump.earlier" in old.run("dump", last, "--partial", exits=1)
    assert (tmp_path / "last.dump.earlier").read_bytes() == before
    assert f"to {len(NAMES) - len(from_earlier)} lists" in up(memory_mib=16).run("restore", last)

    # A merge into the old cluster does what it can.
    said = old.run("restore", "--merge", tmp_path / "last.dump.earlier", exits=1)
    merged = set(NAMES) - names_after("Not restored", said)
    assert merged and all(shell.walk(name)[1] == "end 7" for name in merged & walkable)


def lose_names(up):
    """A cluster over TCP that has lost part of its catalogue, and whose janitors are stopped."""
    cluster, _ = lose_two_machines(up, lambda new: fill(new, range(3)), lambda loss: loss.lost_names, transport="tcp")
    send(signal.SIGSTOP, cluster.status()["janitors"])
    return cluster


@pytest.mark.long
def test_a_partial_dump_says_so_if_it_could_not_look_everywhere_for_lists(nft, up, tmp_path):
    """All packets vanish from the first long one on. So the catalogue is found broken, but no home gives its slots."""
    cluster = lose_names(up)
    eventually(lambda: "keep this cluster" not in cluster.run("dump", tmp_path / "dump", "--partial", exits=1))
    send(signal.SIGSTOP, cluster.status()["janitors"])  # They have long packets too.
    time.sleep(1)
    nft("add table inet t; add chain inet t in { type filter hook input priority 0; }")
    nft("add set inet t cut { type inet_proto; flags dynamic; size 8; }")
    nft("add rule inet t in meta length > 4000 add @cut { meta l4proto }; add rule inet t in meta l4proto @cut drop")
    said = cluster.run("dump", tmp_path / "dump", "--partial", exits=1)
    assert "keep this cluster" in said and "of 0 lists" in said  # So no list that is out of reach is the reason.


@pytest.mark.long
def test_status_says_so_if_it_could_not_look_everywhere_for_broken_lists(nft, up):
    """It reads one copy of each home to count, and then both to name the lists. The latter is cut short."""
    cluster = lose_names(up)
    nft("add table inet t; add chain inet t in { type filter hook input priority 0; }")
    nft("add rule inet t in meta length > 4000 counter")
    whole = cluster.status()
    long_bytes = int(re.search(r"bytes (\d+)", nft("list chain inet t in"))[1])
    nft(f"add rule inet t in meta length > 4000 quota over {long_bytes // 2} bytes drop")
    status = cluster.status()
    assert status["slots"]["total"] == whole["slots"]["total"]
    assert status["homes_out_of_reach"] > 0


def test_check_does_not_pass_homes_that_go_from_out_of_reach_to_lost(up):
    cluster = up()
    status = cluster.status()
    send(signal.SIGSTOP, status["janitors"])  # It is they who declare homes lost.
    send(signal.SIGKILL, status["nodes"])
    check = cluster.start("check", "--patience-s", 4, stdout=subprocess.PIPE)
    time.sleep(1.2)  # So that it has seen the homes out of reach.
    send(signal.SIGCONT, status["janitors"])
    assert "Not sound" in check.communicate()[0]
    assert check.returncode == 1


def test_two_machines_are_filled_once_the_third_is_given_up_for_good(up):
    cluster = up(nodes=3, memory_mib=16, transport="tcp")
    send(signal.SIGKILL, cluster.status()["nodes"][2:])
    cluster.run("retire", "--node", 2)
    for node, machine in (3, "m0"), (4, "m1"):
        cluster.start("node", "--id", node, "--machine", machine, "--memory-mib", 16)
    cluster.await_status(lambda s: len(s["nodes"]) == 5 and all(node["homes"] for node in s["nodes"][3:]))
    regions_of_the_third = 32
    cluster.await_mirrors()
    cluster.run("grow")
    assert cluster.status()["homes"] <= regions_of_the_third
    cluster.run("retire", "--node", 2, "--for-good")
    cluster.run("grow")
    cluster.await_status(lambda status: status["homes"] > regions_of_the_third)


def test_a_drain_that_waits_for_accept_says_so(up):
    cluster = up(nodes=5, memory_mib=32)
    with cluster.two_nodes_that_homes_need() as doomed:
        send(signal.SIGSTOP, doomed)
        send(signal.SIGKILL, doomed)
    others = [node["id"] for node in cluster.status()["nodes"] if node["id"] not in {one["id"] for one in doomed}]

    def complaint(node):
        drain = cluster.start("drain", "--node", node, "--wait-s", 0, stderr=subprocess.PIPE)
        said = drain.communicate()[1]
        cluster.run("drain", "--node", node, "--undo")
        return said

    eventually(lambda: any("farlist accept" in complaint(node) for node in others))
