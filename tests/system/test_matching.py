"""Matchers take from one book through the shell, and no share is lost or taken twice."""

import itertools
import random
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import eventually, send

UNDECIDED = "error unavailable"


def test_each_answer_of_take_and_of_a_conditional_cancel(up):
    conversation = [
        ("create a", "ok"),
        ("take a 995 30", "absent"),
        ("insert a 995 1 7 100 42", "ok"),
        ("insert a 996 1 8 50", "ok"),
        ("insert a 997 1 9 0", "ok"),
        ("take a 994 30", "absent"),
        ("take a 995 30 42", "self 995 1 7"),
        ("take a 995 30 43", "ok 995 1 7 30 70 42"),
        ("cancel a 995 1 7 100", "differs 70"),
        ("take a 999 18446744073709551615", "ok 995 1 7 70 0 42"),
        ("cancel a 995 1 7 70", "absent"),
        ("take a 999 1 0", "self 996 1 8"),
        ("take a 999 1", "ok 996 1 8 1 49"),
        ("cancel a 996 1 8 49", "ok"),
        ("take a 999 5", "ok 997 1 9 0 0"),
        ("walk a", "end 0"),
    ]
    cluster = up()
    assert cluster.script(line for line, _ in conversation) == [answer for _, answer in conversation]
    wrong = [
        "take a 1 0",
        "take a 1",
        "take a 1 -1",
        "take a 1 1 4294967296",
        "cancel a 1 2 3 x",
        "resolve",
        "resolve 1",
    ]
    assert all(answer.startswith("error invalid ") for answer in cluster.script(wrong))
    assert cluster.script(["take b 1 1"])[0].startswith("error no_such_list")
    cluster.await_tidy(live=0)


def test_two_buyers_of_one_order_trade_no_more_than_it_has(up):
    cluster = up()
    slow, quick = cluster.shell(), cluster.shell()
    cluster.perform(["create asks", "insert asks 995 1 7 100"])
    assert slow.ask("find asks 995 1 7") == "ok 100"
    assert quick.ask("replace asks 995 1 7 100 70") == "ok"
    assert slow.ask("cancel asks 995 1 7 100") == "differs 70"
    assert slow.ask("cancel asks 995 1 7 70") == "ok"


def resolved(shell):
    return eventually(lambda: shell.ask("resolve"), lambda answer: not answer.startswith(UNDECIDED))


@pytest.mark.parametrize(
    "update, done, left",
    [
        ("replace asks 995 {} 7 100 70", "ok", "ok 70"),
        ("take asks 995 30", "ok 995 {} 7 30 70", "ok 70"),
        ("cancel asks 995 {} 7", "ok", "absent"),
    ],
    ids=["replace", "take", "cancel"],
)
def test_an_update_that_ends_unknown_while_all_nodes_are_paused_is_resolved(up, update, done, left):
    cluster = up(transport="tcp", latency_us=5000)
    nodes, maker, taker = cluster.status()["nodes"], cluster.shell(), cluster.shell(deadline_ms=400)
    assert maker.ask("create asks") == "ok"
    for number in range(200):
        key = f"asks 995 {number} 7"
        assert maker.ask(f"insert {key} 100") == "ok"
        eventually(lambda: taker.ask(f"find {key}") == "ok 100")
        taker.tell(update.format(number))
        time.sleep(random.uniform(0.005, 0.03))
        send(signal.SIGSTOP, nodes)
        answer = taker.hear()
        send(signal.SIGCONT, nodes)
        if answer.startswith("error unknown"):
            outcome = resolved(taker), maker.ask(f"find {key}")
            assert outcome in [(done.format(number), left), ("not_done", "ok 100")]
            assert taker.ask("resolve").startswith("error invalid")
            if outcome[0] != "not_done":
                return
        assert maker.ask(f"cancel {key}") in ("ok", "absent")
    pytest.fail("no update that ended unknown took effect")


class Floor:
    """Eight matchers, each of which rests orders, takes from the best, and cancels some of its own."""

    SIZE, MOST_TAKEN = 100, 150

    def __init__(self, cluster):
        self.cluster, self.stopping, self.ids = cluster, threading.Event(), itertools.count(1)
        self.shells = [None] * 8
        # Each is by seat, so that no two threads share one.
        self.rested, self.traded = [set() for _ in self.shells], [Counter() for _ in self.shells]
        self.unanswered, self.calls, self.doubts = [], [0] * 8, []

    def ask(self, seat, line):
        """The true answer, or None if nothing was done."""
        shell = self.shells[seat]
        try:
            answer = shell.ask(line)
            if answer.startswith("error unknown"):
                answer = resolved(shell)
                self.doubts.append(answer)
        except (AssertionError, BrokenPipeError):
            assert shell.process.wait() == -signal.SIGKILL
            self.unanswered.append(line.split())
            self.shells[seat] = self.cluster.shell(deadline_ms=300)
            return None
        self.calls[seat] += 1
        assert not answer.startswith("error") or answer.startswith(UNDECIDED), f"{line}: {answer}"
        return answer.split() if answer.startswith(("ok", "differs")) else None

    def match(self, seat):
        self.shells[seat] = self.cluster.shell(deadline_ms=300)
        while not self.stopping.is_set():
            order = next(self.ids)
            key = f"asks {995 + order % 3} {order} {order}"
            if self.ask(seat, f"insert {key} {self.SIZE} {seat + 1}"):
                self.rested[seat].add(order)
            for _ in range(2):
                if fill := self.ask(seat, f"take asks 999 {random.randint(1, self.MOST_TAKEN)}"):
                    self.traded[seat][int(fill[3])] += int(fill[4])
            if order % 4 == 0 and self.ask(seat, f"cancel {key} {self.SIZE}") == ["ok"]:
                self.traded[seat][order] += self.SIZE

    def await_progress(self, matchers):
        before = list(self.calls)
        eventually(lambda: any(m.done() for m in matchers) or all(n > b + 20 for n, b in zip(self.calls, before)))

    def check(self):
        """Only a killed matcher's last call is unknown, and each such explains one order at most."""
        accounted = sum(self.traded, Counter())
        entries, end = self.cluster.shell().walk("asks")
        assert end == f"end {len(entries)}"
        accounted.update({entry[2]: entry[3] for entry in entries})
        rested = set().union(*self.rested)
        perhaps_rested = {int(words[4]) for words in self.unanswered if words[0] == "insert"}
        assert set(accounted) <= rested | perhaps_rested
        assert max(accounted.values()) <= self.SIZE
        missing = {order: self.SIZE - accounted[order] for order in rested | set(accounted)}
        for words in self.unanswered:
            if words[0] == "cancel" and missing.get(int(words[4])) == self.SIZE:
                del missing[int(words[4])]
        takes = [int(words[3]) for words in self.unanswered if words[0] == "take"]
        assert sum(map(bool, missing.values())) <= len(takes) and sum(missing.values()) <= sum(takes)
        return len(entries)


@pytest.mark.sanitized
def test_eight_matchers_conserve_every_share_while_nodes_and_matchers_are_killed_and_paused(up, transport):
    cluster = up(nodes=4, memory_mib=16, transport=transport, latency_us=200)
    cluster.perform(["create asks"])
    floor = Floor(cluster)

    def pause(processes):
        send(signal.SIGSTOP, processes)
        time.sleep(0.7)  # Longer than the matchers' deadline, and than an attempt is admitted.
        send(signal.SIGCONT, processes)
        floor.await_progress(matchers)

    def some_matchers(count):
        return [{"pid": shell.process.pid} for shell in random.sample(floor.shells, count)]

    with ThreadPoolExecutor(8) as pool:
        matchers = [pool.submit(floor.match, seat) for seat in range(8)]
        try:
            floor.await_progress(matchers)
            for node in range(2):
                pause(some_matchers(4))
                pause(cluster.status()["nodes"])
                cluster.await_mirrors()
                pause(cluster.status()["nodes"][node + 2 :][:1])
                cluster.await_status(lambda s: not s["homes_without_mirror"] and not s["homes_without_standby"])
                send(signal.SIGKILL, [cluster.status()["nodes"][node], *some_matchers(1)])
                floor.await_progress(matchers)
                cluster.await_mirrors()
                cluster.restart(node)
                cluster.await_share(node)
        finally:
            floor.stopping.set()
        for matcher in matchers:
            matcher.result()
    print(f"{sum(floor.calls)} calls, and of those that ended unknown {Counter(d.split()[0] for d in floor.doubts)}")
    cluster.await_tidy(live=floor.check())


@pytest.mark.long
def test_a_take_succeeds_while_the_oldest_orders_are_being_cancelled(up, tmp_path):
    """Eight go in each round trip, and many stay."""
    quick, keys = up(), [f"asks 995 {time} {time}" for time in range(4000)]
    quick.perform(["create asks", *(f"insert {key} 100" for key in keys)])
    quick.run("down", "--save", tmp_path / "dump")
    slow = up(latency_us=20_000, restore=tmp_path / "dump")
    gateway, matcher = slow.shell(in_flight=1024), slow.shell(deadline_ms=2000)
    assert gateway.ask("count asks") == "ok 4000"
    began = time.monotonic()
    for number, key in enumerate(keys[:2000]):
        time.sleep(max(0, began + number / 400 - time.monotonic()))
        gateway.tell(f"cancel {key}")
        if number == 600:
            matcher.tell("take asks 995 1")
    assert matcher.hear().startswith("ok")
