#!/usr/bin/env python3
"""Writes a trace for `farlist replay` that is shaped like real order flow.

The numbers below are fitted to an hour of a busy stock, which had 25 rows a second. The defaults
give one such book. Two lists make an instrument, and instrument r gets traffic in proportion to
1 / r. Books start empty, and never cross. A fill is a cancel or replace of a list's first entry.

A busier book gets more bursts, and grows deeper. Its orders live as long as the stock's, except
within the usual spread, where they go as much sooner as the book is busier. Otherwise they would
close the spread. In a quieter book all orders live longer. These two rules are assumed, not fitted.
"""

import argparse
import gc
import heapq
from array import array
from bisect import bisect_left, insort
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

MS = 1e6  # In nanoseconds.
OPENING_TIME = 34_200 * 10**9
OPENING_PRICE = 100_000  # In ticks.
TICK = 100
ID_BITS = 40
CHUNK = 1 << 14
INSERT, CANCEL, REPLACE = range(3)
CHASE = 2
OPS = ("insert", "cancel", "replace")

# A curve maps shares to values, and is geometric between them.
Curve = dict[float, float]

FITTED_RATE = 25.0  # Rows a second.
ARRIVALS_PER_ROW = 0.486  # New orders and takes.
BURST_SIZE: Curve = {0: 1, 0.35: 2, 0.55: 3, 0.8: 7, 0.9: 12, 0.98: 32, 0.995: 62, 1: 160}
GAP_MS: Curve = {0: 0.003, 0.13: 0.03, 0.34: 0.3, 0.54: 1.5, 0.74: 7, 0.92: 40, 1: 100}
QUICK_GAP = 1 * MS
WITH_TREND = 0.82  # Of the bursts, so many begin on the side that is pushing the price.
TREND_LASTS = 20_000 * MS
# In a chase, orders outbid each other by a tick or two, and those that are outbid often leave.
CHASES = 0.7  # Of the long bursts.
LONG_BURST = 12
OUTBID_LEAVES = 0.45
LEAVES_AFTER = 0.05 * MS
# The next two have a value for each mood: after a slow gap, after a quick one, and in a chase.
SAME_SIDE = (0.5, 0.64, 0.86)
# Ticks behind the burst's previous order. The other orders are placed afresh.
STEPS = (
    {-3: 0.03, -2: 0.05, -1: 0.11, 0: 0.07, 1: 0.06, 2: 0.05, 3: 0.02},
    {-2: 0.04, -1: 0.08, 0: 0.25, 1: 0.26, 2: 0.02},
    {-2: 0.07, -1: 0.4, 0: 0.18, 1: 0.12},
)
IMPROVES: Curve = {1: 0.08, 12: 0.21, 20: 0.3, 35: 0.45}  # By the spread, and linear.
SHARE_OF_SPREAD: Curve = {0: 0.01, 0.55: 0.05, 0.8: 0.12, 0.94: 0.35, 1: 0.8}
JOINS = 0.1  # Of those that do not improve.
TICKS_BEHIND: Curve = {0: 1, 0.07: 3, 0.15: 6, 0.46: 16, 0.67: 31, 0.87: 90, 0.995: 230, 1: 2000}
# Until the owner cancels: at or before the best price, up to 5 ticks behind, up to 30, and beyond.
LIFE_MS: tuple[Curve, ...] = (
    {0: 0.4, 0.05: 2, 0.14: 15, 0.22: 90, 0.5: 450, 0.7: 1100, 0.9: 8e3, 0.98: 5e4, 1: 2e5},
    {0: 0.4, 0.05: 3, 0.14: 18, 0.22: 90, 0.5: 400, 0.7: 900, 0.9: 6e3, 0.98: 3e4, 1: 2e5},
    {0: 0.4, 0.05: 3, 0.15: 14, 0.22: 80, 0.5: 700, 0.7: 2700, 0.9: 1.4e4, 0.98: 5e4, 1: 3e5},
    {0: 0.4, 0.04: 6, 0.08: 59, 0.2: 450, 0.5: 4000, 0.8: 2e4, 0.92: 8e4, 0.96: 2e6, 1: 1e8},
)
SIZE: Curve = {0: 1, 0.1: 17, 0.3: 23, 0.4: 100, 0.8: 100, 0.95: 200, 0.98: 1000, 1: 5000}
TAKES = 0.075  # Of the arrivals.
TAKES_ANOTHER = 0.25  # After it has filled a whole order.
SCARES = 0.2  # Of the orders that improve: the other side's first order is withdrawn.
FILLS_WHOLE = 0.73
AMENDED = 0.011  # Of the orders.
REPRICED = 0.096  # Of the owners' cancels.
MOVE_TICKS: Curve = {0: 2, 0.6: 2.9, 0.8: 10, 0.95: 26, 1: 100}
USUAL_SPREAD = 16  # Ticks.


def draw(rng: np.random.Generator, curve: Curve, count: int) -> NDArray[np.float64]:
    values = np.log(list(curve.values()))
    return np.exp(np.interp(rng.random(count), list(curve), values)) + 1e-9


def stream(rng: np.random.Generator, curve: Curve | None = None) -> Iterator[float]:
    """Endless draws from the curve, or even ones from 0 to 1."""
    while True:
        yield from (draw(rng, curve, CHUNK) if curve else rng.random(CHUNK)).tolist()


def arrivals(
    rng: np.random.Generator, shares: NDArray[np.float64], count: int, rate: float
) -> Iterator[tuple[float, int, int, int]]:
    """Gives the time, the burst, the list and the mood. Bursts overlap."""
    sizes = draw(rng, BURST_SIZE, count).astype(int)
    sizes = sizes[: int(np.searchsorted(sizes.cumsum(), count)) + 1]
    burst = np.repeat(np.arange(len(sizes)), sizes)
    first = (sizes.cumsum() - sizes)[burst]
    gaps = draw(rng, GAP_MS, len(burst)) * MS
    elapsed = gaps.cumsum()
    span = len(burst) / (rate * ARRIVALS_PER_ROW) * 1e9
    # Bursts wrap around, so that some are under way from the start.
    starts = rng.uniform(0, span, len(sizes))
    times = (starts[burst] + elapsed - elapsed[first]) % span
    is_chase = (sizes >= LONG_BURST) & (rng.random(len(sizes)) < CHASES)
    moods = np.where(is_chase[burst], CHASE, gaps < QUICK_GAP)
    turns = rng.random(len(burst)) > np.take(SAME_SIDE, moods)
    turned = turns.cumsum()
    # A chase keeps coming back to its side.
    turned = np.where(moods == CHASE, turns, turned - turned[first])
    instruments = rng.choice(len(shares), len(sizes), p=shares)
    _, spells = np.unique(starts // TREND_LASTS * len(shares) + instruments, return_inverse=True)
    pushes = rng.integers(2, size=len(sizes))[spells] + (rng.random(len(sizes)) > WITH_TREND)
    lists = 2 * instruments[burst] + (pushes[burst] + turned) % 2
    order = times.argsort(kind="stable")
    for at in range(0, len(order), CHUNK):
        columns = (times, burst, lists, moods)
        yield from zip(*(column[order[at : at + CHUNK]].tolist() for column in columns))


@dataclass(slots=True)
class Order:
    side: int  # The number of its list.
    price: int  # In ticks, and negative for a bid.
    born: float
    id: int
    value: int
    gateway: int

    def rank(self) -> int:
        """Greater for a better order, so that a book's busy end is the cheap one."""
        return -((self.price << ID_BITS) + self.id)


class Market:
    def __init__(self, seed: int, lists: int, rate: float, gateways: int) -> None:
        self.rng = np.random.default_rng(seed)
        self.lists, self.rate, self.gateways = lists, rate, gateways
        self.shares = 1 / np.arange(1, (lists + 1) // 2 + 1)
        self.shares /= self.shares.sum()
        self.paces: list[float] = (self.shares * rate / FITTED_RATE).tolist()
        self.books: list[list[int]] = [[] for _ in range(2 * len(self.paces))]
        self.last_bests = [-OPENING_PRICE, OPENING_PRICE + USUAL_SPREAD] * len(self.paces)
        self.orders: dict[int, Order] = {}  # Those that rest, by rank.
        self.plans: list[tuple[float, int, int]] = []  # When, the op, and the order's rank.
        self.last_id = 0
        self.times = array("d")  # For each row: when, and when its order was born.
        self.cells = array("q")  # For each row: gateway, list, op, price, id and value.
        self.chance = stream(self.rng).__next__
        self.size = stream(self.rng, SIZE).__next__
        self.behind = stream(self.rng, TICKS_BEHIND).__next__
        self.share_of_spread = stream(self.rng, SHARE_OF_SPREAD).__next__
        self.move = stream(self.rng, MOVE_TICKS).__next__
        self.lives = [stream(self.rng, curve).__next__ for curve in LIFE_MS]
        spreads = np.arange(max(IMPROVES) + 1)
        self.improves = np.interp(spreads, list(IMPROVES), list(IMPROVES.values())).tolist()

    def run(self, rows: int) -> None:
        latest: dict[int, int] = {}  # By burst and side: the rank of the last order.
        flow = arrivals(self.rng, self.shares, rows + rows // 4 + 1000, self.rate)
        for now, burst, side, mood in flow:
            while self.plans and self.plans[0][0] <= now and len(self.times) < 2 * rows:
                self.follow_plan(*heapq.heappop(self.plans), rows)
            if len(self.times) == 2 * rows:
                return
            side = min(side, self.lists - 1)
            if self.chance() < TAKES:
                self.take(now, min(side ^ 1, self.lists - 1), rows)
                continue
            last = latest.get(2 * burst + side % 2)
            price = None if last is None else self.step_from(-last >> ID_BITS, mood)
            gateway = int(self.chance() * self.gateways)
            rank = self.insert(now, side, price, int(self.size()), gateway)
            latest[2 * burst + side % 2] = rank
            if mood == CHASE and last is not None and rank > last and self.chance() < OUTBID_LEAVES:
                heapq.heappush(self.plans, (now + LEAVES_AFTER, CANCEL, last))

    def step_from(self, price: int, mood: int) -> int | None:
        left = self.chance()
        for step, share in STEPS[mood].items():
            left -= share
            if left < 0:
                return price + step
        return None

    def best(self, side: int) -> int:
        """The best price. An empty list gives its last one, or a worse one if that is too near."""
        if book := self.books[side]:
            self.last_bests[side] = -book[-1] >> ID_BITS
            return self.last_bests[side]
        other = self.books[side ^ 1]
        opposite = -other[-1] >> ID_BITS if other else self.last_bests[side ^ 1]
        return max(self.last_bests[side], USUAL_SPREAD - opposite)

    def insert(self, now: float, side: int, price: int | None, value: int, gateway: int) -> int:
        """Places the order afresh if it has no price, or would cross. Gives its rank."""
        best, opposite = self.best(side), self.best(side ^ 1)
        spread = best + opposite
        if price is None or price + opposite <= 0:
            if spread > 1 and self.chance() < self.improves[min(spread, len(self.improves) - 1)]:
                price = best - 1 - int(self.share_of_spread() * (spread - 1))
            else:
                price = best if self.chance() < JOINS else best + int(self.behind())

        behind, pace = price - best, self.paces[side // 2]
        life = self.lives[(behind > 0) + (behind > 5) + (behind > 30)]() * MS
        if pace < 1 or price + opposite < USUAL_SPREAD:
            life /= pace

        self.last_id += 1
        order = Order(side, price, now, self.last_id, value, gateway)
        rank = order.rank()
        self.orders[rank] = order
        insort(self.books[side], rank)
        heapq.heappush(self.plans, (now + life, CANCEL, rank))
        if self.chance() < AMENDED:
            heapq.heappush(self.plans, (now + life * self.chance(), REPLACE, rank))
        if behind < 0 and self.books[side ^ 1] and self.chance() < SCARES:
            heapq.heappush(self.plans, (now + LEAVES_AFTER, CANCEL, self.books[side ^ 1][-1]))
        self.note(now, INSERT, order)
        return rank

    def follow_plan(self, now: float, op: int, rank: int, rows: int) -> None:
        order = self.orders.get(rank)
        if order is None:
            return
        if op == REPLACE:
            self.reduce(now, order)
            return
        self.remove(now, order)
        if self.chance() < REPRICED and len(self.times) < 2 * rows:
            price = order.price + int(self.move()) * (1 if self.chance() < 0.5 else -1)
            self.insert(now, order.side, price, order.value, order.gateway)

    def take(self, now: float, side: int, rows: int) -> None:
        while self.books[side] and len(self.times) < 2 * rows:
            order = self.orders[self.books[side][-1]]
            if self.chance() > FILLS_WHOLE and order.value > 1:
                self.reduce(now, order)
                return
            self.remove(now, order)
            if self.chance() > TAKES_ANOTHER:
                return

    def reduce(self, now: float, order: Order) -> None:
        if order.value > 1:
            order.value = 1 + int(self.chance() * (order.value - 1))
            self.note(now, REPLACE, order)

    def remove(self, now: float, order: Order) -> None:
        book, rank = self.books[order.side], order.rank()
        del book[bisect_left(book, rank)], self.orders[rank]
        self.note(now, CANCEL, order)

    def note(self, now: float, op: int, order: Order) -> None:
        value = 0 if op == CANCEL else order.value
        self.times.extend((now, order.born))
        self.cells.extend((order.gateway, order.side, op, order.price * TICK, order.id, value))

    def write(self, path: str, expected_path: str | None) -> None:
        # Young books have fewer cancels than inserts, so time is squeezed to give the exact rate.
        squeeze = len(self.times) / 2 / self.rate * 1e9 / self.times[-2]
        times = (np.frombuffer(self.times).reshape(-1, 2) * squeeze).astype(np.int64)
        cells = np.frombuffer(self.cells, np.int64).reshape(-1, 6)
        width = len(str(len(self.paces)))
        names = [f"S{n // 2 + 1:0{width}}.{('bid', 'ask')[n % 2]}" for n in range(len(self.books))]
        with open(path, "w") as file:
            file.write("at_ns,gateway,list,op,price,time,id,value\n")
            for at in range(0, len(times), CHUNK):
                part = slice(at, at + CHUNK)
                rows = np.hstack((times[part] + OPENING_TIME, cells[part])).tolist()
                file.writelines(
                    f"{now},{gateway},{names[side]},{OPS[op]},{price},{born},{id_},{value}\n"
                    for now, born, gateway, side, op, price, id_, value in rows
                )
        if expected_path is None:
            return
        with open(expected_path, "w") as file:
            for name, book in sorted(zip(names, self.books)):
                for order in map(self.orders.__getitem__, reversed(book)):
                    born = OPENING_TIME + int(order.born * squeeze)
                    file.write(f"{name} {order.price * TICK} {born} {order.id} {order.value}\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("out", metavar="OUT.csv")
    parser.add_argument("--seed", type=int, default=1, metavar="N")
    parser.add_argument("--lists", type=int, default=2, metavar="N")
    parser.add_argument("--rows", type=int, default=90_000, metavar="N")
    parser.add_argument("--rate", type=float, default=FITTED_RATE, metavar="ROWS_PER_S")
    parser.add_argument("--gateways", type=int, default=4, metavar="N")
    parser.add_argument("--expected", metavar="FILE", help="gets the final lines LIST PRICE TIME ID VALUE")
    args = parser.parse_args()
    if min(args.lists, args.rows, args.gateways) < 1 or args.seed < 0 or not 0 < args.rate < 1e10:
        parser.error("the seed must not be negative, and the other numbers must be positive")
    gc.disable()  # There are no cycles, and searching for them would double the time.
    market = Market(args.seed, args.lists, args.rate, args.gateways)
    market.run(args.rows)
    market.write(args.out, args.expected)


if __name__ == "__main__":
    main()
