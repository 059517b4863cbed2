"""Times every call of the traders that a fault spares (P8 to P11, P25). It needs cores that nobody else uses.

One fault strikes at a time. Its *spell* lasts until the cluster is whole again, and has the calls that end in it.
"""

import bisect
import contextlib
import operator
import os
import subprocess
import sys
import time
from collections import Counter
from dataclasses import dataclass, field

import record
from clusters import SplitCluster
from faults import PROOF_STEPS, Faults
from processes import wait_until

MEMORY_MIB = 32  # Of a node, so that no insert waits for a slot or a fan.
FAULT_S = 3
AFTERMATH_S = 2
BESIDE_A_CLIENT_MS = 50  # The brief's lock holder. The same holds beside a janitor, and at rest.
BESIDE_A_CLIENT_ON_DISK_MS = 250
BESIDE_A_NODE_MS = 1000
LONGEST_TIMED_WALK = 64  # Entries. A longer one may be a cursor's many batches.
SLEEPER = """
import os, time
while True:
    due = time.monotonic_ns() + 5_000_000
    time.sleep(0.005)
    if (now := time.monotonic_ns()) > due + 2_000_000:
        os.write(1, b"%d %d\\n" % (now, now - due))
"""


class JanitorsApart(SplitCluster):
    """The janitors are on the last traders' machines, which lend no memory, so that a cut can strike them alone."""

    FAKETIME = ""

    def add(self, role, number, machine, command):
        super().add(role, number, self.network.hosts[-1 - number] if role == "janitor" else machine, command)


@dataclass
class Spell:
    fault: str
    began_ns: int
    limit_ms: int
    struck: set = field(default_factory=set)
    waits_ns: list = field(default_factory=list)
    errors: Counter = field(default_factory=Counter)
    host_late_ns: int = 0  # Of a sleeper on any core. It excuses nothing.

    def slow_calls(self):
        return sum(wait > self.limit_ms * 1e6 for wait in self.waits_ns)

    def __str__(self):
        waits = sorted(self.waits_ns) or [0]
        return (
            f"{self.began_ns} {self.fault}: {len(self.waits_ns)} calls, p99 {waits[len(waits) * 99 // 100] / 1e6:.1f}"
            f" ms, longest {waits[-1] / 1e6:.1f}, {self.slow_calls()} over {self.limit_ms},"
            f" errors {dict(self.errors)}, host late by {self.host_late_ns / 1e6:.1f}"
        )


class TimedFaults(Faults):
    def __init__(self, cluster, log):
        super().__init__(cluster, log)
        cluster.memory_mib = MEMORY_MIB
        self.spells, self.ended_ns = [], 0
        self.client_limit_ms = BESIDE_A_CLIENT_ON_DISK_MS if cluster.options.durable else BESIDE_A_CLIENT_MS
        with open(cluster.folder / "lateness", "ab") as lateness:
            for core in os.sched_getaffinity(0):
                sleeper = ["taskset", "-c", str(core), sys.executable, "-c", SLEEPER]
                cluster.children.append(subprocess.Popen(sleeper, stdout=lateness))

    def faults_of_nodes(self):
        faults = [self.kill_machine, self.pause_machine, self.stutter_node]
        return faults + ([self.cut_both_ways, self.cut_inbound, self.cut_outbound] if self.cluster.network else [])

    def deck(self):
        deck = [self.rest, self.kill_trader, self.pause_trader, self.stutter_trader]
        deck += [self.kill_janitors, self.pause_janitors, *self.faults_of_nodes()]
        deck += [self.cut_client_and_janitor] if self.cluster.network else []
        if self.cluster.options.faults:
            deck = [getattr(self, name) for name in self.cluster.options.faults]
        self.random.shuffle(deck)
        return deck

    def inject(self, fault):
        if not self.spells:
            time.sleep(AFTERMATH_S)  # Of the start.
        limit_ms = BESIDE_A_NODE_MS if fault in self.faults_of_nodes() else self.client_limit_ms
        self.spells.append(Spell(fault.__name__, time.monotonic_ns(), limit_ms))
        super().inject(fault)
        self.await_mirrors()
        self.await_progress()
        time.sleep(AFTERMATH_S)
        self.ended_ns = time.monotonic_ns()

    def await_progress(self, struck=()):
        """Of updates alone. At these rates a walker rests for many seconds after a long walk."""
        for trader in self.cluster.with_role("trader"):
            goals = [updates + PROOF_STEPS for updates in trader.progress().steps[: record.BOOKS]]
            wait_until(lambda: all(map(operator.ge, trader.progress().steps, goals)), f"{trader.name} updates")

    def note_struck(self, processes):
        self.spells[-1].struck.update(process.name for process in processes)

    def hold(self, struck, machine=None):
        self.note_struck(struck)
        time.sleep(FAULT_S)

    def stutter(self, process):
        self.note_struck([process])
        super().stutter(process)

    def rest(self):
        self.hold([])

    def kill_trader(self):
        with self.killed([self.any("trader")]) as struck:
            self.hold(struck)

    def pause_trader(self):
        with self.paused([self.any("trader")]) as struck:
            self.hold(struck)

    @contextlib.contextmanager
    def cut(self, hosts=None):
        host = self.random.choice(hosts or self.cluster.machines)
        self.log(f"  {host}")
        yield self.cluster.network, host
        self.cluster.network.heal()
        self.log("  heal")

    def cut_client_and_janitor(self):
        with self.cut([janitor.machine for janitor in self.cluster.with_role("janitor")]) as (network, host):
            network.isolate([host])
            self.hold(self.processes_on(host))

    def spell_at(self, at_ns):
        place = bisect.bisect(self.spells, at_ns, key=lambda spell: spell.began_ns)
        return self.spells[place - 1] if place and at_ns < self.ended_ns else None

    def time_calls(self, path):
        trader = path.name.split("-")[0]
        for call in record.read_calls(path):
            spell = self.spell_at(call.ended_ns or call.began_ns)
            if not spell or trader in spell.struck or call.list >= record.BOOKS or call.answer == "unanswered":
                continue
            if call.answer in record.ERRORS:
                spell.errors[call.answer] += 1
            if call.ended_ns and not (call.verb == record.WALK and call.expected > LONGEST_TIMED_WALK):
                spell.waits_ns.append(call.ended_ns - call.began_ns)

    def complaints(self):
        for path in self.cluster.folder.glob("records/trader*[0-9].calls"):
            self.time_calls(path)
        for line in (self.cluster.folder / "lateness").read_text().splitlines():
            at_ns, late_ns = map(int, line.split())
            if spell := self.spell_at(at_ns):
                spell.host_late_ns = max(spell.host_late_ns, late_ns)
        for spell in self.spells:
            print(spell)
        return [f"P8 to P11, P25: {one}" for one in self.spells if one.errors or one.slow_calls() or not one.waits_ns]
