"""Runs farlist and its rivals in turn on the same order flow, and prints medians, worst runs and
ratios. Each turn has a fresh seed, which all its systems share. journal/rivals.md explains the
choices. The rival is the valkey-server on PATH, or else redis-server. The settings scale with the
cores; the `tune-` parts try others.
"""

import argparse
import itertools
import json
import math
import os
import secrets
import statistics
import sys
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from systems import Farlist, Redis, Replay, StandingFarlist, server_name

WORKLOADS = Path(__file__).resolve().parents[2] / "workloads"
CORES = len(os.sched_getaffinity(0))


@dataclass
class Figure:
    title: str
    table: str
    key: str
    worst: Callable = max
    decimals: int = 0

    def of(self, reports):
        values = [report[self.table][self.key] for report in reports]
        return statistics.median(values), self.worst(values)


UPDATES = Figure("updates/s", "updates", "acked_per_s", worst=min)
ENTRIES = Figure("entries/s", "walks", "entries_per_s", worst=min)
P50 = Figure("p50 us", "updates", "p50_us")
P99 = Figure("p99 us", "updates", "p99_us")
P999 = Figure("p99.9 us", "updates", "p999_us")
LONGEST = Figure("longest us", "updates", "max_us")
ERRORS = Figure("errors", "updates", "errors")
ROUND_TRIPS = Figure("an insert's round trips", "inserts", "round_trips_mean", decimals=1)
P99_OF_ROUND_TRIPS = Figure("their p99", "inserts", "round_trips_p99")


@dataclass
class Part:
    title: str
    workload: str
    settings: dict
    figures: list
    systems: list  # Ratios are to the first.


def per_core(share):
    return math.ceil(share * CORES)


def redis(shards, gateways=0, checkers=0, in_flight=16384, io_threads=1, **how):
    """Each of the first three is a number for each core."""
    shards, gateways, checkers = map(per_core, (shards, gateways, checkers))
    name = f"{server_name()}, {shards} shards"
    name += f" of {io_threads} threads" if io_threads > 1 else ""
    name += f", {gateways} x {in_flight} in flight" if gateways else ""
    name += f", {checkers} checkers" if checkers else ""
    clients = {"gateways.count": gateways, "gateways.in_flight": in_flight}
    return Redis(name, clients | {"checkers.count": checkers}, shards, io_threads, **how)


def redis_on_tcp(*numbers, **how):
    return redis(*numbers, over_tcp=True, **how)


def deployed(nodes, gateways, checkers=0, in_flight=1024, is_durable=False):
    """farlist on TCP with TLS and etcd. Each of the first three is a number for each core."""
    nodes, gateways, checkers = max(3, per_core(nodes)), per_core(gateways), per_core(checkers)
    name = f"farlist, {nodes} nodes, {gateways} x {in_flight} in flight"
    name += f", {checkers} checkers" if checkers else ""
    clients = {"gateways.count": gateways, "gateways.in_flight": in_flight, "checkers.count": checkers}
    options = ("--transport", "tcp", "--directory", "etcd", *["--durable"] * is_durable)
    return StandingFarlist(name, clients | {"gateways.replaces": 0}, nodes=nodes, options=options)


def against(*rivals, **settings):
    # On 32 cores these are packed.toml's own.
    processes = {"cluster.nodes": max(3, per_core(0.25)), "gateways.count": per_core(0.5)}
    settings = processes | {"checkers.count": per_core(0.125)} | settings
    settings |= {"gateways.replaces": 0}  # As for Redis, whose gateways make none.
    return [Farlist(f"farlist, {kind}", settings, kind) for kind in ("shm", "tcp")] + list(rivals)


def rates(updates, entries):
    return {"gateways.rate": updates, "checkers.rate": entries}


def stalls(title, settings):
    systems = [StandingFarlist("lock-free"), StandingFarlist("a lock for each list", locked=True)]
    figures = [UPDATES, P50, P99, P999, LONGEST, ERRORS]
    return Part(title, "stalls.toml", settings | {"seconds": 6}, figures, systems)


FLAT_OUT = {"gateways.rate": 0, "checkers.count": 0}
WALKS_ALONE = {"gateways.count": 0, "checkers.rate": 0}
PACED = [UPDATES, ENTRIES, P50, P99, ERRORS]

PARTS = {
    "flat": Part(
        "Updates, flat out",
        "packed.toml",
        FLAT_OUT,
        [UPDATES, P99],
        # Which is best depends on the machine.
        against(redis(0.5, 0.12), redis(1, 0.18, in_flight=4096), redis(2, 0.12, in_flight=1024)),
    ),
    "full": Part(
        "2M updates/s and 10M entries/s",
        "packed.toml",
        {},
        PACED,
        against(redis(1, 0.1, 0.3)),
    ),
    "light": Part(
        "200k updates/s and 1M entries/s",
        "packed.toml",
        rates(200_000, 1_000_000),
        PACED,
        against(redis(0.4, 0.1, 0.1)),
    ),
    "walks": Part(
        "Walks, flat out",
        "packed.toml",
        WALKS_ALONE,
        [ENTRIES],
        against(redis(1, checkers=2), **{"checkers.count": per_core(0.75)}),
    ),
    "deployed-flat": Part(
        "As deployed: updates, flat out",
        "packed.toml",
        FLAT_OUT,
        [UPDATES, P99],
        [deployed(0.25, 0.5), redis_on_tcp(0.5, 0.12), redis_on_tcp(0.5, 0.12, in_flight=4096)],
    ),
    "deployed-full": Part(
        "As deployed: 2M updates/s and 10M entries/s",
        "packed.toml",
        {},
        PACED,
        [deployed(0.25, 0.5, 0.125), redis_on_tcp(0.6, 0.1, 0.3)],
    ),
    "deployed-light": Part(
        "As deployed: 200k updates/s and 1M entries/s",
        "packed.toml",
        rates(200_000, 1_000_000),
        PACED,
        [deployed(0.125, 0.125, 0.06), redis_on_tcp(0.4, 0.1, 0.1)],
    ),
    "durable": Part(
        "As deployed, and synced on two disks: updates, flat out",
        "packed.toml",
        FLAT_OUT,
        [UPDATES, P99],
        [deployed(0.25, 0.5, is_durable=True), redis_on_tcp(0.5, 0.12, is_durable=True)],
    ),
    "real": Part(
        "Orders that outbid each other, flat out",
        "../bench/real_shaped.py",
        {},
        [UPDATES, P99, ROUND_TRIPS, P99_OF_ROUND_TRIPS, ERRORS],
        [Replay("farlist, shm")],
    ),
    "stalls": stalls("Gateways pause and die, at 1M updates/s", {}),
    "light-stalls": stalls("Gateways pause and die, at 400k updates/s", rates(400_000, 2_000_000)),
}


def tuning(part, *choices, system=redis):
    tried = itertools.starmap(system, itertools.product(*choices))
    systems = list({system.name: system for system in tried}.values())  # On few cores some coincide.
    return Part(f"Tuning: {part.title}", part.workload, part.settings, part.figures, systems)


TUNINGS = {
    "tune-flat": tuning(PARTS["flat"], [0.5, 1, 2], [0.12, 0.25, 0.5], [0], [1024, 4096, 16384]),
    "tune-threads": tuning(PARTS["flat"], [0.25, 0.5], [0.25], [0], [16384], [1, 2, 4]),
    "tune-full": tuning(PARTS["full"], [0.4, 0.6, 1], [0.05, 0.1, 0.2], [0.3]),
    "tune-light": tuning(PARTS["light"], [0.2, 0.4, 0.8], [0.05, 0.1, 0.2], [0.1]),
    "tune-walks": tuning(PARTS["walks"], [0.6, 1, 1.6], [0], [1, 2, 4]),
    "tune-tcp-flat": tuning(PARTS["flat"], [0.5, 1], [0.12, 0.18, 0.25], [0], [4096, 16384], system=redis_on_tcp),
    "tune-tcp-full": tuning(PARTS["full"], [0.6, 1], [0.1, 0.2], [0.3], system=redis_on_tcp),
    "tune-deployed-flat": tuning(PARTS["flat"], [0.125, 0.25, 0.375], [0.5, 0.625], [0], [256, 1024], system=deployed),
    "tune-deployed-full": tuning(PARTS["full"], [0.125, 0.25], [0.375, 0.5], [0.125], system=deployed),
}


def measure(part, options):
    """Each system's reports. The systems take turns, so that a drift of the machine hits all."""
    systems = [system for system in part.systems if options.only in system.name]
    reports = {system.name: [] for system in systems}
    for _ in range(options.repeats):
        settings = {"warmup_seconds": 1, "seconds": 4} | part.settings | dict(options.set)
        settings["seed"] = secrets.randbits(31)
        for system in systems:
            report = system.measure(options.programs, WORKLOADS / part.workload, settings)
            if report["check"]["violations"]:
                sys.exit(f"{system.name} gave wrong answers with {settings}: {report['check']}")
            reports[system.name].append(report | {"seed": settings["seed"]})
            seen = (f"{figure.of([report])[0]:,.0f} {figure.title}" for figure in part.figures)
            print(f"  {system.name}, seed {settings['seed']}: {', '.join(seen)}", file=sys.stderr)
    return reports


def cell(figure, reports, first):
    median, worst = figure.of(reports)
    base, _ = figure.of(first)
    ratio = f" x{median / base:,.2f}" if reports is not first and base else ""
    return f"{median:,.{figure.decimals}f} ({worst:,.{figure.decimals}f}){ratio}"


def print_table(part, reports):
    first = next(iter(reports.values()))
    rows = [["", *(figure.title for figure in part.figures)]]
    rows += [[name, *(cell(f, runs, first) for f in part.figures)] for name, runs in reports.items()]
    widths = [max(map(len, column)) for column in zip(*rows)]
    rows.insert(1, ["-" * width for width in widths])
    print(f"\n### {part.title} ({Path(part.workload).name})\n")
    for row in rows:
        print("|", " | ".join(map(str.ljust, row, widths)), "|", flush=True)


def parse_options():
    parser = argparse.ArgumentParser(prog="./run bench", description=__doc__)
    add = parser.add_argument
    add("parts", nargs="*", help=f"of {', '.join(PARTS)} (all by default), or {', '.join(TUNINGS)}")
    add("--repeats", type=int, default=3, help="runs of each system; 3 by default")
    add("--only", default="", metavar="TEXT", help="only the systems whose names have this text")
    add(
        "--set",
        action="append",
        default=[],
        type=lambda text: text.partition("=")[::2],
        metavar="KEY=VALUE",
        help="overrides a key of the workloads, such as seconds=15",
    )
    add("--json", type=Path, metavar="FILE", help="where to keep every run's whole report")
    add("--programs", type=Path, required=True, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if unknown := set(options.parts) - set(PARTS | TUNINGS):
        parser.error(f"there is no part {unknown.pop()}")
    if options.repeats < 1:
        parser.error("--repeats must be at least 1")
    return options


def main():
    options = parse_options()
    print(f"On {CORES} cores. Each cell: the median of {options.repeats} runs,")
    print("(the worst run), and the median's ratio to the first row's.", flush=True)
    reports = {}
    for name in options.parts or PARTS:
        part = (PARTS | TUNINGS)[name]
        reports[name] = measure(part, options)
        if reports[name]:
            print_table(part, reports[name])
        if options.json:
            options.json.write_text(json.dumps(reports))


if __name__ == "__main__":
    main()
