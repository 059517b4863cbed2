"""`post` in the shell and in Python, and between rivals."""

import asyncio
import importlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import PATIENCE_S

BOOK = ["create asks", "create bids", "insert asks 996 3 9 70 5"]
CONVERSATION = [
    ("post bids -996 5 10 30 2 asks 996", "crosses"),
    ("post bids -995 5 10 30 2 asks 995", "ok"),
    ("post bids -995 5 10 30 2 asks 999", "exists"),
    ("first bids", "ok -995 5 10 30 2"),
    ("post asks 995 6 11 1 0 bids -995", "crosses"),
    ("cancel bids -995 5 10", "ok"),
    ("post asks 995 6 11 1 0 bids -995", "ok"),
    ("insert asks 900 1 1 1", "ok"),
    ("post bids -900 7 12 1 0 asks 900", "crosses"),
    ("batch cancel asks 900 1 1 ; post bids -900 7 12 1 0 asks 900", "ok"),
    ("batch post asks 950 8 13 1 0 bids -950 ; post bids -950 8 14 1 0 asks 950", "crosses 2"),
    ("post asks 994 9 15 1 0 asks 994", "ok"),
    ("post bids -1 1 1 1 0 none 1", "error no_such_list"),
    ("post bids -1 1 1 1 0 a/b 1", "error invalid"),
    ("post bids -1 1 1 1 asks 1", "error invalid"),
    ("drop asks", "ok"),
    ("post bids -1 1 1 1 0 asks 1", "error no_such_list"),
    ("create asks", "ok"),
    (f"post bids -999 1 1 1 0 asks {2**63 - 1}", "ok"),
    ("count bids", "ok 2"),
]


@pytest.mark.parametrize("in_flight", [1, 64])
def test_the_shell_answers_in_the_order_of_its_lines(up, in_flight):
    cluster = up()
    cluster.perform(BOOK)
    shell = cluster.shell(in_flight=in_flight)
    shell.tell("\n".join(line for line, _ in CONVERSATION))
    answers = [shell.hear() for _ in CONVERSATION]
    assert [" ".join(one.split()[:2]) if one.startswith("error") else one for one in answers] == [
        answer for _, answer in CONVERSATION
    ]


def test_python_raises_crosses(up, farlist):
    aio, address = importlib.import_module("farlist.aio"), up().address
    with farlist.connect(address, deadline_s=PATIENCE_S) as client:
        asks, bids = client.create("asks"), client.create("bids")
        asks.post((996, 1, 1), 70, bids, -996, account=5)
        with pytest.raises(farlist.Crosses):
            bids.post((-996, 2, 2), 30, asks, 996)
        with pytest.raises(farlist.Crosses) as refusal:
            client.batch([farlist.Insert(bids, (-1, 1, 1), 1), farlist.Post(bids, (-997, 2, 2), 30, asks, 997)])
        assert (refusal.value.step, list(bids), asks.first().account) == (1, [], 5)

    async def trade():
        async with await aio.connect(address, deadline_s=PATIENCE_S) as client:
            asks, bids = await client.open("asks"), await client.open("bids")
            await asyncio.gather(bids.post((-995, 2, 2), 30, asks, 995), bids.replace((-995, 2, 2), 30, 20))
            return await bids.depth(9)

    assert asyncio.run(trade()) == [(-995, 20, 1)]


def test_of_two_that_cross_exactly_one_rests(up, farlist):
    address = up().address
    with (
        farlist.connect(address, deadline_s=PATIENCE_S) as buyer,
        farlist.connect(address, deadline_s=PATIENCE_S) as seller,
        ThreadPoolExecutor(2) as pool,
    ):
        bids, asks = buyer.create("bids"), seller.create("asks")

        def rests(own, other, price, turn):
            try:
                own.post((price, turn, 1), 1, other, -price)
            except farlist.Crosses:
                return False
            return True

        others = buyer.open("asks"), seller.open("bids")
        for turn in range(200):
            assert sorted(pool.map(rests, (bids, asks), others, (-5, 5), (turn, turn))) == [False, True]
            assert buyer.clear_all() == 1
