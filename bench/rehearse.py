#!/usr/bin/env python3
"""Rehearses separate machines and their slow network on one machine, in about 30 s on 8 cores.

    bench/rehearse.py 200 1
    bench/rehearse.py 32 7 --set gateways.count=400

`32` is the whole share of 32 machines of Harlow's floor. `200` is the four busiest lists of the
full floor, at their full rate and with all 400 gateways. Exits with 1 on a wrong answer, and with 2
if the floor could not run. docs/performance.md explains the output.
"""
import argparse
import json
import os
import pathlib
import re
import signal
import struct
import subprocess
import sys
import tempfile
import time

from rehearsal import tracing

ROOT = pathlib.Path(__file__).resolve().parent.parent
NODES = 4
# Separate machines take about two seconds to agree on the start, hence the rest.
COMMON = f"cluster.nodes={NODES} rest_seconds=2 warmup_seconds=2 seconds=4 gateways.in_flight=512"
SHARES = {
    "32": "gateways.count=64 gateways.rate=320000 checkers.count=96 checkers.rate=1600000",
    "200": "books.instruments=4 books.sides=1 gateways.count=400 gateways.rate=229000 "
    "checkers.count=16 checkers.rate=267000",
}
TRADING = re.compile(r"Trading: (\S+) s to warm up, (\S+) s measured")
START_DELAY_S = 0.1  # The floor trades this long after it says so.
LAST_CALLS_S = 0.3  # The network stays slow for the calls that are open at the end.


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    option = parser.add_argument
    option("machines", choices=SHARES)
    option("seed", type=int)
    option("--set", action="append", default=[], metavar="KEY=VALUE", help="as for `farlist floor`")
    option("--delay-us", type=int, default=8000, help="of every message; 8000")
    option("--jitter-us", type=int, default=4000, help="the most that is added at random; 4000")
    option("--slowdown", type=int, default=3, help="how many times more slowly time passes; 3")
    option("--memory-mib", type=int, default=1024, help="of each of the four nodes; 1024")
    option("--rows", type=int, default=10, help="of each table; 10")
    option("--report", type=pathlib.Path, help="keeps the floor's report")
    option("--trace", type=pathlib.Path, help="keeps every traced call, slowest first")
    option("--program", type=pathlib.Path, default=ROOT / "build/release/bin/farlist_rehearsal")
    arguments = parser.parse_args()
    if arguments.slowdown < 1 or min(arguments.delay_us, arguments.jitter_us) < 0:
        parser.error("the slowdown is at least 1, and no time is negative")
    if not arguments.program.exists():
        parser.error(f"{arguments.program} is missing: build the target farlist_rehearsal")
    return arguments


def set_stage(folder, arguments):
    """Writes the struct Stage of rehearsal/stage.h, with no act yet."""
    network = arguments.slowdown, arguments.delay_us * 1000, arguments.jitter_us * 1000
    (folder / "stage").write_bytes(struct.pack("6q", 0, 0, 0, *network))


def begin_act(folder, warmup_s, measured_s):
    """The act begins a little in the future, so that no process sees its clock go back."""
    now = time.monotonic_ns()
    begins, traced_from, ends = (
        now + int((START_DELAY_S + seconds) * 1e9)
        for seconds in (0, warmup_s, warmup_s + measured_s + LAST_CALLS_S)
    )
    with open(folder / "stage", "r+b") as stage:
        os.pwrite(stage.fileno(), struct.pack("2q", ends, traced_from), 8)
        os.pwrite(stage.fileno(), struct.pack("q", begins), 0)


def trade(folder, arguments, report):
    """Returns the floor's exit status, and all that it said."""
    command = [arguments.program, "floor", ROOT / "workloads/harlow.toml", "--cluster", folder / "cluster"]
    command += ["--seed", str(arguments.seed), "--report", report]
    for setting in [*COMMON.split(), *SHARES[arguments.machines].split(), *arguments.set]:
        command += ["--set", setting]
    said = ""
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as floor:
        try:
            for line in floor.stdout:
                said += line
                if trading := TRADING.match(line):
                    begin_act(folder, float(trading[1]), float(trading[2]))
        except BaseException:
            floor.terminate()
            raise
    return floor.returncode, said


def rehearse(folder, arguments, report):
    cluster = ["--cluster", folder / "cluster"]
    up = ["up", *cluster, "--nodes", str(NODES), "--memory-mib", str(arguments.memory_mib)]
    try:
        if subprocess.run([arguments.program, *up], stdout=subprocess.DEVNULL, check=False).returncode:
            return 2, ""
        return trade(folder, arguments, report)
    finally:
        subprocess.run([arguments.program, "down", *cluster], stdout=subprocess.DEVNULL, check=False)


def summary(report, calls, rows):
    updates, inserts, walks = report["updates"], report["inserts"], report["walks"]
    answered = [call for call in calls if call.outcome == "ok" and call.round_trips > 0]
    round_trips = sorted(call.wait_ms / call.round_trips for call in answered) or [0]
    busy = report["hosts"][0]
    text = (
        f"wrong answers {report['check']['violations']}, errors {updates['errors']} of updates "
        f"and {walks['errors']} of walks\n"
        f"a round trip takes {round_trips[len(round_trips) // 2]:.1f} ms, "
        f"with {busy['busy_cores']:.0f} of the machine's {busy['cores']} cores busy\n"
        f"updates: {updates['acked_per_s']:,.0f}/s, p99 {updates['p99_us'] / 1e3:.0f} ms, "
        f"p99.9 {updates['p999_us'] / 1e3:.0f} ms, longest {updates['max_us'] / 1e3:.0f} ms\n"
        f"an insert's round trips: mean {inserts['round_trips_mean']:.2f}, "
        f"p99 {inserts['round_trips_p99']:.0f}, most {inserts['round_trips_max']:.0f}\n"
        f"walks: {walks['entries_per_s']:,.0f} entries/s, "
        f"{walks['entries_per_round_trip']:.0f} entries a round trip\n"
    )
    for kind in ("insert", "cancel"):
        slowest = [call for call in answered if call.kind == kind]
        slowest = slowest[: -(-report[kind + "s"]["count"] // 100)]
        text += tracing.table(f"The slowest 1% of {kind}s", slowest, rows)
    text += tracing.table("Walks' batches", [call for call in answered if call.kind == "scan"], rows)
    for kind, outcome in sorted({(call.kind, call.outcome) for call in calls if call.outcome != "ok"}):
        failed = [call for call in calls if (call.kind, call.outcome) == (kind, outcome)]
        text += tracing.table(f"Calls of {kind} that ended `{outcome}`", failed, rows)
    return text


def main():
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))  # The cluster must still be taken down.
    coroutines = tracing.Coroutines(arguments.program)
    with tempfile.TemporaryDirectory(prefix="farlist-rehearsal-") as name:
        folder = pathlib.Path(name)
        os.environ["FARLIST_STAGE"] = name
        set_stage(folder, arguments)
        (folder / "calls").write_text(" ".join(map(str, coroutines.calls)))
        report = folder / "report.json"
        status, said = rehearse(folder, arguments, report)
        if status != 0:
            print(said, file=sys.stderr)
        if not report.exists():
            return 2
        if arguments.report:
            arguments.report.write_bytes(report.read_bytes())
        calls = sorted(tracing.read_calls(folder, coroutines), key=lambda call: -call.round_trips)
        if arguments.trace:
            arguments.trace.write_text("".join(f"{call}\n" for call in calls))
        print(summary(json.loads(report.read_text()), calls, arguments.rows), end="")
        return status if status in (0, 1) else 2


if __name__ == "__main__":
    sys.exit(main())
