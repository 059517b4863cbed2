"""The shell gives the same answers with any --in-flight (P118), for random scripts of all its commands.

FARLIST_SEEDS=100 tries so many more seeds.
"""

import os
import random
import re
import resource
import secrets

import pytest

from test_shell_scripts import overlapped

LISTS = "abcde"
SEEDS = [1, 2, 3, *(secrets.randbits(32) for _ in range(int(os.environ.get("FARLIST_SEEDS", 0))))]


class Script:
    """Keys, tags and accounts are so few that most commands depend on the ones just before them."""

    def __init__(self, seed):
        self.random = random.Random(seed)

    def fill_in(self, form):
        number = self.random.randint
        words = {
            "LIST": lambda: self.random.choice(self.lists),
            "KEY": lambda: f"{number(1, 3)} {number(1, 2)} {number(1, 2)}",
            "PRICE": lambda: number(0, 3),
            "SMALL": lambda: number(1, 2),
            "MANY": lambda: number(1, 6),
            "STEPS": lambda: " ; ".join(self.fill_in(self.random.choice(STEPS)) for _ in range(number(1, 3))),
        }
        form = re.sub(r"\[(.*?)\]", lambda optional: self.random.choice(["", optional[1]]), form)
        return re.sub("[A-Z]+", lambda word: str(words[word[0]]()), form)

    def draw(self):
        """Each stretch has only some of the lists and forms, so that any two of those often meet."""
        lines = []
        for _ in range(6):
            self.lists = self.random.sample(LISTS, self.random.randint(2, len(LISTS)))
            forms = [STEPS[0], "batch STEPS", *self.random.sample(FORMS, 3)]
            lines += [self.fill_in(self.random.choice(forms)) for _ in range(12)]
        return lines + [f"walk {name}" for name in LISTS]

    def draw_drops(self):
        dropped = self.random.sample(LISTS, self.random.randint(0, 2))
        return [f"drop {name}" for name in dropped] + [f"create {name}" for name in self.random.sample(LISTS, 4)]


STEPS = [
    "insert LIST KEY SMALL [SMALL]",
    "cancel LIST KEY [SMALL]",
    "replace LIST KEY SMALL SMALL",
    "move LIST KEY PRICE SMALL",
    "post LIST KEY SMALL SMALL LIST PRICE",
]
FORMS = [
    *STEPS,
    "find LIST KEY",
    *["take LIST PRICE SMALL [SMALL] [into LIST SMALL]"] * 2,
    *["sweep LIST PRICE MANY [SMALL] [all] [into LIST SMALL]"] * 2,
    "walk LIST [PRICE]",
    "range LIST PRICE PRICE",
    "depth LIST PRICE",
    "look PRICE LIST [LIST]",
    "first LIST",
    "locate LIST SMALL",
    "count LIST",
    "clear LIST [SMALL] [listing]",
    "clear * SMALL [listing]",
    "create LIST",
    "drop LIST",
    "names",
    "changed 0",
    "resolve",
    "dismiss",
    "batch STEPS",
]


def answers(shell, lines):
    """The lines of each command's answer, without what differs between two clusters."""
    shell.tell("\n".join(lines))
    told = []
    for line in lines:
        rows = [shell.hear()]
        while rows[-1].startswith(("entry", "level", "name", "fill", *["self"] * line.startswith("sweep"))):
            rows.append(shell.hear())
        if line.startswith("changed"):
            rows.pop()
        told.append((line, sorted(rows) if line.startswith("clear *") else rows))
    return told


def test_the_scripts_have_every_command(up):
    *usage, _help, _quit, _ok = up().script(["help"])
    assert {line.split()[0] for line in usage} == {form.split()[0] for form in FORMS}


@pytest.mark.parametrize("seed", SEEDS)
def test_random_scripts_get_the_same_answers_beside_drops(up, seed):
    """Between scripts, another client drops lists that the shells remember, and makes some of them anew."""
    script, clusters = Script(seed), [up(), up(latency_us=200)]
    in_turn, together = clusters[0].shell(), clusters[1].shell(in_flight=script.random.choice([4, 64, 1024]))
    others = [cluster.shell() for cluster in clusters]
    for _ in range(25):
        drops, lines = script.draw_drops(), script.draw()
        assert answers(others[0], drops) == answers(others[1], drops)
        assert answers(together, lines) == answers(in_turn, lines)


@pytest.mark.long
def test_a_chain_of_moves_does_not_use_up_its_deadlines(up):
    """Together they take several deadlines."""
    shell, moves = up(latency_us=5000).shell(deadline_ms=4000, in_flight=1024), range(250)
    assert [shell.ask(line) for line in ("create a", "insert a 1 0 7 5")] == ["ok", "ok"]
    shell.tell("\n".join(f"move a 1 {time} 7 1 {time + 1}" for time in moves))
    assert [shell.hear() for _ in moves] == ["ok 5"] * len(moves)


def test_wide_lines_cost_no_more_because_more_are_in_flight(up):
    cluster, names, seconds = up(memory_mib=32), [f"book{number}" for number in range(40 * 256)], {}
    assert set(overlapped(cluster, (f"create {name}" for name in names))) == {"ok"}
    looks = ["look 1 " + " ".join(names[first : first + 256]) for first in range(0, len(names), 256)]
    for in_flight in 1, 64:
        before = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
        assert overlapped(cluster, looks, in_flight) == ["end 0"] * len(looks)
        seconds[in_flight] = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - before
    assert seconds[64] < 5 * seconds[1] + 1
