"""No dump brings back a list that was dropped, or a part of one."""

import signal

import pytest

from deployment import pids
from harness import eventually, send
from test_disasters import NAMES, fill, lose_two_machines, names_after
from test_dump import forged
from test_known_issues import StillThere
from test_known_issues_of_commands import timed_known_issue

ENTRIES = 15_000


def begin_a_drop(cluster):
    """Nobody finishes it."""
    send(signal.SIGKILL, cluster.status()["janitors"])
    dropper = cluster.shell()
    dropper.tell("drop a")
    eventually(lambda: cluster.status()["slots"]["live"] < ENTRIES)
    send(signal.SIGKILL, pids([dropper.process]))


def test_a_save_leaves_out_a_list_that_is_half_dropped(up, tmp_path):
    cluster, file = up(memory_mib=16, latency_us=10_000), tmp_path / "orders"
    file.write_bytes(forged((b"a", ENTRIES, range(ENTRIES)), (b"b", 1, [1])))
    cluster.run("restore", file)
    begin_a_drop(cluster)
    cluster.run("down", "--save", file)
    assert file.read_bytes() == forged((b"b", 1, [1]))


def test_a_rescue_takes_no_list_that_is_known_to_be_dropped(up, tmp_path):
    last, dropped = tmp_path / "last", NAMES[::2]
    while True:  # Until some names are lost and some are not, which depends on where the homes were put.
        cluster = up(nodes=4, memory_mib=16)
        fill(cluster, range(2))
        cluster.run("dump", last)
        cluster.perform(f"drop {name}" for name in dropped)
        if lose_two_machines(cluster)["list_names_lost"]:
            answers = cluster.script(f"count {name}" for name in dropped)
            if gone := {name for name, answer in zip(dropped, answers) if "no_such_list" in answer}:
                break
        cluster.run("down")
    said = cluster.run("dump", tmp_path / "rescued", "--partial", "--fill-from", last, exits=1)
    assert not gone & names_after("Lists that are saved as they were", said)
    new = up(restore=tmp_path / "rescued")
    assert set(NAMES[1::2]) <= {line.split()[1] for line in new.script(["names"])[:-1]} <= set(NAMES) - gone


def rescue_beside_lost_neighbours(up, tmp_path):
    """Gives the cluster, the lists that were dropped, and what the rescue said."""
    last, dropped = tmp_path / "last", NAMES[::2]
    while True:  # Until such a neighbour is lost, which depends on where the homes were put.
        cluster = up(nodes=4, memory_mib=16)
        fill(cluster, range(2))
        cluster.run("dump", last)
        cluster.perform(f"drop {name}" for name in dropped)
        if lose_two_machines(cluster)["list_names_lost"]:
            if any(answer.startswith("error lost") for answer in cluster.script(f"count {name}" for name in dropped)):
                break
        cluster.run("down")
    return cluster, set(dropped), cluster.run("dump", tmp_path / "rescued", "--partial", "--fill-from", last, exits=1)


@pytest.mark.long
def test_a_rescue_names_the_lists_that_it_takes_on_trust(up, tmp_path):
    cluster, dropped, said = rescue_beside_lost_neighbours(up, tmp_path)
    taken, on_trust = names_after("Lists that are saved as they were", said), names_after("Of those, these are", said)
    assert dropped & taken <= on_trust == taken - names_after("Lists that need a lost home", said)
    assert all(answer.startswith("error lost") for answer in cluster.script(f"count {name}" for name in on_trust))


@pytest.mark.long
@timed_known_issue
def test_a_rescue_takes_no_dropped_list_whose_neighbour_is_lost(up, tmp_path):
    _, dropped, said = rescue_beside_lost_neighbours(up, tmp_path)
    if revived := dropped & names_after("Lists that are saved as they were", said):
        raise StillThere(f"{len(revived)} dropped lists are back")
