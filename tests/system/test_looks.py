"""`look`, in the shell and in Python."""

import asyncio
import importlib
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import PATIENCE_S

BOOK = [
    "create bids",
    "create asks",
    "insert bids -995 1 1 30",
    "insert asks 997 2 2 20",
    "insert asks 997 3 3 5",
    "insert asks 998 4 4 1",
]
CONVERSATION = [
    ("look 5 bids asks", ["level -995 30 1 1", "level 997 25 2 2", "level 998 1 1 2", "end 3"]),
    ("batch cancel asks 997 2 2 ; insert bids -996 5 5 7", ["ok"]),
    ("LOOK 1 asks bids", ["level 997 5 1 1", "level -996 7 1 2", "end 2"]),
    ("cancel bids -996 5 5", ["ok"]),
    ("look 1 bids", ["level -995 30 1 1", "end 1"]),
    ("look 0 bids", ["end 0"]),
    ("look 1 bids none", ["error no_such_list"]),
    ("look 1 bids a/b", ["error invalid"]),
    ("look 1", ["error invalid"]),
    ("look bids asks", ["error invalid"]),
    ("look 1" + " bids" * 257, ["error invalid"]),
    ("drop asks", ["ok"]),
    ("look 1 bids asks", ["error no_such_list"]),
]


@pytest.mark.parametrize("in_flight", [1, 64])
def test_the_shell_says_which_list_has_each_level(up, in_flight):
    cluster = up()
    cluster.perform(BOOK)
    shell = cluster.shell(in_flight=in_flight)
    shell.tell("\n".join(line for line, _ in CONVERSATION))
    expected = [line for _, lines in CONVERSATION for line in lines]
    answers = [shell.hear() for _ in expected]
    assert [" ".join(one.split()[:2]) if one.startswith("error") else one for one in answers] == expected


def test_python_gives_the_levels_of_each_list(up, farlist):
    aio, cluster = importlib.import_module("farlist.aio"), up()
    cluster.perform(BOOK)

    async def look():
        async with await aio.connect(cluster.address, deadline_s=PATIENCE_S) as client:
            return await client.look(await client.open_many(["bids", "asks"]), 1)

    assert asyncio.run(look()) == [[(-995, 30, 1)], [(997, 25, 2)]]
    with farlist.connect(cluster.address, deadline_s=PATIENCE_S) as client:
        asks = client.open("asks")
        assert client.look([asks], 9) == [asks.depth(9)] and client.look([asks], 0) == [[]]
        for lists in [], [asks] * 257:
            with pytest.raises(farlist.Invalid):
                client.look(lists, 1)


def test_a_quote_that_jumps_between_lists_is_seen_once(up, farlist):
    cluster, done = up(), threading.Event()
    cluster.perform(BOOK)

    def requote():
        with farlist.connect(cluster.address, deadline_s=PATIENCE_S) as client:
            here, there = client.open_many(["asks", "bids"])
            while not done.wait(0.001):
                client.batch([farlist.Cancel(here, (998, 4, 4)), farlist.Insert(there, (998, 4, 4), 1)])
                here, there = there, here

    with ThreadPoolExecutor() as pool, farlist.connect(cluster.address, deadline_s=PATIENCE_S) as client:
        lists, quotes = client.open_many(["bids", "asks"]), pool.submit(requote)
        try:
            totals = {sum(level.quantity for side in client.look(lists, 9) for level in side) for _ in range(500)}
        finally:
            done.set()
        quotes.result()
    assert totals == {56}
