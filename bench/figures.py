#!/usr/bin/env python3
"""Runs floors with fresh seeds and prints the main figures of each on one line.

    bench/figures.py lone storm 'packed gateways.rate=0 checkers.count=0' 'packed tcp'

Each argument is a workload's name, followed by overrides of its keys or by a transport. Waits
are p50/p99/p99.9/longest, and trips are mean/p99/most, of inserts + cancels. `busiest` gives the
busiest node's share of all verbs, and the number of nodes that hold the deepest list.
"""
import json
import pathlib
import random
import subprocess
import sys
import tempfile
import time

ROOT = pathlib.Path(__file__).resolve().parent.parent


def run(name, *changes):
    with tempfile.NamedTemporaryFile() as report:
        command = [ROOT / "build/release/bin/farlist", "floor", ROOT / f"workloads/{name}.toml"]
        command += ["--seed", str(random.getrandbits(31)), "--report", report.name]
        for change in changes:
            command += ["--set" if "=" in change else "--transport", change]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        text = pathlib.Path(report.name).read_text()
    return json.loads(text) if text else sys.exit(result.stderr[-500:])


def trips(kind):
    return "{round_trips_mean:.2f}/{round_trips_p99:.0f}/{round_trips_max:.0f}".format_map(kind)


def line(report):
    updates, walks, fabric = report["updates"], report["walks"], report["fabric"]
    inserts, cancels, load = report["inserts"], report["cancels"], report["load"]
    waits = "/".join(f"{updates[p + '_us']:.0f}" for p in ("p50", "p99", "p999", "max"))
    return (
        f"{updates['acked_per_s'] / 1e3:.1f}k/s waits {waits} us, insert p99 {inserts['p99_us']:.0f}, "
        f"trips {trips(inserts)}+{trips(cancels)}, "
        f"a gateway {updates.get('least_by_a_gateway')}-{updates.get('most_by_a_gateway')}, "
        f"lost CAS {inserts['failed_cas_mean']:.2f}, msgs {fabric['messages_per_update']:.1f}, "
        f"walks {walks['entries_per_s'] / 1e6:.2f}M@{walks['entries_per_round_trip']:.0f}, "
        f"rt {fabric['round_trip_us']:.2f}, errors {updates['errors']}+{walks['errors']}, "
        f"busiest {load['busiest_node_verb_share']:.1%} on {load['busiest_list_nodes']}, "
        f"leaked {report['memory']['leaked_slots']}, wrong {report['check']['violations']}"
    )


if __name__ == "__main__":
    for argument in sys.argv[1:] or sys.exit(__doc__):
        began = time.monotonic()
        figures = line(run(*argument.split()))
        print(f"{argument.split()[0]} ({time.monotonic() - began:.0f} s): {figures}", flush=True)
