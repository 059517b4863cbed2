"""Orders are re-priced while others take, sweep, post, clear and look for the first (P112, P115, P140, P146).

An order keeps its id through all its moves, and no id is used twice. So it is one order, which is present from its
insert until the last call that met it, at one of the keys that it can have had. Only fills change its value.
"""

import itertools
import math
import random
from collections import defaultdict

from .transcript import NEVER, Key, present_throughout

BOOK, BIDS, FILLS = "outside.quotes", "outside.bids", "outside.trades"
PRICES = 4
ACCOUNTS = 3
MOST_ORDERS = 4
LARGE = 10**9  # No fills use up such an order, and no sweep finds a thousand of them.


class Quotes:
    lists = [BOOK, BIDS, FILLS]

    def __init__(self):
        self.serial = itertools.count(1)
        self.orders = {}  # The last known key of each id.

    def set_up(self, ask):
        pass

    def play(self, ask):
        turns = {
            self.make: 20 if len(self.orders) < MOST_ORDERS else 0,
            self.move: 24,
            self.amend: 6,
            self.match: 16,
            self.post: 4,
            self.first: 4,
            self.clear: 1,
            self.survey: 1,
        }
        random.choices(list(turns), turns.values())[0](ask)

    def new_key(self, number):
        return Key(BOOK, random.randrange(PRICES), next(self.serial), number)

    def some_order(self):
        orders = list(self.orders.values())
        return random.sample(orders, min(1, len(orders)))

    def note(self, call, key):
        if call.succeeded:
            self.orders[key.id] = key

    def make(self, ask):
        key = self.new_key(next(self.serial))
        self.note(ask(f"insert {key} {random.choice([LARGE, LARGE, 20])} {account_of(key)}"), key)

    def move(self, ask):
        for key in self.some_order():
            new = self.new_key(key.id)
            self.note(ask(f"move {key} {new.price} {new.time}"), new)

    def amend(self, ask):
        for key in self.some_order():
            if (found := ask(f"find {key}")).succeeded:
                new, value = self.new_key(key.id), found.details[0]
                self.note(ask(f"batch cancel {key} {value} ; insert {new} {value} {account_of(key)}"), new)

    def match(self, ask):
        account = f" {random.randint(1, ACCOUNTS)}" * (random.random() < 0.3)
        into = f" into {FILLS} {next(self.serial)}" * (random.random() < 0.3)
        verb, quantity, kind = random.choice(
            [("take", 1, ""), ("sweep", 30, ""), ("sweep", 30, " all"), ("sweep", 1000 * LARGE, " all")]
        )
        ask(f"{verb} {BOOK} {random.choice([1, PRICES])} {quantity}{account}{kind}{into}")

    def post(self, ask):
        key = Key(BIDS, 0, next(self.serial), 0)
        if ask(f"post {key} 1 0 {BOOK} {random.randrange(PRICES)}").succeeded:
            ask(f"cancel {key}")

    def first(self, ask):
        ask(f"first {BOOK}")

    def clear(self, ask):
        ask(f"clear {BOOK} {random.randint(1, ACCOUNTS)} listing")
        self.survey(ask)

    def survey(self, ask):
        """It also forgets the orders that are gone, and makes room for records."""
        if (walk := ask(f"walk {BOOK}")).succeeded:
            self.orders = {key.id: key for key in walk.entries()}
        ask(f"clear {FILLS}")

    @staticmethod
    def judge(calls, final):
        return Book(calls + final).complaints()


def account_of(key):
    return 1 + key.id % ACCOUNTS


def fills_of(call):
    """Each key, with what was taken from it and what was left."""
    rows = [list(map(int, call.details))] if call.code == "ok" else call.numbers()
    return [(Key.of(BOOK, row), row[3], row[4]) for row in rows]


def own_order_of(call):
    """The key at which a take or a sweep has stopped, and its value if the answer has that."""
    key, value = call.own[:3], call.own[3:]
    return [(Key.of(BOOK, key), *(value or [None]))] if key else []


class Order:
    def __init__(self):
        self.made = {}  # For each key, the call that can have put the order there.
        self.left = {}  # For each key, by when the order had surely left it.
        self.values = set()  # That the insert and the fills have given it.
        self.sightings = []  # Each is a call, a key, and the value that it found or left, if it tells that.
        self.since = NEVER

    def keys_during(self, call):
        return [key for key, maker in self.made.items() if maker.began < call.ended and self.is_left(key) > call.began]

    def is_left(self, key):
        return self.left.get(key, NEVER)

    def last_met(self):
        return max((call.began for call, _, _ in self.sightings), default=0)


class Book:
    def __init__(self, calls):
        self.calls = [call for call in calls if BOOK in call.words]
        self.orders = defaultdict(Order)
        matches = (call for call in self.calls if call.verb in ("take", "sweep"))
        self.untold_from = min((call.began for call in matches if call.in_doubt), default=NEVER)
        for call in self.calls:
            self.read(call)

    def read(self, call):
        words = call.line.removeprefix("batch ").split()
        if call.verb == "insert" and (call.succeeded or call.in_doubt):
            order = self.orders[(key := Key.of(BOOK, words[2:])).id]
            order.made[key], order.values = call, order.values | {int(words[5])}
            order.since = call.ended if call.succeeded else NEVER
        elif call.verb in ("move", "batch") and (call.succeeded or call.in_doubt):
            order = self.orders[(old := Key.of(BOOK, words[2:])).id]
            price, time = words[5:7] if call.verb == "move" else words[9:11]
            order.made[Key(BOOK, int(price), int(time), old.id)] = call
            if call.succeeded:
                order.left[old] = call.ended
                self.sight(call, old, int(call.details[0] if call.verb == "move" else words[5]))
        elif call.verb in ("take", "sweep"):
            for key, taken, left in fills_of(call):
                self.sight(call, key, taken + left)
                self.sight(call, key, left)
                self.orders[key.id].values.add(left)
            for key, value in own_order_of(call):
                self.sight(call, key, value)
        elif call.verb in ("walk", "clear"):
            for key, value in call.entries().items():
                self.sight(call, key, value)
        elif call.verb == "first" and call.succeeded:
            self.sight(call, Key.of(BOOK, call.details), int(call.details[3]))
        elif call.verb == "find" and call.succeeded:
            self.sight(call, Key.of(BOOK, words[2:]), int(call.details[0]))
        elif call.code == "differs":
            self.sight(call, Key.of(BOOK, words[2:]), int(call.details[-1]))

    def sight(self, call, key, value):
        self.orders[key.id].sightings.append((call, key, value))

    def complaints(self):
        for order in self.orders.values():
            yield from self.check_sightings(order)
        spans = {number: (order.since, order.last_met()) for number, order in self.orders.items()}
        for call, present in present_throughout(spans, self.calls):
            if call.code == "exists":
                yield f"P135, P146: {call} meets a key that nobody has used"
            if call.verb in ("take", "sweep", "first", "post", "clear"):
                # The order was never behind the last of its keys.
                keys = (max(self.orders[number].keys_during(call), default=None) for number in present)
                yield from self.check_reader(call, [key for key in keys if key])

    def check_sightings(self, order):
        """Every key and value in an answer was true at some moment of its call."""
        for call, key, value in order.sightings:
            maker = order.made.get(key)
            if not maker or maker.began > call.ended or order.is_left(key) < call.began:
                yield f"P134: {call} meets {key}, where the order was not"
            if value is not None and value not in order.values and call.ended < self.untold_from:
                yield f"P134: {call} gives {key} the value {value}, which it never had"
        told = [(call, value) for call, _, value in order.sightings if value is not None]
        ended = sorted(told, key=lambda one: one[0].ended, reverse=True)
        least, witness = math.inf, None
        for call, value in sorted(told, key=lambda one: one[0].began):
            while ended and ended[-1][0].ended < call.began:
                earlier, its = ended.pop()
                least, witness = (its, earlier) if its < least else (least, witness)
            if value > least:
                yield f"P134: {call} finds {value}, after {witness} has told of {least}"

    def check_reader(self, call, present):
        if call.verb == "clear":
            passed = [key for key in present if call.succeeded and account_of(key) == int(call.words[2])]
        elif call.verb == "post":
            passed = [key for key in present if call.succeeded and key.price <= int(call.words[8])]
        elif call.verb == "first":
            found = Key.of(BOOK, call.details) if call.succeeded else None
            passed = [key for key in present if call.code == "absent" or found and key.id != found.id and key < found]
        else:
            passed = self.passed_by_match(call, [key for key in present if key.price <= int(call.words[2])])
        if call.verb in ("sweep", "clear") and len({row[2] for row in call.numbers()}) < len(call.rows):
            yield f"P115, P146: {call} has an order twice: {call.rows}"
        for key in passed:
            yield f"P112, P115, P140, P146: {call} passes order {key.id}, which was never behind {key}"

    def passed_by_match(self, call, within):
        fills, own, quantity = fills_of(call), own_order_of(call), int(call.words[3])
        met = [key for key, *_ in fills + own]
        others = [key for key in within if key.id not in {one.id for one in met}]
        if "all" in call.words and not fills:
            before = [key for key in others if not own or key < max(met)]
            least = sum(min(self.orders[key.id].values) for key in before)
            return before if call.succeeded and least >= quantity and call.ended < self.untold_from else []
        is_short = call.code == "end" and not own and sum(taken for _, taken, _ in fills) < quantity
        return [key for key in others if call.code == "absent" or is_short or met and key < max(met)]
