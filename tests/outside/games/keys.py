"""Batches, moves and posts race plain calls over keys that are each written once (P134 to P136, P140).

So a key has one creator and at most one remover, and each update that took effect must fit one moment.
Only a key that is known to have been there is ever removed. So an update in doubt that added one shows at the end.
"""

import bisect
import functools
import itertools
import random
from collections import defaultdict, deque

from .transcript import NEVER, Key, present_throughout

VALUE = 5
CROSSING_SUM = 8  # Orders of the two sides cross if their prices add up to no more.
POSTED_PRICES = (3, 4, 4, 4, 5)
RESTING_KEYS = 60
HOT_KEYS = 10


class Keys:
    lists = ["outside.keys.0", "outside.keys.1", "outside.keys.2", "outside.side.0", "outside.side.1"]

    def __init__(self):
        self.serial = itertools.count(1)
        self.resting = []
        self.latest = deque(maxlen=30)  # Also of updates that are still under way.

    def set_up(self, ask):
        pass

    def play(self, ask):
        turns = {
            self.insert: 3 if len(self.resting) < RESTING_KEYS else 0,
            self.batch: 4,
            self.move: 1,
            self.cancel: 1,
            self.find: 2,
            self.walk: 1,
            self.post: 3,
        }
        random.choices(list(turns), turns.values())[0](ask)

    def new_key(self, like=None):
        price = random.choice([0, 0, 1, random.randrange(50)])
        name, number = (like.list, like.id) if like else (random.choice(self.lists[:3]), random.randrange(99))
        self.latest.append(key := Key(name, price, next(self.serial), number))
        return key

    def some_resting(self, count):
        keys = self.resting[random.choice([0, -HOT_KEYS]) :]
        return random.sample(keys, min(count, len(keys)))

    def update(self, ask, line):
        update = Update(ask(line))
        gone = update.removes if update.call.succeeded else update.missed()
        self.resting = [key for key in self.resting if key not in gone] + update.adds * update.call.succeeded

    def insert(self, ask):
        steps = [f"insert {self.new_key()} {VALUE}" for _ in range(random.choice([1, 1, 3, 9]))]
        self.update(ask, "batch " * (len(steps) > 1) + " ; ".join(steps))

    def moving(self, key):
        new = self.new_key(like=key)
        return f"move {key} {new.price} {new.time}"

    def steps_for(self, key):
        cancel = f"cancel {key} {VALUE}"
        match random.randrange(10):
            case 0 | 1 | 2:
                return [self.moving(key)]
            case 3:
                return [f"replace {key} {VALUE} {VALUE}"]
            case 4:
                return [cancel]
            case 5:
                passing = self.new_key()
                return [f"insert {passing} {VALUE}", cancel, f"insert {self.new_key()} {VALUE}", f"cancel {passing}"]
        return [cancel, f"insert {self.new_key()} {VALUE}"]

    def batch(self, ask):
        if keys := self.some_resting(random.choice([1, 2, 2, 3, 5, 20])):
            self.update(ask, "batch " + " ; ".join(step for key in keys for step in self.steps_for(key)))

    def move(self, ask):
        for key in self.some_resting(1):
            self.update(ask, self.moving(key))

    def cancel(self, ask):
        for key in self.some_resting(1):
            self.update(ask, f"cancel {key}")

    def find(self, ask):
        if keys := random.choice([list(self.latest), self.some_resting(1)]):
            ask(f"find {random.choice(keys)}")

    def walk(self, ask):
        ask(f"walk {random.choice(self.lists)}")

    def post(self, ask):
        own, other = random.sample(self.lists[3:], 2)
        self.latest.append(key := Key(own, random.choice(POSTED_PRICES), next(self.serial), 0))
        posted = ask(f"post {key} {VALUE} 0 {other} {CROSSING_SUM - key.price}")
        if posted.succeeded:
            ask(f"cancel {key}")
        elif random.random() < 0.2:  # A shell that died may have left its order there.
            for stale in ask(f"walk {other}").entries():
                ask(f"cancel {stale}")

    @staticmethod
    def judge(calls, final):
        return History(calls, final).complaints()


class Update:
    """What a call would do, and between which times it can have done that."""

    def __init__(self, call):
        self.call, self.done = call, call.succeeded
        self.earliest, self.latest = call.began, NEVER if call.in_doubt else call.ended
        self.adds, self.removes, self.holds, self.steps = [], [], [], []
        for verb, name, *words in map(str.split, call.line.removeprefix("batch ").split(";")):
            self.steps.append(key := Key.of(name, words))
            if verb in ("insert", "post"):
                self.adds.append(key)
            elif verb == "replace":
                self.holds.append(key)
            elif key in self.adds:
                self.adds.remove(key)
            else:
                self.removes.append(key)
            if verb == "move":
                self.adds.append(key._replace(price=int(words[3]), time=int(words[4])))

    def missed(self):
        step = int(self.call.details[0]) if self.call.verb == "batch" and self.call.code == "absent" else 1
        return [self.steps[step - 1]] if self.call.code == "absent" else []

    def forbids(self, key):
        return self.call.verb == "post" and key.list == self.call.words[7] and key.price <= int(self.call.words[8])


class History:
    def __init__(self, calls, final):
        self.final = final
        self.reads = [call for call in calls if call.verb in ("find", "walk")] + final
        self.updates = {call: Update(call) for call in calls if call.verb not in ("find", "walk")}
        self.creator = {key: update for update in self.updates.values() for key in update.adds}
        self.remover, self.spans = {}, {}

    def complaints(self):
        yield from self.find_what_was_done()
        if not (unfit := list(self.find_moments())):
            self.find_spans()
            yield from self.check_presence()
            yield from self.check_posts()
        yield from unfit

    def sightings(self):
        for call in self.reads:
            if call.verb == "walk":
                yield from ((key, call) for key in call.entries())
            elif call.succeeded:
                yield Key.of(call.words[1], call.words[2:]), call
        for update in self.updates.values():
            if update.call.succeeded:
                yield from ((key, update.call) for key in update.removes + update.holds)

    def find_what_was_done(self):
        for key, call in self.sightings():
            creator = self.creator.get(key)
            if not creator or not (creator.done or creator.call.in_doubt):
                yield f"P134: {call} meets {key}, which nobody has made"
                continue
            seen_by = self.final[0].began - 1 if call in self.final else call.ended  # Nothing changed during those.
            creator.done, creator.latest = True, min(creator.latest, seen_by)
        for update in self.updates.values():
            call = update.call
            if call.code in ("exists", "differs"):
                yield f"P135: nothing can explain {call}"
            for key in update.removes * update.done:
                if (rival := self.remover.setdefault(key, update)) is not update:
                    yield f"P134: {key} is removed by both {call} and {rival.call}"

    def find_moments(self):
        for key, call in self.sightings():
            if key in self.remover:
                self.remover[key].earliest = max(self.remover[key].earliest, call.began)
        for call in self.reads:
            if call.verb == "find" and call.code == "absent":
                key = Key.of(call.words[1], call.words[2:])
                is_there_later = key not in self.remover or self.remover[key].earliest > call.ended
                if key in self.creator and is_there_later and not self.doubtful_cancels.get(key):
                    self.creator[key].earliest = max(self.creator[key].earliest, call.began)
        for key, remover in self.remover.items():
            if key in self.creator:
                remover.earliest = max(remover.earliest, self.creator[key].earliest)
        for update in self.updates.values():
            if update.done and update.earliest > update.latest:
                yield f"P134: {update.call} was not done at {update.earliest}, but by {update.latest}"

    @functools.cached_property
    def doubtful_cancels(self):
        """For each key, when the updates in doubt began that can have removed it without a trace."""
        times = defaultdict(list)
        for update in self.updates.values():
            if update.call.in_doubt and not update.adds:
                for key in update.removes:
                    times[key].append(update.earliest)
        return times

    def find_spans(self):
        """When each key was surely present."""
        left = {key for walk in self.final for key in walk.entries()}
        for key, creator in self.creator.items():
            until = NEVER if key in left else min(self.doubtful_cancels.get(key, [NEVER]))
            if creator.done:
                self.spans[key] = creator.latest, self.remover[key].earliest if key in self.remover else until

    def check_presence(self):
        for call, present in present_throughout(self.spans, self.reads + list(self.updates)):
            missed = set()
            if call.verb == "walk":
                keys = [Key.of(call.words[1], row) for row in call.numbers()]
                if keys != sorted(set(keys)) or set(call.entries().values()) - {VALUE}:
                    yield f"P4, P5: {call} gives {call.rows}"
                missed = {
                    key
                    for key in present.difference(keys)
                    if key.list == call.words[1] and (call.succeeded or keys and key < keys[-1])
                }
            elif call.code == "absent":
                missed = present.intersection((self.updates.get(call) or Update(call)).missed())
            elif call.verb == "post" and call.succeeded:
                missed = set(filter(self.updates[call].forbids, present))
            for key in missed:
                yield f"P134, P140: {call} misses {key} of {self.creator[key].call}"

    def check_posts(self):
        posts = sorted(
            (update for update in self.updates.values() if update.call.verb == "post"), key=lambda post: post.call.began
        )
        orders = [post for post in posts if post.done or post.call.in_doubt]
        begins, taken, near = [order.call.began for order in orders], 0, []
        for post in posts:
            begun = bisect.bisect(begins, post.call.ended)
            near, taken = near + orders[taken:begun], max(taken, begun)
            near = [order for order in near if self.gone_by(order.adds[0]) > post.call.began]
            rivals = [order for order in near if post.forbids(order.adds[0]) and order.call.began < post.call.ended]
            if post.call.code == "crosses" and not rivals:
                yield f"P140: {post.call} had nothing to cross"
            for rival in rivals:
                if post.done and rival.done and self.outlasts(post, rival) and self.outlasts(rival, post):
                    yield f"P140: both {post.call} and {rival.call} rest"

    def gone_by(self, key):
        return self.remover[key].latest if key in self.remover else NEVER

    def outlasts(self, post, rival):
        return self.spans[post.adds[0]][1] > rival.latest
