"""Batches and recorded fills carry quantities among three lists. So every `look` must find the same total."""

import itertools
import random

from processes import wait_until

TOTAL = 1_000_000
PRICES = 6
MOST_ENTRIES = 8  # Of a list, roughly.


class Bank:
    lists = ["outside.bank.0", "outside.bank.1", "outside.bank.2"]

    def __init__(self):
        self.serial = itertools.count(1)

    def set_up(self, ask):
        wait_until(
            lambda: ask(f"insert outside.bank.0 0 0 0 {TOTAL}").code in ("ok", "exists"), "the bank has its money"
        )

    def inserting(self, name, value):
        number = next(self.serial)
        return f"insert {name} {random.randrange(PRICES)} {number} {number} {value}"

    def play(self, ask):
        name, other, _ = names = random.sample(self.lists, 3)
        if random.random() < 0.5:
            ask(f"look {PRICES} {' '.join(names)}")
            return
        if not (entries := list(ask(f"walk {name}").entries().items())):
            return
        random.shuffle(entries)
        (key, value), *others = entries
        if len(entries) > MOST_ENTRIES:
            cancels = [f"cancel {one} {its}" for one, its in others[:4]]
            ask(f"batch replace {key} {value} {value + sum(its for _, its in others[:4])} ; {' ; '.join(cancels)}")
            return
        part, number = random.randint(1, value), next(self.serial)
        lines = [
            f"batch cancel {key} {value} ; {self.inserting(other, value)}",
            f"move {key} {random.randrange(PRICES)} {number}",
            f"take {name} {PRICES} {part} into {other} {number}",
            f"sweep {name} {PRICES} {part} {random.choice(['', 'all '])}into {other} {number}",
        ]
        if part < value:
            lines.append(f"batch replace {key} {value} {value - part} ; {self.inserting(other, part)}")
            for one, its in list(ask(f"walk {other} 1").entries().items()):
                lines.append(f"batch replace {key} {value} {value - part} ; replace {one} {its} {its + part}")
        ask(random.choice(lines))

    @staticmethod
    def judge(calls, final):
        for call in calls:
            if call.verb == "look" and call.succeeded and (total := sum(row[1] for row in call.numbers())) != TOTAL:
                yield f"P147: {call} adds up to {total}: {call.rows}"
        if final and (total := sum(sum(walk.entries().values()) for walk in final)) != TOTAL:
            yield f"P134: the bank ends with {total}"
