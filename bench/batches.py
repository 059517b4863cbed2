#!/usr/bin/python3
"""Times `move` and `batch` through each interface, on a cluster that it starts. Prints a table in Markdown.

PYTHONPATH=build/release/python bench/batches.py build/release/bin --latency-us 500
"""

import argparse
import asyncio
import collections
import itertools
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import farlist
import farlist.aio
from interfaces import spread

ORDERS = 4096
Key = tuple[int, int, int]


def key_before(move: int) -> Key:
    """The same keys as in batches.cc."""
    return move * 7919 % 1009, move // ORDERS, move % ORDERS


class Run:
    """So many calls on a new list, one at a time. Each way of making them gives seconds first."""

    def __init__(self, programs: Path, cluster: str, name: str, calls: int, steps: int) -> None:
        self.programs, self.cluster, self.name, self.calls, self.steps = programs, cluster, name, calls, steps
        moves = [(key_before(move), *key_before(move + ORDERS)[:2]) for move in range(calls * steps)]
        self.batches = [moves[first : first + steps] for first in range(0, len(moves), steps)]
        with farlist.connect(cluster) as client:
            client.create(name).insert_many((*key_before(order), 100) for order in range(ORDERS))

    def compiled(self, way: str) -> list[float]:
        words = [self.programs / "batches", self.cluster, self.name, way, ORDERS, self.calls, self.steps]
        return [float(word) for word in subprocess.check_output(list(map(str, words))).split()]

    def python(self) -> list[float]:
        with farlist.connect(self.cluster) as client:
            book, began = client.open(self.name), time.monotonic()
            for moves in self.batches:
                if self.steps == 1:
                    book.move(*moves[0])
                else:
                    client.batch([farlist.Move(book, *move) for move in moves])
            return [time.monotonic() - began]

    async def in_a_loop(self) -> list[float]:
        async with await farlist.aio.connect(self.cluster) as client:
            book, began = await client.open(self.name), time.monotonic()
            for moves in self.batches:
                if self.steps == 1:
                    await book.move(*moves[0])
                else:
                    await client.batch([farlist.Move(book, *move) for move in moves])
            return [time.monotonic() - began]

    def lines(self) -> Iterator[str]:
        for moves in self.batches:
            steps = ["move {} {} {} {} {} {}".format(self.name, *key, *to) for key, *to in moves]
            yield (steps[0] if self.steps == 1 else "batch " + " ; ".join(steps)) + "\n"

    def shell(self) -> list[float]:
        with tempfile.TemporaryFile("w+") as script:
            script.writelines([f"first {self.name}\n", *self.lines()])
            script.seek(0)
            line = [str(self.programs / "farlist"), "shell", "--cluster", self.cluster]
            with subprocess.Popen(line, stdin=script, stdout=subprocess.PIPE, text=True) as shell:
                assert shell.stdout and shell.stdout.readline()
                began = time.monotonic()
                assert all(answer.startswith("ok") for answer in itertools.islice(shell.stdout, self.calls))
                return [time.monotonic() - began]


WAYS = {
    "C++, `remove` and `insert`": lambda run: run.compiled("pair"),
    "C++": lambda run: run.compiled("cxx"),
    "C": lambda run: run.compiled("c"),
    "Python": Run.python,
    "asyncio": lambda run: asyncio.run(run.in_a_loop()),
    "shell": Run.shell,
}


def print_table(programs: Path, cluster: str, sizes: list[int], moves: int, repeats: int) -> None:
    figures: dict[tuple[str, int], list[float]] = collections.defaultdict(list)
    for number, (_, steps, way) in enumerate(itertools.product(range(repeats), sizes, WAYS)):
        calls = max(moves // steps, 1)
        seconds, *counts = WAYS[way](Run(programs, cluster, f"list{number}", calls, steps))
        figures[f"{way}, µs", steps].append(seconds / calls * 1e6)
        for unit, count in zip(("round trips", "bytes"), counts):
            figures[f"{way}, {unit}", steps].append(count)
    print("| one call |", " | ".join(f"{steps} moves" for steps in sizes), "|")
    print("| --- " * (len(sizes) + 1) + "|")
    for row in dict.fromkeys(row for row, _ in figures):
        print(f"| {row} |", " | ".join(spread(figures[row, steps], ",.1f") for steps in sizes), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `farlist up`.")
    parser.add_argument("programs", type=Path)
    parser.add_argument("--steps", type=int, nargs="*", default=[1, 10, 256])
    parser.add_argument("--moves", type=int, default=5120, help="in each run")
    parser.add_argument("--repeats", type=int, default=3)
    arguments, others = parser.parse_known_args()
    program = arguments.programs / "farlist"
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run([program, "up", "--cluster", folder, "--nodes=3", "--memory-mib=256", *others], check=True)
        try:
            print_table(arguments.programs, folder, arguments.steps, arguments.moves, arguments.repeats)
        finally:
            subprocess.run([program, "down", "--cluster", folder], check=True)


if __name__ == "__main__":
    main()
