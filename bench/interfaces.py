#!/usr/bin/python3
"""Times inserts through each interface, on a cluster that it starts. Prints tables in Markdown.

PYTHONPATH=build/release/python bench/interfaces.py build/release/bin --latency-us 500
"""

import argparse
import asyncio
import itertools
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import farlist
import farlist.aio

OPEN = 64
LONGEST_ONE_AT_A_TIME = 2000


def entries(orders: int) -> Iterator[tuple[int, int, int, int]]:
    """The same orders as in interfaces.cc."""
    return ((order * 7919 % 1000, order, order, 100) for order in range(orders))


class Bench:
    """Each way of inserting takes a number of orders, and gives seconds."""

    def __init__(self, programs: Path, cluster: str) -> None:
        self.programs = programs
        self.cluster = cluster
        self.names = (f"list{number}" for number in itertools.count())

    def compiled(self, way: str, orders: int, open_calls: int, pause_ns: int = 0) -> list[float]:
        words = [self.programs / "interfaces", self.cluster, next(self.names), way, orders, open_calls, pause_ns]
        return [float(word) for word in subprocess.check_output(list(map(str, words))).split()]

    def cxx(self, way: str, open_calls: int, orders: int) -> float:
        return self.compiled(way, orders, open_calls)[0]

    def python(self, in_batch: bool, orders: int) -> float:
        with farlist.connect(self.cluster) as client:
            book = client.create(next(self.names))
            began = time.monotonic()
            if in_batch:
                book.insert_many(entries(orders))
            else:
                for entry in entries(orders):
                    book.insert(entry[:3], entry[3])
            return time.monotonic() - began

    async def in_tasks(self, orders: int) -> float:
        async with await farlist.aio.connect(self.cluster) as client:
            book, left = await client.create(next(self.names)), entries(orders)

            async def trade() -> None:
                for entry in left:
                    await book.insert(entry[:3], entry[3])

            began = time.monotonic()
            await asyncio.gather(*(trade() for _ in range(OPEN)))
            return time.monotonic() - began

    def shell(self, in_flight: int, orders: int) -> float:
        name = next(self.names)
        line = [str(self.programs / "farlist"), "shell", "--cluster", self.cluster, f"--in-flight={in_flight}"]
        script = "".join("insert {} {} {} {} {}\n".format(name, *entry) for entry in entries(orders))
        with subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as shell:
            assert shell.stdin and shell.stdout
            print(f"create {name}", file=shell.stdin, flush=True)
            assert shell.stdout.readline() == "ok\n"
            began = time.monotonic()
            threading.Thread(target=print, args=[script], kwargs={"file": shell.stdin, "flush": True}).start()
            assert shell.stdout.read(len("ok\n") * orders) == "ok\n" * orders
            return time.monotonic() - began


def spread(figures: list[float], form: str) -> str:
    return f"{statistics.median(figures):{form}} ({min(figures):{form}} to {max(figures):{form}})"


def print_rates(bench: Bench, sizes: list[int], repeats: int) -> None:
    ways: dict[str, Callable[[int], float]] = {
        "C++, 64 open, `wait`": partial(bench.cxx, "wait", OPEN),
        "C++, 64 open, epoll": partial(bench.cxx, "epoll", OPEN),
        "C, `farlist_call_many`": partial(bench.cxx, "c", OPEN),
        "Python, `insert_many`": partial(bench.python, True),
        "Python, 64 asyncio tasks": lambda orders: asyncio.run(bench.in_tasks(orders)),
        "shell, `--in-flight 64`": partial(bench.shell, OPEN),
        "C++, one at a time": partial(bench.cxx, "wait", 1),
        "Python, one at a time": partial(bench.python, False),
        "shell, one at a time": partial(bench.shell, 1),
    }
    rates: dict[tuple[str, int], list[float]] = {(name, size): [] for name in ways for size in sizes}
    for _, size, name in itertools.product(range(repeats), sizes, ways):
        orders = min(size, LONGEST_ONE_AT_A_TIME) if name.endswith("one at a time") else size
        rates[name, size].append(orders / ways[name](orders))
    print("| inserts a second |", " | ".join(f"{size:,} orders" for size in sizes), "|")
    print("| --- " * (len(sizes) + 1) + "|")
    for name in ways:
        print(f"| {name} |", " | ".join(spread(rates[name, size], ",.0f") for size in sizes), "|")


def print_waits(bench: Bench, repeats: int) -> None:
    print("| an order each millisecond | median wait, µs | share of a core |\n| --- | --- | --- |")
    for way, name in {"wait": "`wait`", "epoll": "the descriptor", "tick": "a timeout of 1 ms"}.items():
        runs = [bench.compiled(way, 500, 1, pause_ns=1_000_000) for _ in range(repeats)]
        waits, shares = [run[1] * 1e6 for run in runs], [run[2] / run[0] for run in runs]
        print(f"| {name} | {spread(waits, ',.0f')} | {spread(shares, '.2f')} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `farlist up`.")
    parser.add_argument("programs", type=Path)
    parser.add_argument("--orders", type=int, nargs="*", default=[100, 50_000])
    parser.add_argument("--repeats", type=int, default=3)
    arguments, others = parser.parse_known_args()
    program = arguments.programs / "farlist"
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run([program, "up", "--cluster", folder, "--nodes=3", "--memory-mib=256", *others], check=True)
        try:
            bench = Bench(arguments.programs, folder)
            print_rates(bench, arguments.orders, arguments.repeats)
            print_waits(bench, arguments.repeats)
        finally:
            subprocess.run([program, "down", "--cluster", folder], check=True)


if __name__ == "__main__":
    main()
