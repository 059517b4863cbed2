"""The shell and Python tell their callers what took effect, and in the right order."""

import contextlib
import itertools
import random
import select
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import PATIENCE_S, cancels, eventually, inserts, send


@contextlib.contextmanager
def rival(cluster, lines, pause_s):
    """Another client, which gives these commands until the block ends."""
    shell, over = cluster.shell(), threading.Event()

    def work():
        while not over.wait(pause_s):
            assert shell.ask(next(lines)) == "ok"

    with ThreadPoolExecutor(1) as pool:
        working = pool.submit(work)
        try:
            yield
        finally:
            over.set()
        working.result()


def ask_all(shell, lines):
    shell.tell("\n".join(lines))
    return [shell.hear() for _ in lines]


def test_replay_under_nohup_outlasts_a_hangup(up, tmp_path):
    rows = [f"{n * 10**7},0,a,insert,5,{n},{n},1\n" for n in range(200)]
    (tmp_path / "trace.csv").write_text("at_ns,gateway,list,op,price,time,id,value\n" + "".join(rows))
    cluster = up()
    replay = cluster.start("replay", tmp_path / "trace.csv", "--speed=1", through=["nohup"], stdout=subprocess.DEVNULL)
    eventually(lambda: cluster.script(["first a"])[0].startswith("ok"))
    replay.send_signal(signal.SIGHUP)
    assert replay.wait() == 0 and cluster.script(["count a"]) == ["ok 200"]


@pytest.mark.parametrize("making_room", [["clear old"], cancels("old", range(60))], ids=["clear", "cancel"])
def test_overlapping_inserts_get_the_room_that_earlier_commands_make(up, making_room):
    cluster = up(nodes=2)
    cluster.perform(["create old", "create new"])
    shell, prices = cluster.shell(in_flight=64), itertools.count()

    def is_full():
        return all("error full" in one for one in ask_all(shell, inserts("old", itertools.islice(prices, 500))))

    eventually(is_full)
    lines = [*making_room, *inserts("new", range(50))]
    assert ask_all(shell, lines)[-50:] == ["ok"] * 50


def test_the_shell_resolves_each_of_several_doubts(up):
    cluster = up(transport="tcp", latency_us=5000)
    cluster.perform(["create asks", "insert asks 995 1 7 100000"])
    nodes, taker, answers, doubts = cluster.status()["nodes"], cluster.shell(deadline_ms=400), [], []

    def take_during_a_pause():
        eventually(lambda: taker.ask("find asks 995 1 7").startswith("ok"))
        taker.tell("take asks 995 1")
        time.sleep(random.uniform(0.005, 0.03))
        send(signal.SIGSTOP, nodes)
        answer = taker.hear()
        send(signal.SIGCONT, nodes)
        (doubts if answer.startswith("error unknown") else answers).append(answer)
        return len(doubts) == 2

    eventually(take_during_a_pause)
    told = [eventually(lambda: taker.ask("resolve"), lambda one: "error unavailable" not in one) for _ in doubts]
    # On a crowded host the earlier one may be over a minute old.
    assert all(answer.startswith(("ok", "not_done", "error forgotten")) for answer in told), told
    taken = 100000 - int(cluster.script(["find asks 995 1 7"])[0].split()[1])
    untold = taken - sum(answer.startswith("ok") for answer in answers + told)
    assert 0 <= untold <= sum(answer.startswith("error") for answer in told)


def test_a_repeated_resolve_of_the_shell_tells_of_the_same_update(up):
    cluster = up(transport="tcp", latency_us=5000)
    cluster.perform(["create asks", "insert asks 995 1 7 100000", "create b"])
    nodes, shell, other = cluster.status()["nodes"], cluster.shell(deadline_ms=400), cluster.shell(in_flight=256)

    def ends_unknown(line, await_the_moment):
        eventually(lambda: all("error" not in shell.ask(f"first {name}") for name in ("asks", "b")))
        shell.tell(line)
        await_the_moment()
        send(signal.SIGSTOP, nodes)
        answer = shell.hear()
        send(signal.SIGCONT, nodes)
        return answer.startswith("error unknown")

    def await_the_first_cancel():
        while other.ask("find b 0 0 0") != "absent" and not select.select([shell.process.stdout], [], [], 0)[0]:
            pass

    def clear_ends_unknown():
        ask_all(other, inserts("b", random.sample(range(1000), 1000)))
        return ends_unknown("clear b", await_the_first_cancel)

    eventually(lambda: ends_unknown("take asks 995 1", lambda: time.sleep(random.uniform(0.005, 0.03))))
    eventually(clear_ends_unknown)
    assert all("a clear or a drop" in shell.ask("resolve") for _ in range(3))
    assert shell.ask("dismiss") == "ok"
    told = eventually(lambda: shell.ask("resolve"), lambda one: "error unavailable" not in one)
    # On a crowded host the take may be over a minute old.
    assert told.startswith(("ok 995 1 7 1 ", "not_done", "error forgotten")) and "a clear" not in told
    if told.startswith("error"):
        assert shell.ask("dismiss") == "ok"
    assert shell.ask("dismiss").startswith("error invalid")


def test_a_batch_whose_client_is_closed_tells_what_took_effect(farlist, up):
    cluster, orders = up(memory_mib=16, latency_us=5000), [(n % 1000, n, n, 1) for n in range(30_000)]
    with farlist.connect(cluster.address, deadline_s=PATIENCE_S) as observer, ThreadPoolExecutor(1) as pool:
        seen = observer.create("a")
        with farlist.connect(cluster.address, deadline_s=PATIENCE_S) as client:
            batch = pool.submit(client.open("a").insert_many, orders)
            eventually(seen.first)
        try:
            failed = batch.result() or {}
        except farlist.Incomplete as error:
            failed = error.errors
        assert {entry.id for entry in seen} == set(range(len(orders))) - set(failed)


def test_create_gives_a_list_though_the_one_that_existed_is_dropped_before_it_is_opened(farlist, up):
    cluster = up()
    cluster.perform(["create a", "insert a 1 2 3 4"])
    with farlist.connect(cluster.address, deadline_s=PATIENCE_S) as client:
        connection, drops = client._connection, [["drop a"]]

        class DropsAfterOneCall:
            close = connection.close

            def call(self, *arguments):
                connection.call(*arguments)
                if drops:
                    cluster.perform(drops.pop())

        client._connection = DropsAfterOneCall()
        assert client.create("a", exist_ok=True).count() == 0


def test_the_shell_keeps_a_keys_order_while_its_list_is_dropped_and_made_anew(up):
    cluster = up(latency_us=200)
    cluster.perform(["create a"])
    shell, dropper = cluster.shell(in_flight=256), cluster.shell()
    for turn in range(30):
        assert set(ask_all(shell, inserts("a", range(200)))) <= {"ok", "exists"}
        dropper.tell("drop a\ncreate a")
        keys = [f"a {n * 7919 % 1000} {turn} {n + 1}" for n in range(100)]
        said = ask_all(shell, [line for key in keys for line in (f"insert {key} 5", f"find {key}", f"cancel {key}")])
        assert [dropper.hear(), dropper.hear()] == ["ok", "ok"]
        assert ("ok", "absent", "ok") not in zip(said[0::3], said[1::3], said[2::3])
        for cancelled, found in zip(said[2::3], ask_all(shell, [f"find {key}" for key in keys])):
            assert found == "absent" or cancelled.startswith("error no_such_list")


def test_the_shell_makes_the_reads_of_one_list_in_turn(up):
    """Otherwise a later one could show an older state."""
    cluster = up(memory_mib=16, latency_us=2000)
    shell, last = cluster.shell(in_flight=64), "a 9999 0 0"
    assert set(ask_all(shell, ["create a", *inserts("a", range(2000)), f"insert {last} 0"])) == {"ok"}
    with rival(cluster, (f"replace {last} {n} {n + 1}" for n in itertools.count()), 0.01):
        values = []
        for _ in range(10):
            shell.tell(f"walk a\nfind {last}")
            values += [shell.hear_walk()[0][-1][3], int(shell.hear().split()[1])]
    assert values == sorted(values)


def test_the_shell_overlaps_ranges_that_share_no_price(up):
    cluster, count, round_trip_s = up(latency_us=20_000), 1000, 0.02
    cluster.perform(["create a"])
    shell, began = cluster.shell(in_flight=64), time.monotonic()
    assert set(ask_all(shell, [f"range a {price} {price}" for price in range(count)])) == {"end 0"}
    assert time.monotonic() - began < count * round_trip_s


@pytest.mark.long
def test_a_forgotten_doubt_hides_no_earlier_one_of_the_shell(up, tmp_path):
    """A cancel is forgotten once inserts have needed its slot. Only some pauses catch one."""
    quick = up()
    prices = list(range(quick.status()["slots"]["free"] - 1500))
    quick.perform(["create a", "create b", *inserts("a", prices)])
    quick.run("down", "--save", tmp_path / "dump")
    cluster = up(transport="tcp", latency_us=3000, restore=tmp_path / "dump")
    nodes, shell = cluster.status()["nodes"], cluster.shell(deadline_ms=300, in_flight=32)
    filler, more = cluster.shell(in_flight=256), itertools.count(len(prices))
    random.shuffle(prices)

    def doubts_of(lines, is_time_to_pause):
        eventually(lambda: all("error" not in shell.ask(f"first {name}") for name in "ab"))
        shell.tell("\n".join(lines))
        while not is_time_to_pause() and not select.select([shell.process.stdout], [], [], 0)[0]:
            pass
        send(signal.SIGSTOP, nodes)
        time.sleep(0.7)
        send(signal.SIGCONT, nodes)
        return sum(shell.hear().startswith("error unknown") for _ in lines)

    def resolve():
        return eventually(lambda: shell.ask("resolve"), lambda one: "error unavailable" not in one)

    def resolve_or_dismiss():
        answer = resolve()
        if answer.startswith("error"):
            assert shell.ask("dismiss") == "ok"
        return answer

    def clear_is_in_doubt():
        ask_all(filler, inserts("b", random.sample(range(1000), 1000)))
        return doubts_of(["clear b"], lambda: filler.ask("find b 0 0 0") == "absent")

    eventually(clear_is_in_doubt)
    for _ in range(40):
        lines = cancels("a", [prices.pop() for _ in range(200)])
        doubts = doubts_of(lines, lambda: not time.sleep(random.uniform(0.01, 0.13)))
        eventually(lambda: "error full" in ask_all(filler, inserts("a", itertools.islice(more, 250)))[-1])
        if "forgotten" in " ".join(resolve_or_dismiss() for _ in range(doubts)):
            break
    else:
        pytest.fail("no cancel was forgotten")
    assert "a clear or a drop" in resolve()
