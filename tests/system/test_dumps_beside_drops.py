"""No dump brings back a list that was dropped, or a part of one."""

import signal

import pytest

from deployment import pids
from harness import eventually, send
from test_disasters import NAMES, fill, lose_two_machines, names_after
from test_dump import forged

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


def lose_beside_drops(up, last, dropped, is_wanted):
    def prepare(cluster):
        fill(cluster, range(2))
        cluster.run("dump", last)

    def loses_names(loss):
        return loss.lost_names - set(dropped) and is_wanted(loss)

    return lose_two_machines(
        up, prepare, loses_names, lambda cluster: cluster.perform(f"drop {name}" for name in dropped)
    )


def test_a_rescue_takes_no_list_that_is_known_to_be_dropped(up, tmp_path):
    last, dropped = tmp_path / "last", NAMES[::2]

    def surely_gone(loss):
        return {
            name for name, after in loss.neighbours() if name in dropped and after in loss.linked_names - set(dropped)
        }

    cluster, loss = lose_beside_drops(up, last, dropped, surely_gone)
    answers = cluster.script(f"count {name}" for name in dropped)
    gone = {name for name, answer in zip(dropped, answers) if "no_such_list" in answer}
    assert surely_gone(loss) <= gone
    said = cluster.run("dump", tmp_path / "rescued", "--partial", "--fill-from", last, exits=1)
    assert not gone & names_after("Lists that are saved as they were", said)
    new = up(restore=tmp_path / "rescued")
    assert lists_of(new) <= set(NAMES[1::2])
    if (tmp_path / "rescued.doubtful").exists():
        new.run("restore", tmp_path / "rescued.doubtful")
    assert set(NAMES[1::2]) <= lists_of(new) <= set(NAMES) - gone


def rescue_beside_lost_neighbours(up, tmp_path):
    """Gives the cluster, the lists that were dropped, and what the rescue said."""
    last, dropped = tmp_path / "last", NAMES[::2]

    def in_doubt(loss):
        return {
            name for before, name in loss.neighbours() if name in dropped and before in loss.lost_names - set(dropped)
        }

    cluster, loss = lose_beside_drops(up, last, dropped, in_doubt)
    assert all(answer.startswith("error lost") for answer in cluster.script(f"count {name}" for name in in_doubt(loss)))
    return cluster, set(dropped), cluster.run("dump", tmp_path / "rescued", "--partial", "--fill-from", last, exits=1)


def lists_of(cluster):
    return {line.split()[1] for line in cluster.script(["names"])[:-1]}


@pytest.mark.long
def test_a_rescue_keeps_the_lists_that_may_have_been_dropped_apart(up, tmp_path):
    cluster, dropped, said = rescue_beside_lost_neighbours(up, tmp_path)
    doubtful = names_after("Lists that may have been dropped", said)
    assert doubtful & dropped
    assert all(answer.startswith("error lost") for answer in cluster.script(f"count {name}" for name in doubtful))
    new = up(restore=tmp_path / "rescued")
    assert lists_of(new) == set(NAMES) - dropped - doubtful
    new.run("restore", tmp_path / "rescued.doubtful")
    assert lists_of(new) == (set(NAMES) - dropped) | doubtful

    # The second file may now be the only record of those lists.
    before = (tmp_path / "rescued.doubtful").read_bytes()
    again = cluster.run("dump", tmp_path / "rescued", "--partial", "--fill-from", tmp_path / "rescued", exits=1)
    assert "from an earlier rescue" in again and (tmp_path / "rescued.doubtful").read_bytes() == before
