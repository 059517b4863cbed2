"""bench/rehearse.py still slows the network, and still sees where round trips go. No speed is judged."""

import json
import subprocess
import sys
from pathlib import Path

from harness import BUILD

REHEARSE = Path(__file__).parents[2] / "bench/rehearse.py"
SMALL = ["books.deepest=1000", "gateways.count=2", "gateways.rate=2000", "checkers.count=1"]
SMALL += ["checkers.rate=20000", "rest_seconds=0", "warmup_seconds=0.6", "seconds=0.5"]


def test_a_small_rehearsal_is_slow_and_traced(tmp_path):
    report, trace = tmp_path / "report.json", tmp_path / "trace.txt"
    command = [sys.executable, REHEARSE, "200", "1", "--program", BUILD / "bin/farlist_rehearsal"]
    command += ["--slowdown=2", "--memory-mib=64", "--report", report, "--trace", trace]
    summary = subprocess.check_output([*command, *(f"--set={key}" for key in SMALL)], text=True)

    assert summary.startswith("wrong answers 0,")
    assert json.loads(report.read_text())["inserts"]["p50_us"] >= 8000, "messages were not delayed"
    assert "Walker::" in summary.partition("Walks' batches")[2]
    assert "scan ok at" in trace.read_text()
    assert "?" not in trace.read_text(), "a coroutine has no name"
