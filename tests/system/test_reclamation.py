"""Memory comes back, whoever pauses or dies."""

import random
import signal
import subprocess
import time

from harness import cancels, inserts, send, walk_lines


def churn(cluster, name, count):
    """Inserts and cancels `count` entries, a hundred at a time. None may be refused."""
    batches = (range(start, start + 100) for start in range(0, count, 100))
    cluster.perform(line for batch in batches for line in inserts(name, batch) + cancels(name, batch))


def test_full_changes_nothing_and_cancels_make_room(up):
    cluster = up()
    total = cluster.status()["slots"]["total"]
    shell = cluster.shell()
    assert shell.ask("create a") == "ok"
    held = 0
    while (answer := shell.ask(*inserts("a", [held]))) == "ok":
        held += 1
    assert answer.startswith("error full")
    assert 0.9 * total < held <= total
    assert cluster.script(["walk a"]) == walk_lines(range(held))
    assert cluster.script(inserts("a", [0])) == ["exists"]

    cluster.perform(cancels("a", range(1000)) + inserts("a", range(held, held + 500)))
    assert cluster.script(["walk a"]) == walk_lines(range(1000, held + 500))


def test_a_reader_stopped_mid_walk_holds_no_memory_back_and_finishes_rightly(up):
    cluster = up()
    capacity = cluster.status()["slots"]["total"]
    prices = range(10**15, 10**15 + 10_000)  # More text than a pipe holds, so the walk cannot end.
    staying, going = prices[::2], prices[1::2]
    cluster.perform(["create a", *inserts("a", prices)])
    reader = cluster.shell(deadline_ms=2000)
    assert reader.ask("walk a") == walk_lines(prices)[0]
    reader.process.send_signal(signal.SIGSTOP)

    cluster.perform(cancels("a", going))
    churn(cluster, "a", 10 * capacity)
    reader.process.send_signal(signal.SIGCONT)
    entries, last_line = reader.hear_walk()
    seen = [price for price, *_ in entries]
    assert last_line == f"end {1 + len(entries)}"
    assert entries == [(price, 0, 0, price) for price in sorted(set(seen))]
    assert set(staying[1:]) <= set(seen) <= set(prices)
    assert going[-1] not in seen, "the walk was over before it was stopped"


def test_with_all_janitors_stopped_clients_do_the_upkeep(up):
    cluster = up()
    status = cluster.status()
    cluster.perform(["create a"])
    send(signal.SIGSTOP, status["janitors"])
    churn(cluster, "a", 3 * status["slots"]["total"])
    send(signal.SIGCONT, status["janitors"])
    cluster.await_tidy(live=0)


def test_a_janitor_that_was_killed_can_be_restarted(up):
    cluster = up()
    send(signal.SIGKILL, cluster.status()["janitors"])
    cluster.perform(["create a", *inserts("a", range(100)), *cancels("a", range(100))])
    cluster.run("restart", "--janitor", 1)
    assert [janitor["state"] for janitor in cluster.status()["janitors"]] == ["down", "up"]
    cluster.await_tidy(live=0)


def test_a_hundred_clients_killed_mid_operation_leak_nothing(up, transport, tmp_path):
    cluster = up(transport=transport)
    cluster.perform(["create a"])
    cluster.await_tidy(live=0)
    free = cluster.status()["slots"]["free"]
    prices = range(50)
    replaces = [f"replace a {price} 0 0 {price} {price}" for price in prices]
    script = tmp_path / "script"
    script.write_text("\n".join((inserts("a", prices) + replaces + cancels("a", prices)) * 2000))

    for _ in range(25):
        victims = [cluster.start("shell", stdin=script.open(), stdout=subprocess.PIPE) for _ in range(4)]
        for victim in victims:
            victim.stdout.readline()
        for victim in victims:
            time.sleep(random.uniform(0, 0.003))
            victim.kill()
            assert victim.wait() == -signal.SIGKILL

    assert set(cluster.script(cancels("a", prices))) <= {"ok", "absent"}
    assert cluster.script(["walk a"]) == ["end 0"]
    cluster.await_tidy(live=0)
    assert cluster.status()["slots"]["free"] == free
