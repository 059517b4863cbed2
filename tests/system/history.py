"""Decides whether the calls on one key are linearizable.

A key's state is its value, or None when it is absent. Going through the calls' beginnings and ends
in order of time, we keep every pair of a state and the open calls that have taken effect, such that
some order explains all the answers so far.
"""

import math
from dataclasses import dataclass


@dataclass(frozen=True, eq=False)
class Call:
    verb: str  # insert, cancel, find or replace
    values: tuple  # The numbers after the key.
    answer: str  # None if it is in doubt: then it may take effect at any later time, or never.
    began: float
    ended: float

    def on(self, state):
        """The right answer in this state, and the state afterwards."""
        if self.verb == "insert":
            return ("ok", self.values[0]) if state is None else ("exists", state)
        if state is None:
            return "absent", None
        if self.verb == "cancel":
            return "ok", None
        if self.verb == "find":
            return f"ok {state}", state
        old, new = self.values
        return ("ok", new) if state == old else (f"differs {state}", state)

    def only_reads(self):
        return self.answer not in ("ok", None)


def _with_reads(state, done, open_calls):
    """A read that fits loses nothing by taking effect at once, which spares us trying both."""
    fitting = {c for c in open_calls if c.only_reads() and c.on(state)[0] == c.answer}
    return state, done | fitting


def _orders_that_finish(call, possible, open_calls):
    seen, finished = set(), set()
    unexplored = list(possible)
    while unexplored:
        state, done = situation = _with_reads(*unexplored.pop(), open_calls)
        if situation in seen:
            continue
        seen.add(situation)
        if call in done:
            finished.add((state, done - {call}))
            continue
        for update in open_calls - done:
            answer, after = update.on(state)
            if answer == "ok" and not update.only_reads():
                unexplored.append((after, done | {update}))
    return finished


def first_impossible(calls):
    """The first call whose answer no order explains, or None."""
    events = [(call.began, False, call) for call in calls]
    events += [(call.ended if call.answer else math.inf, True, call) for call in calls]
    possible = {(None, frozenset())}
    open_calls = set()
    for _, is_end, call in sorted(events, key=lambda event: event[:2]):
        if not is_end:
            open_calls.add(call)
        elif call.answer is not None:
            possible = _orders_that_finish(call, possible, open_calls)
            open_calls.remove(call)
            if not possible:
                return call
    return None
