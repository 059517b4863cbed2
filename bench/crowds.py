#!/usr/bin/env python3
"""Runs the wind tunnel's scenes of crowds, and prints a row for each run.

    bench/crowds.py WIND_TUNNEL [SCENE]... [--seeds 1 2 3] [--keep FOLDER] [KEY=VALUE]...

Without --seeds it draws a fresh one. A run may take 10 GB, and a minute on eight cores.
Exits with 1 if a run misses its scene's limits, or gives a wrong answer.
"""
import argparse
import dataclasses
import json
import pathlib
import random
import subprocess
import sys
import tempfile
from typing import Any, Optional

ROOT = pathlib.Path(__file__).resolve().parent.parent
BUSIEST = "workloads/harlow.toml --busiest 1 seconds=8"
CALM = f"{BUSIEST} --round-trip-ms 20 --ramp-s 2 warmup_seconds=4"
ROUGH = f"{BUSIEST} --round-trip-ms 24 --jitter 0.8 --slow-machines 1 --slow-ms 40 warmup_seconds=0"


@dataclasses.dataclass
class Scene:
    arguments: str
    failing: Optional[float] = None  # The share of updates that may fail.
    p99: Optional[int] = None  # In round trips.
    bytes: Optional[int] = None  # For an update.


SCENES = {
    "calm": Scene(CALM, failing=0, p99=10, bytes=3500),
    "rough": Scene(ROUGH, failing=1e-5),
    "shallow": Scene(f"{ROUGH} books.deepest=400", failing=1e-4),
    "small": Scene(f"{CALM} cluster.memory_mib=16", failing=1e-4),
    "tick": Scene(f"{CALM} gateways.clock_tick_us=100000", failing=1e-4),
    "stall": Scene(f"{CALM} --stall-ms 1000 --stall-at-s 2"),
    # Twice as many rivals in a round trip, and time for half as many round trips.
    "far": Scene(f"{BUSIEST} --round-trip-ms 45 --ramp-s 2 warmup_seconds=4"),
    # Bytes lengthen the round trip.
    "narrow": Scene(f"{BUSIEST} --round-trip-ms 20 warmup_seconds=0 --node-mb-s 22"),
    "storm": Scene("workloads/storm.toml warmup_seconds=2 seconds=4 gateways.in_flight=1"),
    "flow": Scene("bench/tunnel/replay.toml --round-trip-ms 2 --speed 0 --play {trace}"),
}
HEAD = "scene       seed   updates  errors   p99 ms  p99 trips" "  insert (p99)  fill     KB  messages  fans/s"


def run(program: str, arguments: list[str], stem: pathlib.Path) -> Any:
    """Gives the report, or None if the tunnel has failed or found a wrong answer."""
    report = stem.with_suffix(".json")
    with open(stem.with_suffix(".txt"), "w") as output:
        command = [program, *arguments, "--trace", "--report", str(report)]
        done = subprocess.run(command, cwd=ROOT, stdout=output, stderr=subprocess.STDOUT)
    if done.returncode == 0:
        return json.loads(report.read_text())
    print(*stem.with_suffix(".txt").read_text().splitlines()[-8:], sep="\n")
    return None


def judge(name: str, seed: int, report: Any) -> bool:
    """Prints the run's row, and gives whether it is within the scene's limits."""
    updates, inserts, fabric = report["updates"], report["inserts"], report["fabric"]
    count = round(updates["acked_per_s"] * report["seconds"]) + updates["errors"]
    scene = SCENES[name]
    figures = [
        ("errors", updates["errors"] / count, scene.failing),
        ("p99", updates["round_trips_p99"], scene.p99),
        ("bytes", fabric["bytes_per_update"], scene.bytes),
    ]
    missed = [what for what, figure, most in figures if most is not None and figure > most]
    fans = report["clients"]["gateways"]["fans_laid"] / report["seconds"]
    print(
        f"{name:8} {seed:7} {count:9} {updates['errors']:7} {updates['p99_us'] / 1000:8.0f}"
        f" {updates['round_trips_p99']:10} {inserts['round_trips_mean']:7.2f}"
        f" ({inserts['round_trips_p99']:3}) {report['fills']['round_trips_mean']:5.1f}"
        f" {fabric['bytes_per_update'] / 1000:6.2f} {fabric['messages_per_update']:9.1f}"
        f" {fans:7.0f}",
        *(["MISSED", *missed] if missed else []),
        flush=True,
    )
    return not missed


def main() -> int:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("program", type=pathlib.Path)
    parser.add_argument("words", nargs="*")
    parser.add_argument("--seeds", type=int, nargs="+", default=[random.randrange(10**6)])
    parser.add_argument("--keep", type=pathlib.Path)
    options = parser.parse_intermixed_args()
    overrides = [word for word in options.words if "=" in word]
    names = [word for word in options.words if "=" not in word] or list(SCENES)
    if unknown := set(names) - set(SCENES):
        parser.error(f"{unknown.pop()} is none of {', '.join(SCENES)}")

    passed = True
    print(HEAD, flush=True)
    with tempfile.TemporaryDirectory() as scratch:
        folder = (options.keep or pathlib.Path(scratch)).resolve()
        folder.mkdir(parents=True, exist_ok=True)
        trace = folder / "flow.csv"
        if "flow" in names:
            subprocess.run([sys.executable, ROOT / "bench/real_shaped.py", trace], check=True)
        for name in names:
            for seed in options.seeds:
                arguments = [word.format(trace=trace) for word in SCENES[name].arguments.split()]
                arguments += [f"seed={seed}", *overrides]
                report = run(str(options.program.resolve()), arguments, folder / f"{name}-{seed}")
                passed &= report is not None and judge(name, seed, report)
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
