"""Matchers take and sweep one book into a list of fills, while makers reduce and cancel its orders.

Every record is walked before it is removed, and every call has a tag of its own. So the judge knows what each call
really took, even if its shell died, and every share of every order must be accounted for.
"""

import itertools
import random
from collections import defaultdict, deque

from .transcript import NEVER, Key, present_throughout

BOOK, FILLS = "outside.orders", "outside.fills"
PRICES = 4
ACCOUNTS = 9


class Fills:
    lists = [BOOK, FILLS]

    def __init__(self):
        self.serial = itertools.count(1)
        self.orders = deque(maxlen=20)
        self.wanted = 0  # Orders, since a matcher has found too few.

    def set_up(self, ask):
        pass

    def play(self, ask):
        turns = {self.make: 12 if self.wanted > 0 else 2, self.match: 4, self.amend: 2, self.harvest: 1}
        random.choices(list(turns), turns.values())[0](ask)

    def make(self, ask):
        self.wanted -= 1
        number = next(self.serial)
        self.orders.append(key := Key(BOOK, random.randrange(PRICES), number, number))
        ask(f"insert {key} {random.randint(1, 99)} {1 + number % ACCOUNTS}")

    def match(self, ask):
        verb, kind = random.choice([("take", ""), ("sweep", ""), ("sweep", ""), ("sweep", " all")])
        account = f" {random.randint(1, ACCOUNTS)}" * (random.random() < 0.2)
        limit, quantity = random.choice([1, PRICES]), random.randint(1, random.choice([9, 99, 999]))
        call = ask(f"{verb} {BOOK} {limit} {quantity}{account}{kind} into {FILLS} {next(self.serial)}")
        if limit == PRICES and call.answer in ("absent", "end 0"):
            self.wanted = random.choice([5, 40, 300])

    def amend(self, ask):
        for key in random.sample(orders := list(self.orders), min(1, len(orders))):
            if (found := ask(f"find {key}")).succeeded:
                less = random.randrange(value := int(found.details[0]))
                ask(f"replace {key} {value} {less}" if less % 2 else f"cancel {key} {value}")

    def harvest(self, ask):
        if records := ask(f"walk {FILLS} 64").entries():
            ask("batch " + " ; ".join(f"cancel {key}" for key in records))

    @staticmethod
    def judge(calls, final):
        return Ledger(calls, final).complaints()


class Match:
    def __init__(self, call):
        self.call, words = call, call.words
        self.limit, self.quantity, self.tag = int(words[2]), int(words[3]), int(words[-1])
        self.account = int(words[4]) if words[4].isdigit() else None
        self.is_whole = "all" in words
        rows = [list(map(int, call.details))] if call.code == "ok" else call.numbers()
        self.fills = [(Key.of(BOOK, row), row[3], row[4]) for row in rows]  # With what it took and left.
        self.records = {}  # What it took from each order, as FILLS has it.

    def check(self, is_complete):
        call, told = self.call, {key: taken for key, taken, _ in self.fills}
        if len(told) < len(self.fills) or any(left for _, _, left in self.fills[:-1]):
            yield f"P146: {call} gives {call.rows}"
        if is_complete and told.items() - self.records.items():
            yield f"P146: {call} gives {told}, but its records are {self.records}"
        if not call.in_doubt and self.records.items() - told.items():
            yield f"P146: {call} gives only {told}, but its records are {self.records}"
        total = sum((told | self.records).values())
        if total > self.quantity or self.is_whole and is_complete and total not in (0, self.quantity):
            yield f"P146: {call} has taken {total}"
        if any(key.price > self.limit or 1 + key.id % ACCOUNTS == self.account for key in told | self.records):
            yield f"P146: {call} has taken from {list(told | self.records)}"

    def check_priority(self, present):
        """`present` has the least value of each order that was there throughout."""
        filled = [key for key, _, _ in self.fills]
        within = {key: value for key, value in present.items() if key.price <= self.limit}
        is_short = sum(taken for _, taken, _ in self.fills) < self.quantity
        if self.is_whole and not filled:
            if self.call.succeeded and not self.account and sum(within.values()) >= self.quantity:
                yield f"P146: {self.call} finds too little, beside {within}"
            return
        met_itself = self.account and self.call.verb == "sweep"
        ran_out = self.call.code == "absent" or self.call.code == "end" and is_short and not met_itself
        for key in within.keys() - set(filled):
            if ran_out or filled and key < max(filled):
                yield f"P112: {self.call} passes {key}"


class Ledger:
    def __init__(self, calls, final):
        self.calls, self.final = calls + final, final
        self.matches = {call: Match(call) for call in calls if call.verb in ("take", "sweep")}
        self.inserts = {Key.of(BOOK, call.words[2:]): call for call in calls if call.verb == "insert"}

    def complaints(self):
        yield from self.read_records()
        for match in self.matches.values():
            yield from match.check(is_complete=bool(self.final))
        if self.final:
            yield from self.check_shares()
        yield from self.check_priority()

    def read_records(self):
        by_tag = {match.tag: match for match in self.matches.values()}
        for call in self.calls:
            if call.words[:2] == ["walk", FILLS]:
                for price, tag, number, taken, account in call.numbers():
                    order = Key(BOOK, price, number, number)
                    is_known = tag in by_tag and order in self.inserts and account == 1 + number % ACCOUNTS
                    if not is_known or by_tag[tag].records.setdefault(order, taken) != taken:
                        yield f"P146: {call} shows the record {price} {tag} {number} {taken} {account}"

    def check_shares(self):
        totals = defaultdict(lambda: {0})  # For each order, what its parts may add up to.

        def count(key, shares, is_sure=True):
            totals[key] = {total + shares for total in totals[key]} | (set() if is_sure else totals[key])

        for match in self.matches.values():
            for key, taken in match.records.items():
                count(key, taken)
        for key, value in next(walk for walk in self.final if walk.words[1] == BOOK).entries().items():
            count(key, value)
        for call in self.calls:
            if call.verb in ("cancel", "replace") and (call.succeeded or call.in_doubt):
                old, new, *_ = *map(int, call.words[5:]), 0
                count(Key.of(BOOK, call.words[2:]), old - new, call.succeeded)
        for key, insert in self.inserts.items():
            made = int(insert.words[5])
            if not totals[key] & ({0, made} if insert.in_doubt else {made * insert.succeeded}):
                yield f"P146: the shares of {insert} add up to {totals[key]}"

    def check_priority(self):
        last_seen = {}  # Values only fall, so the order had at least this one until then.
        for match in self.matches.values():
            for key, taken, left in match.fills:
                last_seen[key] = max(last_seen.get(key, (0, 0)), (match.call.began, taken + left))
        for walk in self.final:
            last_seen |= {key: (NEVER, value) for key, value in walk.entries().items()}
        spans = {
            key: (insert.ended, last_seen[key][0])
            for key, insert in self.inserts.items()
            if insert.succeeded and key in last_seen
        }
        for call, present in present_throughout(spans, self.matches):
            yield from self.matches[call].check_priority({key: last_seen[key][1] for key in present})
