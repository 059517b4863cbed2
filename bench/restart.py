#!/usr/bin/python3
"""Times the restart of a durable cluster whose logs have gone round their rings under full load.

    bench/restart.py build/release/bin/farlist WORKLOAD.toml [--memory-mib 1024] [--seconds 25]

The cluster has three nodes, in a temporary folder, so they share one drive. First one node is killed
and restarted, and then all are.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import tempfile
import time
from pathlib import Path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("workload")
    parser.add_argument("--memory-mib", type=int, default=1024)
    parser.add_argument("--seconds", type=int, default=25, help="of load, which must write 2.25 times the memory")
    options = parser.parse_args()

    with tempfile.TemporaryDirectory() as folder:

        def farlist(*words: object) -> str:
            return subprocess.check_output([options.program, *map(str, words), "--cluster", folder], text=True)

        def report(what: str, *words: object) -> None:
            began = time.monotonic()
            farlist(*words)
            took = time.monotonic() - began
            read = re.findall("has read (.*)\\.", Path(folder, "logs/node-0.log").read_text())[-1:]
            print(f"{what}: {took:.2f} s, {took * 1024 / options.memory_mib:.2f} s for each GiB of a node", *read)

        up = "up", "--durable", "--nodes", 3, "--memory-mib", options.memory_mib
        load = f"seconds={options.seconds} gateways.rate=0 gateways.in_flight=1024 checkers.count=0"
        report("first start", *up)
        try:
            farlist("floor", options.workload, *(f"--set={setting}" for setting in load.split()))
            os.kill(json.loads(farlist("status", "--json"))["nodes"][0]["pid"], signal.SIGKILL)
            report("one node", "restart", "--node", 0)
            farlist("down")
            report("all, with etcd", *up)
        finally:
            farlist("down", "--give-up-data")


if __name__ == "__main__":
    main()
