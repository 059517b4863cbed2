"""Quiet lists get an update of any kind now and then, and `changed` is asked with old and new tokens (P141)."""

import bisect
import itertools
import random
from collections import defaultdict, deque

from .transcript import Key


class Changes:
    lists = [f"outside.quiet.{number}" for number in range(48)]

    def __init__(self):
        self.serial = itertools.count(2)
        self.tokens = deque(["0"], maxlen=300)

    def set_up(self, ask):
        pass

    def play(self, ask):
        if random.random() < 0.3:
            asked = ask(f"changed {random.choice(list(self.tokens)[-random.choice([1, 3, 30, 300]):])}")
            if asked.succeeded:
                self.tokens.append(asked.details[0])
            return
        name, other = random.sample(self.lists, 2)
        number = next(self.serial)
        lines = [f"insert {name} 1 {number} 0 9", f"post {name} 1 {number} 0 9 0 {other} 0"]
        for key, value in ask(f"walk {name} 1").entries().items():
            lines += [
                f"cancel {key}",
                f"replace {key} {value} {number + 9}",
                f"move {key} 2 {number}",
                f"batch cancel {key} ; insert {Key(other, 1, number, 0)} 9",
                f"clear {name}",
                f"take {name} 9 {random.choice([1, value])}",
            ]
        ask(random.choice(lines))

    @classmethod
    def judge(cls, calls, final):
        updates, given = defaultdict(list), {"0": 0}
        for call in sorted(calls, key=lambda call: call.began):
            if call.verb == "changed" and call.succeeded:
                given[call.details[0]] = min(given.get(call.details[0], call.ended), call.ended)
            elif call.code == "ok" and call.answer != "ok 0":
                for name in set(call.words[:2] if call.verb == "post" else call.words).intersection(cls.lists):
                    updates[name].append(call)
        for call in calls:
            if call.verb == "changed" and call.succeeded:
                for name in updates.keys() - {row.split()[1] for row in call.rows}:
                    first = bisect.bisect(updates[name], given[call.words[1]], key=lambda update: update.began)
                    if missed := next(
                        (one for one in updates[name][first : first + 9] if one.ended < call.began), None
                    ):
                        yield f"P141: {call} does not name {name} after {missed}"
