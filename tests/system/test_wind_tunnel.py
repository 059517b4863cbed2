"""The wind tunnel's command line. tests/tunnel has the tests of what it models and checks."""

import json
import subprocess
import sys
from pathlib import Path

import pytest
from harness import BUILD

HARLOW = Path(__file__).parents[2] / "workloads/harlow.toml"
SMALL = ["cluster.nodes=4", "cluster.memory_mib=8", "books.deepest=500", "gateways.count=10"]
SMALL += ["gateways.rate=60000", "checkers.count=20", "warmup_seconds=0.5", "seconds=1"]


def blow(*arguments):
    command = [BUILD / "bin/wind_tunnel", HARLOW, *arguments]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


def test_two_processes_give_the_same_report_and_trace(tmp_path):
    reports = [tmp_path / "one.json", tmp_path / "the other.json"]
    first, second = (
        blow("--busiest", "1", "--ramp-s", "0.5", "--trace", "--report", report, *SMALL) for report in reports
    )
    assert first.returncode == 0, first.stderr
    assert first.stdout == second.stdout
    assert reports[0].read_text() == reports[1].read_text()

    report = json.loads(reports[0].read_text())
    assert 20_000 < report["fabric"]["round_trip_us"] < 40_000
    assert report["walks"]["bytes_per_entry"] > 0
    assert len(report["timeline"]) == 10
    assert "HarrisList::" in first.stdout.partition(" inserts: ")[2]
    assert " batches: " in first.stdout
    assert "?" not in first.stdout, "a coroutine has no name"


@pytest.mark.parametrize(
    "arguments, complaint",
    [
        (["--busiest", "0"], "--busiest"),
        (["--busiest", "1", "--share", "0.5"], "excludes"),
        (["--share", "1.5"], "--share"),
        (["--jitter", "nan"], "--jitter"),
        (["--round-trip-ms", "-1"], "--round-trip-ms"),
        (["--node-mb-s", "fast"], "--node-mb-s"),
        (["--slow-machines", "5", *SMALL], "only 4 machines"),
        (["--stall-ms", "100", "--stall-at-s", "1", *SMALL], "measured seconds"),
        (["--stall-ms", "100", "--stall", "disk"], "--stall"),
        (["cluster.nodes=5000", "cluster.memory_mib=1000000"], "Lower cluster.memory_mib"),
        (["gateways.rates=1"], "not a workload key"),
        (["--report", "/no/such/folder/report.json"], "cannot write"),
    ],
)
def test_bad_input_is_refused(arguments, complaint):
    refused = blow(*arguments)
    assert refused.returncode == 2
    assert complaint in refused.stderr


def test_a_trace_is_played_and_its_lists_are_checked(tmp_path):
    root, trace, report = Path(__file__).parents[2], tmp_path / "flow.csv", tmp_path / "report.json"
    subprocess.run([sys.executable, root / "bench/real_shaped.py", trace, "--rows", "3000"], check=True)
    command = [BUILD / "bin/wind_tunnel", root / "bench/tunnel/replay.toml", "--play", trace, "--report", report]
    done = subprocess.run([*command, "--round-trip-ms", "2", "--trace"], capture_output=True, text=True, timeout=120)
    assert done.returncode == 0, done.stderr
    assert "HarrisList::" in done.stdout.partition(" inserts: ")[2]
    told = json.loads(report.read_text())
    assert told["updates"]["errors"] == 0
    assert told["inserts"]["count"] == trace.read_text().count(",insert,")
    assert (told["check"]["final_lists"], told["check"]["violations"]) == (2, 0)

    trace.write_text(trace.read_text().replace("insert", "inserts", 1))
    refused = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert refused.returncode == 2 and "flow.csv" in refused.stderr
