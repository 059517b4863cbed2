#!/usr/bin/python3
"""Starts many nodes on this machine, on TCP with etcd, and trades while one machine of five nodes dies.

    bench/many_nodes.py build/release/bin/farlist [--nodes 1000] [--gateways 8] [--rate 2000]

It says for each phase how many cores etcd, the nodes and the janitors used, to show what gives out first.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

WORKLOAD = Path(__file__).resolve().parent.parent / "workloads" / "thousand.toml"
NODES_OF_A_MACHINE = 5
TICKS_A_SECOND = 100


def ticks_by_role(cluster: Path) -> Counter[str]:
    """The processor time of those of the cluster's processes that are running."""
    ticks: Counter[str] = Counter()
    for process in Path("/proc").glob("[0-9]*"):
        try:
            command = (process / "cmdline").read_text().split("\0")
            if any(str(cluster) in word for word in command):
                stat = (process / "stat").read_text().rsplit(")", 1)[1].split()
                ticks["etcd" if "etcd" in Path(command[0]).name else command[1]] += int(stat[11]) + int(stat[12])
        except OSError:
            continue
    return ticks


def run_phase(name: str, command: list[str], cluster: Path, limit_s: int) -> bool:
    before, began = ticks_by_role(cluster), time.monotonic()
    done = subprocess.run(["timeout", str(limit_s), *command], capture_output=True, text=True)
    took = time.monotonic() - began
    used = ticks_by_role(cluster) - before
    cores = ", ".join(f"{role} {ticks / TICKS_A_SECOND / took:.1f}" for role, ticks in used.most_common())
    print(f"{name}: exit {done.returncode} after {took:.0f} s; cores: {cores}", flush=True)
    if done.returncode != 0:
        print(done.stderr[-1000:], flush=True)
    return done.returncode == 0


def print_report(path: Path) -> None:
    report = json.loads(path.read_text())
    updates, walks = report["updates"], report["walks"]
    waits = ", ".join(f"{updates[figure] / 1000:.0f}" for figure in ("p50_us", "p99_us", "max_us"))
    print(f"{updates['acked_per_s']:.0f} updates/s, {updates['errors']} errors; median, p99 and longest: {waits} ms")
    print(f"{walks['entries_per_s']:.0f} entries/s, {walks['errors']} errors")


def print_commonest_warnings(cluster: Path) -> None:
    warnings: Counter[str] = Counter()
    for log in cluster.rglob("*.log"):
        for line in re.findall(r"Z (?:warning|error) \S+ (.*)", log.read_text(errors="replace")):
            warnings[re.sub(r"\w*\d[\w.]*", "#", line)] += 1
    for line, count in warnings.most_common(5):
        print(f"{count:6} {line[:200]}")


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("--nodes", type=int, default=1000)
    parser.add_argument("--gateways", type=int, default=8, help="each has a connection to every node")
    parser.add_argument("--rate", type=int, default=2000, help="updates a second")
    parser.add_argument("--limit-s", type=int, default=100, help="for starting, and again for trading")
    options = parser.parse_args()

    with tempfile.TemporaryDirectory() as folder:
        cluster, report = Path(folder, "cluster"), Path(folder, "report.json")
        up = [options.program, "up", f"--cluster={cluster}", "--transport=tcp", "--directory=etcd", "--memory-mib=4"]
        up += [f"--nodes={options.nodes}", f"--machines={options.nodes // NODES_OF_A_MACHINE}"]
        floor = [options.program, "floor", str(WORKLOAD), f"--cluster={cluster}", f"--report={report}"]
        floor += [f"--set=gateways.count={options.gateways}", f"--set=gateways.rate={options.rate}"]
        floor += ["--set=checkers.count=2", f"--set=checkers.rate={options.rate}"]
        floor += ["--set=books.instruments=100", "--set=books.deepest=500"]
        try:
            went_well = (
                run_phase("start", up, cluster, options.limit_s)
                and run_phase("rest", ["sleep", "5"], cluster, options.limit_s)
                and run_phase("trade", floor, cluster, options.limit_s)
            )
            if report.exists():
                print_report(report)
            print_commonest_warnings(cluster)
            return went_well
        finally:
            subprocess.run([options.program, "down", f"--cluster={cluster}"], capture_output=True)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
