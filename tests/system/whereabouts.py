"""Which names and lists a loss of nodes would cost, by the real placement, so that no scene rests on answers."""

import itertools
import subprocess
from collections import defaultdict

import harness

PLACEMENTS_DRAWN = 8  # Nearly all have each scene that is wanted.


class Whereabouts:
    """Of a quiet cluster, whose homes all have two copies."""

    def __init__(self, cluster):
        line = [*harness.WRAPPER, harness.BUILD / "bin/whereabouts", cluster.address]
        rows = [row.split() for row in subprocess.check_output(line, text=True).splitlines()]
        self.copies = {row[1]: set(map(int, row[2:])) for row in rows if row[0] == "home"}
        slots = defaultdict(set)
        for _, number, home in (row for row in rows if row[0] == "slot"):
            slots[number].add(home)
        self.parts = defaultdict(dict)  # The home of each name, in order. A part's head is in the home of its number.
        self.homes_of_list = {}
        for _, name, part, home, number in (row for row in rows if row[0] == "name"):
            self.parts[part][name] = home
            self.homes_of_list[name] = slots[number]

    def choose(self, count, is_wanted):
        """A `Loss` of so many nodes that is wanted, or None."""
        nodes = sorted(set().union(*self.copies.values()))
        return next(filter(is_wanted, (Loss(self, doomed) for doomed in itertools.combinations(nodes, count))), None)


class Loss:
    def __init__(self, where, nodes):
        self.nodes, self.parts = nodes, where.parts
        lost = {home for home, copies in where.copies.items() if copies <= set(nodes)}
        self.lost_names = {name for part in where.parts.values() for name, home in part.items() if home in lost}
        self.whole_lists = {name for name, homes in where.homes_of_list.items() if not homes & lost}
        # The names to which the links still lead. Hints may lead to more.
        self.linked_names = {
            name
            for number, part in where.parts.items()
            if number not in lost
            for name in itertools.takewhile(lambda name: name not in self.lost_names, part)
        }
        self.usable = self.linked_names & self.whole_lists

    def neighbours(self):
        """Each name with the next."""
        return itertools.chain(*map(itertools.pairwise, self.parts.values()))
