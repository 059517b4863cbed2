"""The shell with scripts as people write them, and with many commands open."""

import itertools
import random
import resource
import signal
import subprocess
import time

import pytest

from harness import DEADLINE_MS, Shell, cancels, eventually, inserts, send, walk_lines


def overlapped(cluster, lines, in_flight=64):
    text = "".join(line + "\n" for line in lines).encode()
    return cluster.run("shell", "--deadline-ms", DEADLINE_MS, "--in-flight", in_flight, stdin=text).splitlines()


def test_blank_lines_comments_and_letter_case_change_nothing(up):
    script = ["\ufeffCREATE A", "", " \t\r", "# An order.", "Insert A 1 2 3 4  # Of four.\r", "#" + "x" * 9000]
    assert up().script([*script, "walk A", " QUIT ", "create b"]) == ["ok", "ok", "entry 1 2 3 4", "end 1"]


def test_a_hash_within_a_word_begins_no_comment(up):
    answers = up().script(["create a", "insert a 1 2 3 4#0", "locate a 0#", "quit now", "walk a"])
    assert [answer[:13] for answer in answers] == ["ok", *["error invalid"] * 3, "end 0"]


def test_help_names_the_commands(up):
    *forms, last = up().script(["help"])
    assert "  walk LIST [LIMIT]" in forms and "  quit" in forms and last == "ok"


@pytest.mark.sanitized
def test_commands_that_overlap_get_the_answers_that_they_would_in_turn(up, transport):
    """The calls are for only a few keys, and walks, creates and errors come anywhere."""
    choose = random.Random(1).choice
    lines = []
    for _ in range(6000):
        name, key = choose("aaabbc"), f"{choose(range(4))} 0 0"
        by_key = [f"insert {name} {key} 1", f"replace {name} {key} 1 2", f"find {name} {key}", f"cancel {name} {key}"]
        lines.append(choose(by_key * 20 + [f"create {name}", f"walk {name}", f"walk {name} 3", "nonsense", "help"]))
    assert overlapped(up(transport=transport), lines) == up().script(lines)


@pytest.mark.parametrize("in_flight", [64, 1024])
def test_the_last_slots_go_to_the_earliest_inserts(up, transport, in_flight):
    cluster = up(nodes=2, transport=transport)
    cluster.perform(["create a"])
    count = cluster.status()["slots"]["free"] + 100
    prices = random.Random(1).sample(range(count), count)
    for batch in prices, prices[:300], prices[:20]:
        if batch is not prices:  # A new shell meets memory that is nearly full.
            cluster.perform(cancels("a", batch[: len(batch) // 2]))
            batch = [*batch[: len(batch) // 2], *range(count, count + len(batch))]
        answers = [answer.removeprefix("error ")[:4] for answer in overlapped(cluster, inserts("a", batch), in_flight)]
        assert [answer for answer, _ in itertools.groupby(answers)] == ["ok", "full"]


def test_the_last_slots_go_to_the_earliest_inserts_after_an_outage(up):
    cluster = up(nodes=2, transport="tcp")
    cluster.perform(["create a"])
    status = cluster.status()
    count = status["slots"]["free"] - 300
    assert set(overlapped(cluster, inserts("a", range(0, 2 * count, 2)))) == {"ok"}
    shell = cluster.shell(deadline_ms=3000, in_flight=1024)
    assert shell.ask("count a") == f"ok {count}"
    send(signal.SIGSTOP, status["nodes"])
    assert shell.ask("insert a 1 0 0 1").startswith("error unavailable")
    send(signal.SIGCONT, status["nodes"])
    cluster.await_mirrors()
    eventually(lambda: shell.ask("count a") == f"ok {count}")
    time.sleep(0.1)
    prices = random.Random(1).sample(range(1, 2 * count, 2), 400)
    shell.tell("\n".join(inserts("a", prices)))
    answers = [shell.hear().removeprefix("error ")[:4] for _ in prices]
    assert [answer for answer, _ in itertools.groupby(answers)] == ["ok", "full"]


def test_the_last_slots_go_to_the_earliest_inserts_as_an_outage_ends(up):
    cluster = up(nodes=2, transport="tcp")
    cluster.perform(["create a"])
    status = cluster.status()
    count = status["slots"]["free"] - 300
    assert set(overlapped(cluster, inserts("a", range(0, 2 * count, 2)))) == {"ok"}
    shell = cluster.shell(deadline_ms=3000, in_flight=1024)
    assert shell.ask("count a") == f"ok {count}"
    first, *others = inserts("a", random.Random(1).sample(range(1, 2 * count, 2), 901))
    send(signal.SIGSTOP, status["nodes"])
    shell.tell(first)
    time.sleep(2.5)
    shell.tell("\n".join(others[:500]))
    assert shell.hear().startswith("error unavailable")
    time.sleep(0.1)
    send(signal.SIGCONT, status["nodes"])
    answers = [shell.hear() for _ in others[:500]]
    shell.tell("\n".join(others[500:]))  # On a crowded host those may all have run out of time.
    answers += [shell.hear() for _ in others[500:]]
    definite = [answer.removeprefix("error ")[:4] for answer in answers if not answer.startswith("error un")]
    assert [answer for answer, _ in itertools.groupby(definite)] == ["ok", "full"]


@pytest.mark.long
def test_overlapping_updates_of_one_key_do_not_use_up_each_others_deadlines(up):
    """Together they take several deadlines."""
    shell, lines = up(latency_us=4000).shell(deadline_ms=5000, in_flight=1024), ["insert a 2 1 1 5", "cancel a 2 1 1"]
    shell.tell("\n".join(["create a", *lines * 500]))
    assert [shell.hear() for _ in range(1001)] == ["ok"] * 1001


def test_updates_of_one_key_fail_together_in_an_outage(up):
    cluster, count, deadline_ms = up(), 400, 500
    cluster.perform(["create a"])
    shell = cluster.shell(deadline_ms=deadline_ms, in_flight=1024)
    eventually(lambda: shell.ask("count a") == "ok 0")
    send(signal.SIGSTOP, cluster.status()["nodes"])
    began = time.monotonic()
    shell.tell("\n".join(["cancel a 2 1 1"] * count))
    assert {shell.hear().split()[1] for _ in range(count)} == {"unavailable"}
    assert time.monotonic() - began < count * deadline_ms / 1000 / 8


@pytest.mark.long
def test_commands_for_a_healthy_key_do_not_fail_with_those_for_another(up):
    cluster, names = up(nodes=5), [f"list{n}" for n in range(200)]
    cluster.perform(f"create {name}" for name in names)
    with cluster.two_nodes_that_homes_need() as paused:
        send(signal.SIGSTOP, paused)
    shell = cluster.shell(deadline_ms=3000, in_flight=256)

    def find_in(names):
        shell.tell("\n".join(f"find {name} 1 1 1" for name in names))
        return [shell.hear().removeprefix("error ").split()[0] for _ in names]

    find_in(names)  # This lets the failovers end.
    by_answer = dict(zip(find_in(names), names))
    bad, good = by_answer["unavailable"], by_answer["absent"]
    assert find_in([bad] * 2 + [good] * 40) == ["unavailable"] * 2 + ["absent"] * 40


def test_inserts_that_no_home_takes_fail_together(up):
    cluster, count, deadline_ms = up(nodes=2), 60, 500
    cluster.perform(["create a"])
    send(signal.SIGKILL, cluster.status()["nodes"][:1])
    shell = cluster.shell(deadline_ms=deadline_ms, in_flight=256)
    eventually(lambda: shell.ask("count a") == "ok 0")
    began = time.monotonic()
    shell.tell("\n".join(inserts("a", range(count))))
    assert {shell.hear().split()[1] for _ in range(count)} == {"unavailable"}
    assert time.monotonic() - began < count * deadline_ms / 1000 / 2


@pytest.mark.long
def test_cancels_overlap_in_full_memory(up, tmp_path):
    quick, count, round_trip_s = up(), 2000, 0.004
    quick.perform(["create a"])
    entries = quick.status()["slots"]["free"] - 1500
    assert set(overlapped(quick, inserts("a", range(entries)))) == {"ok"}
    quick.run("down", "--save", tmp_path / "orders")
    slow = up(latency_us=round_trip_s * 1e6, restore=tmp_path / "orders")
    prices = itertools.count(entries)
    eventually(lambda: overlapped(slow, inserts("a", itertools.islice(prices, 200)))[-1].startswith("error full"))
    began = time.monotonic()
    assert overlapped(slow, cancels("a", random.Random(1).sample(range(entries), count)), 256) == ["ok"] * count
    assert time.monotonic() - began < count * round_trip_s


def test_long_walks_that_overlap_are_printed_whole_and_in_order(up):
    cluster, sizes = up(memory_mib=16), {"a": 20_000, "b": 0, "c": 9000}
    for name, size in sizes.items():
        assert set(overlapped(cluster, [f"create {name}", *inserts(name, range(size))])) == {"ok"}
    walks = overlapped(cluster, ["walk a", "walk b", "walk c", "walk a", "quit"], in_flight=1024)
    assert walks == [line for name in "abca" for line in walk_lines(range(sizes[name]))]


def test_an_answer_does_not_wait_for_more_commands(up):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    shell = Shell(up().start("shell", "--deadline-ms", DEADLINE_MS, "--in-flight", 64, **pipes))
    assert [shell.ask(line) for line in ("create a", "\ninsert a 1 2 3 4", "find a 1 2 3")] == ["ok", "ok", "ok 4"]


@pytest.mark.parametrize("number", [0, 1025])
def test_in_flight_has_limits(up, number):
    assert "--in-flight" in up().run("shell", "--in-flight", number, exits=2)


def test_a_command_costs_no_more_because_more_are_in_flight(up):
    cluster, seconds = up(), {}
    cluster.perform(["create a"])
    for in_flight in 16, 1024:
        before = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
        overlapped(cluster, (f"find a {price} 1 1" for price in range(100_000)), in_flight)
        seconds[in_flight] = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - before
    assert seconds[1024] < 3 * seconds[16]
