"""Load on a cluster that records every answer, and holds the record to the promises at its end."""

import itertools
import random
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor

from harness import cancels, eventually, inserts, walk_lines
from history import Call, first_impossible

# Entries that nobody touches. There are enough to lie in many homes, and so on every machine.
RESTING = {f"resting{n}": range(40) for n in range(50)}
VERBS = ["insert"] * 6 + ["cancel"] * 5 + ["find"] * 4 + ["replace"] * 4 + ["walk"]


class Traffic:
    """Shells that race on the same keys, and one that churns flat out, for a `with` block."""

    def __init__(self, cluster, shells=4, keys=24, others=0):
        """`others` is how many entries the test itself keeps in the cluster."""
        self.cluster, self.others = cluster, others
        self.shells = [cluster.shell() for _ in range(shells)]
        self.prices = range(keys)
        self.calls = defaultdict(list)
        self.answered = [0] * shells
        self.errors = Counter()
        self.values = itertools.count(1)
        self.running = True

    def __enter__(self):
        self.cluster.perform(f"create {name}" for name in ["busy", "churned", *RESTING])
        self.cluster.perform(line for name in RESTING for line in inserts(name, RESTING[name]))
        self.threads = ThreadPoolExecutor(len(self.shells) + 1)
        self.workers = [self.threads.submit(self._trade, n) for n in range(len(self.shells))]
        self.workers.append(self.threads.submit(self._churn))
        self.await_progress()
        return self

    def __exit__(self, failed, *_):
        self.running = False
        if failed:
            self.cluster.end_children()
            return
        for worker in self.workers:
            worker.result()
        self._verify()

    def await_progress(self, calls=200):
        """Until every shell has had this many more answers that were not errors."""
        targets = [count + calls for count in self.answered]

        def reached():
            for worker in self.workers:
                assert not worker.done(), worker.result()
            return all(count >= target for count, target in zip(self.answered, targets))

        eventually(reached)

    def _trade(self, index):
        chance = random.Random()
        while self.running:
            verb = chance.choice(VERBS)
            if verb == "walk":
                last_line = self._walk(self.shells[index])
            else:
                last_line = self._call(self.shells[index], verb, chance.choice(self.prices))
            if last_line.startswith("error"):
                self.errors[last_line.split()[1]] += 1
            else:
                self.answered[index] += 1

    def _call(self, shell, verb, price):
        values = ()
        if verb == "insert":
            values = (next(self.values),)
        elif verb == "replace":
            written = (c.values[-1] for c in reversed(self.calls[price]) if c.values and c.answer == "ok")
            values = (next(written, 0), next(self.values))
        began = time.monotonic_ns()
        answer = shell.ask(" ".join(map(str, [verb, "busy", price, 0, 0, *values])))
        if answer.startswith("error unknown"):
            self.calls[price].append(Call(verb, values, None, began, time.monotonic_ns()))
        elif not answer.startswith("error"):
            self.calls[price].append(Call(verb, values, answer, began, time.monotonic_ns()))
        return answer

    def _walk(self, shell):
        """What a walk says of each key must have been so at some instant of the walk."""
        began = time.monotonic_ns()
        entries, last_line = shell.walk("busy")
        ended = time.monotonic_ns()
        seen = {price: value for price, _, _, value in entries}
        assert [entry[:3] for entry in entries] == [(p, 0, 0) for p in self.prices if p in seen]
        for price in self.prices:
            if price in seen:
                self.calls[price].append(Call("find", (), f"ok {seen[price]}", began, ended))
            elif last_line == f"end {len(entries)}":
                self.calls[price].append(Call("find", (), "absent", began, ended))
        return last_line

    def _churn(self):
        """Has one list to itself, so it knows each answer, until an error leaves it in doubt."""
        shell = self.cluster.shell()
        for start in itertools.count(step=100):
            if not self.running:
                return
            prices = range(start, start + 100)
            for lines, repeated in (inserts("churned", prices), "exists"), (cancels("churned", prices), "absent"):
                shell.tell("\n".join(lines))
                for line, answer in [(line, shell.hear()) for line in lines]:
                    self._insist(shell, line, answer, repeated)

    def _insist(self, shell, line, answer, repeated):
        right = {"ok"}
        while answer.startswith("error") and "lost" not in self.errors:
            self.errors[answer.split()[1]] += 1
            if answer.startswith("error unknown"):
                right.add(repeated)
            answer = shell.ask(line)
        assert answer in right, line

    def _verify(self):
        assert set(self.errors) <= {"unknown", "unavailable"}, self.errors
        last_line = self._walk(self.cluster.shell())
        assert last_line.startswith("end")
        for price, calls in self.calls.items():
            assert first_impossible(calls) is None, f"price {price}"

        walks = self.cluster.script(f"walk {name}" for name in [*RESTING, "churned"])
        assert walks == [line for prices in [*RESTING.values(), []] for line in walk_lines(prices)]
        self.cluster.await_tidy(live=self.others + sum(map(len, RESTING.values())) + int(last_line.split()[1]))
