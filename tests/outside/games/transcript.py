"""What a shell was asked and what it said."""

import math
from collections import namedtuple
from dataclasses import dataclass

NEVER = math.inf


class Key(namedtuple("Key", "list price time id")):
    @classmethod
    def of(cls, name, words):
        return cls(name, *map(int, words[:3]))

    def __str__(self):
        return " ".join(map(str, self))


@dataclass(eq=False)
class Call:
    """If `resolve` has settled it, `answer` is the true one. If the shell died first, it is `error unknown`."""

    began: int
    ended: int
    line: str
    answer: str
    rows: list = ()  # The lines before the answer.
    own: list = ()  # The numbers after `self`, which a sweep prints before its answer.

    def __post_init__(self):
        self.words = self.line.split()
        self.verb = self.words[0]
        self.code, *self.details = self.answer.removeprefix("error ").split()
        if self.code == "self":
            self.own = [int(word) for word in self.details]
        self.succeeded = self.code in ("ok", "end")
        self.in_doubt = self.code == "unknown"

    def numbers(self):
        """Of each row."""
        return [[int(word) for word in row.split()[1:]] for row in self.rows]

    def entries(self):
        """Of a walk, as {key: value}."""
        return {Key.of(self.words[1], row): row[3] for row in self.numbers()}

    def __str__(self):
        return f"[{self.began}..{self.ended} `{self.line[:200]}`: {len(self.rows)} rows, {self.answer[:40]}]"


def present_throughout(spans, calls):
    """Yields each call with the keys whose span, of {key: (since, until)}, covers it."""
    unborn, alive = sorted(spans, key=spans.get, reverse=True), set()
    for call in sorted(calls, key=lambda call: call.began):
        while unborn and spans[unborn[-1]][0] < call.began:
            alive.add(unborn.pop())
        alive = {key for key in alive if spans[key][1] > call.began}
        yield call, {key for key in alive if spans[key][1] > call.ended}
