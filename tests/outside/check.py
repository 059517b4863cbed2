#!/usr/bin/python3
"""Checks farlist's promises from outside: trades on a cluster, injects faults, judges the record.

Every kind of fault strikes at least once, however short --seconds is. The folder with the records
and logs is kept if a promise was broken. tests/README.md says what is checked.
"""

import argparse
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import textwrap
import time
from pathlib import Path

import record
from clusters import Cluster, LocalCluster, SplitCluster
from faults import Faults
from games import GAMES
from games.table import Table
from network import Network
from processes import Trader, Violation, own_pids, wait_until
from waits import JanitorsApart, TimedFaults

SHELLS = 4


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--programs", type=lambda path: Path(path).resolve(), default="build/release/bin")
    add("--seconds", type=float, default=0)
    add("--seed", type=int, default=random.getrandbits(32))
    add("--folder", help="in which to make the run's own; a minute takes about 400 MB")
    add("--keep", action="store_true", help="keep the run's folder even if all is well")
    add("--transport", choices=["shm", "tcp"], default="shm")
    add("--directory", choices=["embedded", "etcd"], default="embedded")
    add("--namespaces", action="store_true", help="tcp and etcd, with partitions; needs root")
    add("--durable", action="store_true", help="with --namespaces: disks that lose unsynced writes, and power cuts")
    add("--shared-pids", action="store_true",
        help="keep the nodes that `up` starts, instead of giving each a pid namespace of its own")
    add("--cluster", help="a new cluster of yours, whose machines you fail yourself")
    add("--nodes", type=int, default=4)
    add("--machines", type=int, default=4)
    add("--relay-columns", type=int, default=0)
    add("--latency-us", type=float, default=2)
    add("--traders", type=int, default=6)
    add("--calls-per-s", type=int, default=90_000, help="the most that all traders together send")
    add("--faults", nargs="+", metavar="NAME", help="only these, by their names in faults.py")
    add("--games", nargs="*", choices=GAMES, default=[], help="which shells play beside the traders; see games/")
    add("--fill", action="store_true", help="once, take all free memory")
    add("--lose", action="store_true", help="end by losing two machines at once")
    add("--waits", action="store_true", help="also time the calls that each fault spares; needs quiet cores")
    options = parser.parse_args()
    if options.waits and (options.fill or options.lose or options.traders < options.machines + 2):
        parser.error("--waits takes two traders more than machines, and neither --fill nor --lose")
    if options.durable and (options.lose or not options.namespaces):
        parser.error("--durable takes --namespaces, and no --lose")
    return options


def trade_through_faults(cluster, faults, table, options):
    cluster.start()
    cluster.create_lists(*record.list_names())
    cluster.start_traders()
    table.start(SHELLS if options.games else 0)
    faults.await_progress()
    end = time.monotonic() + options.seconds
    for fault in faults.deck():
        faults.inject(fault)
    if options.fill:
        faults.inject(faults.fill_memory)
    deck = []
    while time.monotonic() < end:
        deck = deck or faults.deck()
        faults.inject(deck.pop())
    faults.await_mirrors()
    faults.await_progress()
    faults.await_day_trading()
    wait_until(table.has_played, "every game has been played")
    table.stop()
    wait_until(table.read_what_is_left, "the games' lists are read")
    if options.lose:
        faults.inject(faults.lose_machines)


def read_what_is_left(cluster, faults):
    traders = cluster.with_role("trader")
    faults.strike(traders, signal.SIGTERM)
    for trader in traders:
        trader.finish()
    Trader(cluster, "reader", None, calls_per_s=0).finish()
    if not faults.loss_ns:
        faults.log(cluster.farlist("check", "--patience-s", 60).strip())


def violations_on_record(options, folder, loss_ns):
    command = [options.programs / "outside_judge", folder / "records", str(loss_ns)]
    verdict = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    print(verdict.stdout, end="")
    if verdict.returncode == 0:
        return []
    return re.findall(r"^VIOLATION, (.*)", verdict.stdout, re.M) or [f"the judge ended with {verdict.returncode}"]


def main():
    options = parse_options()
    insist = os.environ.get("FARLIST_REQUIRE_NAMESPACES")  # CI never passes by checking less.
    if options.namespaces and not Network.is_possible():
        print("SKIPPED: partitions and clock jumps need root, for network namespaces and nftables.")
        return 1 if insist else 0
    if not (options.cluster or options.shared_pids or own_pids()):
        print("WARNING: this host allows no pid namespace, so NODES SHARE PIDS with their clients.")
        if insist:
            return 1
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("Stopped."))
    folder = Path(tempfile.mkdtemp(prefix="outside-", dir=options.folder))
    (folder / "records").mkdir()
    print(f"{' '.join(sys.argv[1:])}: seed {options.seed}, in {folder}")

    def log(line):
        print(time.monotonic_ns(), line, flush=True)

    split = JanitorsApart if options.waits else SplitCluster
    kind = Cluster if options.cluster else split if options.namespaces else LocalCluster
    cluster = kind(options, folder, random.Random(options.seed))
    faults = (TimedFaults if options.waits else Faults)(cluster, log)
    table = Table({name: GAMES[name] for name in options.games}, cluster.start_shell, folder / "records")
    began, violations = time.monotonic(), []
    try:
        trade_through_faults(cluster, faults, table, options)
        read_what_is_left(cluster, faults)
    except Violation as violation:
        log(f"VIOLATION, {violation}")
        violations.append(f"after {faults.latest}, {violation}")
    finally:
        table.stop()
        cluster.stop()
    seconds = time.monotonic() - began
    complaints = list(table.complaints())[:20] + (faults.complaints() if options.waits else [])
    for complaint in complaints:
        print(f"VIOLATION, {complaint}")
    violations = violations_on_record(options, folder, faults.loss_ns) + complaints + violations
    print(" ".join(f"{name}={count}" for name, count in sorted(table.tally().items())))
    print(" ".join(f"{name}={count}" for name, count in sorted(faults.counts.items())))
    print(f"{'FAILED' if violations else 'PASSED'}: seed {options.seed}, {faults.counts.total()} faults, {seconds:.0f} s")
    if violations:
        print(textwrap.shorten(f"Cause: {violations[0]}", 300))  # Last, for logs of which only the end is kept.
    elif not options.keep:
        shutil.rmtree(folder)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
