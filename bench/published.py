#!/usr/bin/python3
"""Measures each workload of docs/performance.md once, with fresh seeds. It is meant for 32 idle cores.

Arguments choose some of the rows. Waits are in milliseconds.
"""

import json
import random
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
PROGRAMS = ROOT / "build/release/bin"

SHORT = "warmup_seconds=1 seconds=4"
FLAT_OUT = f"packed {SHORT} gateways.rate=0 checkers.count=0"
DEEP = f"{FLAT_OUT} gateways.in_flight=1024"
CALM = f"packed {SHORT} gateways.rate=50000 checkers.rate=250000"
# A workload, followed by overrides of its keys and by options of `floor`.
FLOORS = {
    "lone": f"lone {SHORT}",
    "paced": "packed seconds=6",
    "flat": FLAT_OUT,
    "deep": DEEP,
    "fills": f"{FLAT_OUT} gateways.fills=0.3",
    "resting": f"{FLAT_OUT} gateways.cancel_young=0",
    "tcp": f"{DEEP} --transport=tcp",
    "overload": f"packed {SHORT} gateways.rate=20000000 checkers.count=0",
    "walks": f"packed {SHORT} gateways.count=1 gateways.rate=10000 checkers.count=20 checkers.rate=0",
    "storm": f"storm {SHORT}",
    "stalls": "stalls seconds=6",
    "faults": "faults",
    "big": "big",
    "thousand": "thousand",
    "half": "harlow seconds=10 gateways.rate=1000000 checkers.rate=5000000",
    "harlow": "harlow seconds=10",
}
DEPLOYED = "--transport=tcp --directory=etcd"
# These run on a cluster of eight nodes that `up` starts: its options, and then as above.
STANDING = {
    "slow": ("--latency-us=5000", "slow"),
    "deployed-lone": (DEPLOYED, FLOORS["lone"]),
    "deployed-calm": (DEPLOYED, CALM),
    "deployed-flat": (DEPLOYED, DEEP),
    "deployed-mixed": (DEPLOYED, f"packed {SHORT} gateways.in_flight=1024 gateways.rate=1000000 checkers.rate=5000000"),
    "deployed-faults": (DEPLOYED, "faults gateways.rate=50000 checkers.rate=100000"),
    "disk-calm": (f"{DEPLOYED} --durable", CALM),
    "disk-flat": (f"{DEPLOYED} --durable", DEEP),
}


def output_of(program: str, *arguments: object) -> str:
    return subprocess.check_output([PROGRAMS / program, *map(str, arguments)], text=True).strip()


@contextmanager
def cluster(*options: str) -> Iterator[str]:
    with tempfile.TemporaryDirectory() as folder:
        output_of("farlist", "up", "--cluster", folder, "--memory-mib=256", *options)
        try:
            yield folder
        finally:
            output_of("farlist", "down", "--cluster", folder)


def summary(report: dict[str, Any]) -> str:
    updates, walks = report["updates"], report["walks"]
    waits = "/".join(f"{updates[name] / 1e3:.4g}" for name in ("p50_us", "p99_us", "max_us"))
    trips = "+".join(f"{report[kind]['round_trips_mean']:.2f}" for kind in ("inserts", "cancels"))
    return (
        f"{updates['acked_per_s'] / 1e6:.3f}M/s walks {walks['entries_per_s'] / 1e6:.1f}M/s waits {waits} "
        f"trips {trips} errors {updates['errors']}+{walks['errors']} "
        f"leaked {report['memory']['leaked_slots']} wrong {report['check']['violations']}"
    )


def floor(workload: str, *changes: str) -> str:
    options = [change if change.startswith("--") else f"--set={change}" for change in changes]
    with tempfile.NamedTemporaryFile() as report:
        options += [f"--seed={random.getrandbits(31)}", f"--report={report.name}"]
        command = [str(PROGRAMS / "farlist"), "floor", str(ROOT / f"workloads/{workload}.toml"), *options]
        complaint = subprocess.run(command, capture_output=True, text=True, check=False).stderr
        text = Path(report.name).read_text()
    return summary(json.loads(text)) if text else f"failed: {complaint.strip()[-200:]}"


def measure(row: str) -> str:
    if row in STANDING:
        options, workload = STANDING[row]
        with cluster("--nodes=8", *options.split()) as folder:
            return floor(*workload.split(), f"--cluster={folder}")
    if row == "matchers":
        with cluster("--nodes=3") as folder:
            return "; ".join(f"{n}: {output_of('matchers', folder, f'book{n}', n, 30000)}" for n in (1, 8))
    return floor(*FLOORS[row].split())


if __name__ == "__main__":
    rows = [*FLOORS, *STANDING, "matchers"]
    if not set(sys.argv[1:]) <= set(rows):
        sys.exit(f"{__doc__}The rows are: {' '.join(rows)}")
    for name in sys.argv[1:] or rows:
        print(f"{name}: {measure(name)}", flush=True)
