"""`sweep` and `take ... into`, in the shell and in Python."""

import asyncio
import importlib

import pytest

from harness import PATIENCE_S

BOOK = [
    "create asks",
    "create fills",
    "insert asks 994 4 7 100 3",
    "insert asks 995 2 8 50 4",
    "insert asks 996 3 9 70 5",
]
CONVERSATION = [
    ("sweep asks 995 200 2 all", ["end 0"]),
    ("sweep asks 996 200 5 ALL", ["self 996 3 9", "end 0"]),
    (
        "sweep asks 996 160 2 all into fills 41",
        ["fill 994 4 7 100 0 3", "fill 995 2 8 50 0 4", "fill 996 3 9 10 60 5", "end 3"],
    ),
    ("walk fills 1", ["entry 994 41 7 100 3", "end 1"]),
    ("take asks 999 5 into fills 41", ["error exists"]),
    ("take asks 999 5 2 into fills 42", ["ok 996 3 9 5 55 5"]),
    ("take asks 999 5 5 into fills 43", ["self 996 3 9"]),
    ("take asks 995 5 into fills 43", ["absent"]),
    ("insert asks 990 1 1 2", ["ok"]),
    ("sweep asks 999 9 5", ["fill 990 1 1 2 0", "self 996 3 9", "end 1"]),
    ("insert asks 990 1 1 2", ["ok"]),
    ("sweep asks 999 9 into fills 42", ["fill 990 1 1 2 0", "error exists"]),
    ("sweep asks 999 0", ["error invalid"]),
    ("sweep asks 999 1 into asks 1", ["error invalid"]),
    ("sweep asks 999 1 into none 1", ["error no_such_list"]),
    ("sweep asks 999 1 into fills", ["error invalid"]),
    ("take asks 999 1 all", ["error invalid"]),
    ("sweep asks 999 99", ["fill 996 3 9 55 0 5", "end 1"]),
    ("count fills", ["ok 5"]),
]


@pytest.mark.parametrize("in_flight", [1, 64])
def test_the_shell_gives_a_line_for_each_fill(up, in_flight):
    cluster = up()
    cluster.perform(BOOK)
    shell = cluster.shell(in_flight=in_flight)
    shell.tell("\n".join(line for line, _ in CONVERSATION))
    expected = [line for _, lines in CONVERSATION for line in lines]
    answers = [shell.hear() for _ in expected]
    assert [" ".join(one.split()[:2]) if one.startswith("error") else one for one in answers] == expected


def test_python_gives_the_fills_even_with_an_error(up, farlist):
    aio, cluster = importlib.import_module("farlist.aio"), up()
    cluster.perform(BOOK)
    with farlist.connect(cluster.address, deadline_s=PATIENCE_S) as client:
        asks, fills = client.open("asks"), client.open("fills")
        assert asks.sweep(995, 200, all_or_none=True) == []
        assert asks.take(999, 1, into=(fills, 1)) == ((994, 4, 7), 1, 99, 3)
        with pytest.raises(farlist.OwnEntry) as stop:
            asks.sweep(999, 200, account=4, into=(fills, 2))
        assert (stop.value.key, stop.value.fills) == ((995, 2, 8), [((994, 4, 7), 99, 0, 3)])

    async def trade():
        async with await aio.connect(cluster.address, deadline_s=PATIENCE_S) as client:
            asks, fills = await client.open("asks"), await client.open("fills")
            await asks.take(999, 1, into=(fills, 3))
            return [fill.quantity for fill in await asks.sweep(999, 50, into=(fills, 4))], await fills.count()

    assert asyncio.run(trade()) == ([49, 1], 5)
