#!/usr/bin/python3
"""Times an exchange's calls through each interface, on a cluster that it starts. Prints a table in Markdown.

PYTHONPATH=build/release/python bench/exchange_calls.py build/release/bin --transport tcp
"""

import argparse
import asyncio
import collections
import itertools
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import farlist
import farlist.aio
from interfaces import spread

Key = tuple[int, int, int]
LISTS = "bids", "asks", "fills"


class Run:
    """So many calls, one at a time. `number` is as in exchange_calls.cc. Each way gives seconds first."""

    def __init__(self, programs: Path, cluster: str, call: str, calls: int, number: int) -> None:
        self.programs, self.cluster, self.call, self.calls, self.number = programs, cluster, call, calls, number
        self.keys: list[Key] = [(-(i * 7919 % 1000), i, number) for i in range(calls)]  # As in exchange_calls.cc.

    def compiled(self, way: str) -> list[float]:
        words = [self.programs / "exchange_calls", self.cluster, way, self.call, self.calls, self.number]
        return [float(word) for word in subprocess.check_output(list(map(str, words))).split()]

    def caller(self, client: Any, bids: Any, asks: Any, fills: Any) -> Callable[[Key], Any]:
        """For either kind of client."""
        return {
            "post": lambda key: bids.post(key, 100, asks, -key[0]),
            "changed": lambda key: client.changed(self.number),
            "look": lambda key: client.look([bids, asks], self.number),
            "sweep": lambda key: asks.sweep(10**9, 100 * self.number, into=(fills, key[1])),
        }[self.call]

    def python(self) -> list[float]:
        with farlist.connect(self.cluster) as client:
            call, _, began = self.caller(client, *client.open_many(LISTS)), client.changed(), time.monotonic()
            for key in self.keys:
                call(key)
            return [(time.monotonic() - began) / self.calls]

    async def in_a_loop(self) -> list[float]:
        async with await farlist.aio.connect(self.cluster) as client:
            call, _ = self.caller(client, *await client.open_many(LISTS)), await client.changed()
            began = time.monotonic()
            for key in self.keys:
                await call(key)
            return [(time.monotonic() - began) / self.calls]

    def line(self, price: int, at: int, order: int) -> str:
        return {
            "post": f"post bids {price} {at} {order} 100 0 asks {-price}\n",
            "changed": f"changed {self.number}\n",
            "look": f"look {self.number} bids asks\n",
            "sweep": f"sweep asks {10**9} {100 * self.number} into fills {at}\n",
        }[self.call]

    def shell(self) -> list[float]:
        lines = [self.line(*key) for key in self.keys]
        with tempfile.TemporaryFile("w+") as script:
            script.writelines(["changed 0\nfind asks 0 0 0\n", *lines])
            script.seek(0)
            line = [str(self.programs / "farlist"), "shell", "--cluster", self.cluster]
            with subprocess.Popen(line, stdin=script, stdout=subprocess.PIPE) as shell:
                assert shell.stdout and b"absent\n" in shell.stdout
                began = time.monotonic()
                assert b"error" not in shell.stdout.read()
                return [(time.monotonic() - began) / self.calls]


WAYS = {
    "C++": lambda run: run.compiled("cxx"),
    "C": lambda run: run.compiled("c"),
    "Python": Run.python,
    "asyncio": lambda run: asyncio.run(run.in_a_loop()),
    "shell": Run.shell,
}


def refills(cluster: str, orders: int, number: int) -> Iterator[int]:
    """Before each run, it gives both sides so many new orders, four to a price."""
    while True:
        with farlist.connect(cluster) as client:
            for name in LISTS:
                client.drop(name)
            *sides, _ = map(client.create, LISTS)
            for side in sides:
                side.insert_many((1000 + order // 4, order, order, 100) for order in range(orders))
        yield number


def scenes(programs: Path, cluster: str, count: int) -> Iterator[tuple[str, str, int, Iterator[int]]]:
    """Sets each up, and gives its title, its call, how often to make that, and its numbers."""
    names = [f"I{number}" for number in range(count)]
    lines = [f"create {name}" for name in (*LISTS, *names)]
    lines += [f"insert {name} {1000 + i} {i} {i} 100" for i in range(10) for name in ("asks", *names)]
    shell = [str(programs / "farlist"), "shell", "--cluster", cluster, "--in-flight", "128"]
    subprocess.run(shell, input="\n".join(lines) + "\n", text=True, stdout=subprocess.DEVNULL, check=True)
    with farlist.connect(cluster) as client:
        for order, changed in enumerate((3, 100, count // 10)):
            time.sleep(2)
            token = client.changed().token
            for book in client.open_many(names[:changed]):
                book.cancel((1000 + order, order, order))
            named = len(client.changed(token).names)
            yield f"{changed} changed, {named} named", "changed", 200, itertools.repeat(token)
    yield "`changed 0`", "changed", 50, itertools.repeat(0)
    yield "`post`", "post", 2000, itertools.count()
    for orders, calls in (1, 1000), (16, 200), (256, 20):
        yield f"`sweep` of {orders}, with records", "sweep", calls, refills(cluster, orders * calls, orders)
    for levels, calls in (5, 1000), (500, 100):
        yield f"`look` at {levels} levels", "look", calls, refills(cluster, 4000, levels)


def print_table(programs: Path, cluster: str, lists: int, repeats: int) -> None:
    figures: dict[str, dict[str, list[float]]] = collections.defaultdict(lambda: collections.defaultdict(list))
    for title, call, calls, numbers in scenes(programs, cluster, lists):
        for _, way in itertools.product(range(repeats), WAYS):
            seconds, *counts = WAYS[way](Run(programs, cluster, call, calls, next(numbers)))
            for unit, figure in zip(("µs", "round trips", "bytes"), (seconds * 1e6, *counts)):
                figures[f"{way}, {unit}"][title].append(figure)
    titles = list(figures["C++, µs"])
    print("| one call |", " | ".join(titles), "|")
    print("| --- " * (len(titles) + 1) + "|")
    for row, cells in figures.items():
        print(f"| {row} |", " | ".join(spread(cells[title], ",.0f") for title in titles), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `farlist up`.")
    parser.add_argument("programs", type=Path)
    parser.add_argument("--lists", type=int, default=10_000)
    parser.add_argument("--repeats", type=int, default=3)
    arguments, others = parser.parse_known_args()
    program = arguments.programs / "farlist"
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run([program, "up", "--cluster", folder, "--nodes=3", "--memory-mib=64", *others], check=True)
        try:
            print_table(arguments.programs, folder, arguments.lists, arguments.repeats)
        finally:
            subprocess.run([program, "down", "--cluster", folder], check=True)


if __name__ == "__main__":
    main()
