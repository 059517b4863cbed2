"""Reads what tracer.h writes, and says where the calls' round trips went."""

import collections
import dataclasses
import itertools
import re
import subprocess

KINDS = ("create", "open", "insert", "cancel", "replace", "find", "scan")  # As in CallKind.
# What a call counted and no reply accounts for: a timeout, a wait for a stock of slots that others
# refill, or work that it spawned.
UNSEEN = "(no reply of its own)"
INTERRUPTED = "(refused, or late)"


@dataclasses.dataclass
class Call:
    kind: str
    outcome: str
    ended_ms: float  # From the start of the measured seconds.
    wait_ms: float
    round_trips: int
    steps: list

    def __str__(self):
        briefly = (re.sub(r"\w+::", "", step).replace(" > ", ">") for step in self.steps)
        runs = [(step, len(list(run))) for step, run in itertools.groupby(briefly)]
        steps = ", ".join(step if count == 1 else f"{step} x{count}" for step, count in runs)
        return (
            f"{self.kind} {self.outcome} at {self.ended_ms:.0f} ms, after {self.wait_ms:.0f} ms "
            f"and {self.round_trips} round trips: {steps}"
        )


def name_of(symbol):
    """`Index::propose`, from the symbol of farlist::Index::propose, whatever its arguments are."""
    names, rest = [], re.sub(r"^_ZZ?NK?", "", symbol)
    while digits := re.match(r"L?(\d+)", rest):
        end = digits.end() + int(digits[1])
        names.append(rest[digits.end() : end])
        rest = rest[end:]
    return "::".join(name for name in names if name not in ("farlist", "_GLOBAL__N_1"))


class Coroutines:
    """The coroutines of a program, by the address at which each is resumed."""

    def __init__(self, program):
        self.names = {}
        self.calls = set()  # Those that are a public call: Memory::retry, for the class Call.
        for line in subprocess.check_output(["nm", program], text=True).splitlines():
            if found := re.fullmatch(r"(\w+) [tTW] (\w+)(\.Frame\.actor|\.resume)(\.lto_priv\.\d+)?", line):
                address = int(found[1], 16)
                self.names[address] = name_of(found[2])
                if self.names[address] == "Memory::retry" and "_GLOBAL__N_14Call" in found[2]:
                    self.calls.add(address)
        if not self.calls:
            raise SystemExit(f"{program} has no symbols for its calls")

    def step(self, stack):
        """Names a round trip after the coroutine that awaited it, and that one's caller."""
        depth = next(i for i, address in enumerate(stack) if address in self.calls)
        inner = [self.names.get(address, "?") for address in stack[: min(depth, 2)]]
        return " > ".join(reversed(inner)) or INTERRUPTED

    def is_first(self, stack):
        return any(self.names.get(address) == "first_on" for address in stack)


def read_calls(folder, coroutines):
    for path in folder.glob("trace.*"):
        for line in path.read_text().split("\n")[:-1]:  # A killed process leaves half a line.
            what, *fields = line.split()
            if what == "client":
                steps, firsts = [], []
            elif what == "stack":
                stack = [int(address) for address in fields]
                steps.append(coroutines.step(stack))
                firsts.append(coroutines.is_first(stack))
            else:
                kind, outcome, ended, wait, round_trips, *numbers = fields
                taken = [steps[int(number)] for number in numbers]
                taken += [UNSEEN] * (int(round_trips) - len(taken))
                kind = "first" if numbers and firsts[int(numbers[0])] else KINDS[int(kind)]
                yield Call(kind, outcome, int(ended) / 1e6, int(wait) / 1e6, int(round_trips), taken)


def table(title, calls, rows):
    """The mean number of round trips that each of `calls` spent on each of the commonest steps."""
    if not calls:
        return ""
    counts = collections.Counter(step for call in calls for step in call.steps)
    shown = counts.most_common(rows)
    if rest := counts.total() - sum(count for _, count in shown):
        shown.append(("the rest", rest))
    lines = [f"\n{title} ({len(calls):,}), in round trips each: {counts.total() / len(calls):.1f}"]
    lines += [f"{count / len(calls):7.2f}  {step}" for step, count in shown]
    return "\n".join(lines) + "\n"
