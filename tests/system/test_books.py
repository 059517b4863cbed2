"""The calls on whole lists: the reading calls, `clear` and `drop`, in the shell and in Python."""

import asyncio
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import DEADLINE_MS, PATIENCE_S, eventually, inserts
from test_shell_scripts import overlapped

MOST = 2**64 - 1
BOOK = ["create a", "insert a -5 1 7 10 3", "insert a -5 2 8 20", f"insert a 0 1 9 {MOST} 3", f"insert a 0 2 7 {MOST}"]


def codes(answers):
    return [" ".join(answer.split()[:2]) if answer.startswith("error") else answer for answer in answers]


@pytest.mark.sanitized
def test_each_reading_call_gives_each_of_its_answers(up):
    dialogue = {
        "first a": ["ok -5 1 7 10 3"],
        "first e": ["absent"],
        "locate a 7": ["ok -5 1 7 10 3"],
        "locate a 8": ["ok -5 2 8 20"],
        "locate a 1": ["absent"],
        "count a": ["ok 4"],
        "count e": ["ok 0"],
        "range a -5 -5": ["entry -5 1 7 10 3", "entry -5 2 8 20", "end 2"],
        f"range a -4 {2**63 - 1}": [f"entry 0 1 9 {MOST} 3", f"entry 0 2 7 {MOST}", "end 2"],
        "range a 0 -5": ["end 0"],
        "depth a 0": ["end 0"],
        "depth a 1": ["level -5 30 2", "end 1"],
        f"depth a {MOST}": ["level -5 30 2", f"level 0 {2 * MOST} 2", "end 2"],
        "names": ["name a", "name e", "end 2"],
        "depth x 0": ["error no_such_list"],
        "range x 0 -5": ["error no_such_list"],
        "count *": ["error invalid"],
        "drop *": ["error invalid"],
        "names a": ["error invalid"],
        "depth a -1": ["error invalid"],
        f"clear a {2**32}": ["error invalid"],
    }
    cluster = up()
    cluster.perform([*BOOK, "create e"])
    assert codes(overlapped(cluster, dialogue)) == [line for lines in dialogue.values() for line in lines]


def test_reading_calls_go_on_from_batch_to_batch(up):
    cluster = up()
    orders = [f"insert a {number // 700} {number} {number} 2" for number in range(3000)]
    assert set(overlapped(cluster, ["create a", *orders])) == {"ok"}
    levels = ["level 0 1400 700", "level 1 1400 700", "end 2"]
    assert cluster.script(["count a", "locate a 2999", "depth a 2"]) == ["ok 3000", "ok 4 2999 2999 2", *levels]
    assert cluster.script(["range a 1 3"])[-2:] == ["entry 3 2799 2799 2", "end 2100"]


@pytest.mark.sanitized
def test_clear_takes_an_account_or_all_in_one_list_or_all(up, transport):
    cluster = up(transport=transport)
    orders = [f"insert {name} {number} 0 0 1 {number % 3}" for name in "ab" for number in range(900)]
    calls = ["clear a 7", "clear a 0", "clear * 1", "count a", "first b", "clear b", "clear *", "walk a"]
    answers = overlapped(cluster, ["create a", "create b", *orders, *calls])[-len(calls) :]
    assert answers == ["ok 0", "ok 300", "ok 600", "ok 300", "ok 0 0 0 1", "ok 600", "ok 300", "end 0"]
    eventually(lambda: cluster.status()["slots"], lambda slots: slots["free"] == slots["total"])


@pytest.mark.sanitized
def test_a_shell_follows_a_name_that_another_drops_and_creates_anew(up):
    cluster = up()
    cluster.perform(BOOK)
    shell = cluster.shell(in_flight=64)
    assert shell.ask("count a") == "ok 4"
    assert codes(cluster.script(["drop a", "drop a", "names"])) == ["ok", "error no_such_list", "end 0"]
    assert shell.ask("insert a 1 1 1 1").startswith("error no_such_list")
    for _ in range(2):
        cluster.script(["drop a", "create a"])
        shell.tell("\n".join(["insert a 1 1 1 1", "cancel a 1 1 1"] * 50 + ["count a"]))
        assert [shell.hear() for _ in range(101)] == ["ok"] * 100 + ["ok 0"]


def test_more_lists_come_and_go_than_memory_holds(up):
    cluster = up(memory_mib=4)
    slots = cluster.status()["slots"]["total"]
    lines = []
    for number in range(slots // 2):
        name = f"n{number}"
        lines += [f"create {name}", *inserts(name, range(60 if number % 200 == 0 else 1)), f"drop {name}"]
    assert set(overlapped(cluster, lines)) == {"ok"}
    eventually(lambda: cluster.status()["slots"], lambda now: now["free"] == slots)
    cluster.run("check")


def test_others_finish_for_a_dropper_that_is_killed(up):
    cluster = up(memory_mib=16)
    assert set(overlapped(cluster, ["create a", *inserts("a", range(50_000))])) == {"ok"}
    watcher, dropper = cluster.shell(), cluster.shell()
    assert watcher.ask("find a 49999 0 0") != "absent"
    dropper.tell("drop a")
    while watcher.ask("find a 49999 0 0").startswith("ok"):
        pass
    dropper.process.send_signal(signal.SIGKILL)
    eventually(lambda: cluster.status()["slots"], lambda slots: slots["free"] == slots["total"])
    assert cluster.script(["names", "create a", "walk a"]) == ["end 0", "ok", "end 0"]


def test_python_has_each_call(farlist, up):
    cluster = up()
    cluster.perform([*BOOK, "create b", "insert b 1 1 1 1 3"])
    with farlist.connect(cluster.address, deadline_s=PATIENCE_S) as client:
        book = client.open("a")
        assert (book.count(), book.locate(1), book.locate(7), book.locate(7).account) == (4, None, (-5, 1, 7, 10), 3)
        assert book.range(-9, -5) == [(-5, 1, 7, 10), (-5, 2, 8, 20)]
        assert (book.depth(0), book.depth(5)) == ([], [farlist.Level(-5, 30, 2), farlist.Level(0, 2 * MOST, 2)])
        assert (client.clear_all(3), book.clear(0), book.clear()) == (3, 2, 0)
        client.drop("a")
        heir = client.create("a")
        assert heir != book and not heir
        with pytest.raises(farlist.NoSuchList):
            book.insert((1, 1, 1), 1)


def test_asyncio_has_each_call(farlist, up):
    cluster = up()
    cluster.perform(BOOK)

    async def main():
        from farlist import aio

        async with await aio.connect(cluster.address, deadline_s=PATIENCE_S) as client:
            book = await client.open("a")
            read = await asyncio.gather(book.count(), book.locate(8), book.range(0, 0), book.depth(1))
            assert read == [4, (-5, 2, 8, 20), [(0, 1, 9, MOST), (0, 2, 7, MOST)], [(-5, 30, 2)]]
            assert (await book.clear(3), await client.clear_all()) == (2, 2)
            await client.drop("a")
            assert await client.names() == []

    asyncio.run(main())


@pytest.mark.long
def test_a_long_list_is_dropped_over_a_slow_link(up):
    """Racing inserts fill it. One that was restored from a dump is dropped in time."""
    cluster, orders, gateways = up(memory_mib=16, latency_us=20_000), 15_000, 4

    def enter(first):
        lines = (f"insert book {order * 19 % 100} {order} 0 5\n" for order in range(first, orders, gateways))
        return cluster.run("shell", "--in-flight", 1024, "--deadline-ms", DEADLINE_MS, stdin="".join(lines).encode())

    cluster.perform(["create book"])
    with ThreadPoolExecutor(gateways) as pool:
        assert " ".join(pool.map(enter, range(gateways))).split() == ["ok"] * orders
    assert cluster.shell(deadline_ms=2000).ask("drop book") == "ok"
