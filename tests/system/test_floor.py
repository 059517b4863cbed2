"""`floor` and `merge`, at rates that two cores can hold."""

import json
import signal
import subprocess
import time
from pathlib import Path

import pytest

import harness
from harness import command_line, eventually, farlist, is_running, process_fields

SMALL = """
warmup_seconds = 0.2
seconds = 1.5
[cluster]
nodes = 4
[books]
instruments = 5
deepest = 200
shallowest = 10
[gateways]
count = 2
rate = 2000
[checkers]
count = 2
rate = 10000
"""


def fault(at_s, kind, target, for_ms):
    return f"[[fault]]\nat_s = {at_s}\nkind = '{kind}'\ntarget = '{target}'\nfor_ms = {for_ms}\n"


@pytest.fixture
def workload(tmp_path):
    def write(*more):
        path = tmp_path / "small.toml"
        path.write_text(SMALL + "".join(more))
        return path

    return write


@pytest.fixture
def report_of(tmp_path):
    """Runs a command that must find nothing wrong, and returns its report."""

    def run(*arguments):
        farlist(*arguments, "--report", tmp_path / "report.json")
        report = json.loads((tmp_path / "report.json").read_text())
        assert report["check"]["violations"] == 0
        return report

    return run


def children_of(pid):
    processes = (int(folder.name) for folder in Path("/proc").glob("[0-9]*"))
    return [child for child in processes if (process_fields(child) or "--")[1] == str(pid)]


def await_trading(floor):
    assert any(line.startswith("Trading") for line in floor.stderr)


def start_idle_floor_and_hold_it(cluster, workload, *options):
    idle = ["--set=gateways.count=0", "--set=seconds=0.1", "--set=warmup_seconds=1", *options]
    floor = cluster.start("floor", workload, *idle, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    await_trading(floor)
    floor.send_signal(signal.SIGSTOP)  # So that the last walk comes after, however slow we are.
    return floor


def test_a_checker_can_have_several_walks_open(workload, report_of):
    report = report_of("floor", workload(), "--set=checkers.in_flight=4")
    assert report["walks"]["in_flight"] == 4
    assert report["check"]["walks_against_history"] > 0
    assert report["check"]["violations"] == 0


@pytest.mark.sanitized
def test_a_calm_floor_checks_everything_and_leaks_nothing(workload, report_of, transport, tmp_path):
    page = tmp_path / "floor.html"
    report = report_of("floor", workload(), "--transport", transport, "--html", page)
    assert report["processes"] == {"nodes": 4, "gateways": 2, "checkers": 2}
    assert report["updates"]["acked_per_s"] > 0
    assert report["check"]["operations"] > 200
    assert report["check"]["walks_against_history"] > 0
    assert report["check"]["final_lists"] == report["check"]["history_lists"] == 10
    assert report["replaces"]["count"] > 0
    assert report["walks"]["p99_us"] >= report["walks"]["duration_p99_us"] > 0
    assert report["walks"]["bytes_per_entry"] > 0
    assert report["fabric"]["bytes_per_update"] > 0
    assert report["memory"]["leaked_slots"] == 0
    bids, asks = ([level["price"] for level in report["book"][side]] for side in ("bids", "asks"))
    assert bids == sorted(bids, reverse=True) and asks == sorted(asks) and min(bids + asks) > 0
    assert "Chart.js" in page.read_text() and "GOES_HERE" not in page.read_text()


@pytest.mark.parametrize(
    "overrides",
    [
        "gateways.count=0",
        "checkers.count=0 gateways.rate=0 gateways.in_flight=2",
        "gateways.fills=1 checkers.depth=5",
        "books.deepest=0 books.shallowest=0 gateways.fills=0.5 gateways.cancel_after_ms=0",
        "books.price_levels=1 books.drift_ticks_per_s=0 gateways.cancel_by_key=1",
        "books.rerank_every_s=0.2 books.drift_ticks_per_s=1000 gateways.clock_skew_us=20000",
        "gateways.fills=0.5 checkers.depth=20",
        "books.deepest=3 books.shallowest=3 gateways.replaces=0.8 gateways.fills=0.5 gateways.rate=0",
    ],
)
def test_rough_flow_gives_no_wrong_answer(workload, report_of, overrides):
    report_of("floor", workload(), *(f"--set={line}" for line in overrides.split()))


@pytest.mark.sanitized
@pytest.mark.parametrize(
    "kind, transport", [("pause", "shm"), ("kill", "shm"), ("kill", "tcp"), ("partition", "tcp")]
)
def test_each_fault_befalls_each_target(workload, report_of, kind, transport):
    faults = [fault(0.1, kind, target, 300) for target in ("gateway", "checker", "janitor")]
    faults += [fault(0.5, kind, "busiest_machine", 500), fault(1.2, kind, "gateway", 0)]
    report = report_of("floor", workload(*faults), "--transport", transport)
    targets = [happened["target"].split()[0] for happened in report["faults"]]
    assert targets == ["gateway", "checker", "janitor", "machine", "gateway"]
    assert report["memory"]["leaked_slots"] == 0


@pytest.mark.parametrize("kind", ["pause", "kill"])
def test_replaces_keep_the_promises_through_faults(workload, report_of, kind):
    faults = [fault(0.2, kind, "gateway", 300), fault(0.6, kind, "busiest_machine", 500)]
    busy = ["--set=gateways.replaces=0.6", "--set=gateways.rate=0", "--set=gateways.in_flight=8"]
    report = report_of("floor", workload(*faults), *busy)
    assert report["replaces"]["count"] > 0
    assert report["memory"]["leaked_slots"] == 0


@pytest.mark.parametrize("kind", ["pause", "kill"])
def test_takes_keep_the_promises_through_faults(workload, report_of, kind):
    faults = [fault(0.2, kind, "busiest_machine", 300), fault(0.6, kind, "gateway", 300)]
    busy = "gateways.fills=0.3 gateways.takes=0.5 gateways.rate=0 gateways.in_flight=8".split()
    report = report_of("floor", workload(*faults), *(f"--set={one}" for one in busy))
    assert 0 < report["takes"]["count"] <= report["fills"]["count"] - report["outraced"]["count"]
    assert report["memory"]["leaked_slots"] == 0


def test_a_storm_keeps_the_promises_through_faults(workload, report_of):
    faults = [fault(0.2, "pause", "checker", 600), fault(0.3, "kill", "gateway", 100),
              fault(0.5, "kill", "busiest_machine", 500)]
    storm = "books.instruments=1 books.at_best=1 gateways.rate=0".split()
    report = report_of("floor", workload(*faults), *(f"--set={one}" for one in storm))
    assert report["clients"]["gateways"]["fans_laid"] > 0
    assert report["check"]["walks_against_history"] > 0
    assert report["memory"]["leaked_slots"] == 0


@pytest.mark.parametrize("way", [{}, {"relay_columns": 2}], ids=["direct", "relayed"])
def test_latency_is_injected_over_tcp_too(workload, report_of, up, way):
    cluster = up(nodes=4, transport="tcp", latency_us=3000, **way)
    short = ["--set=warmup_seconds=0", "--set=seconds=0.3"]
    report = report_of("floor", workload(), *short, "--cluster", cluster.address)
    assert report["fabric"]["round_trip_us"] >= 3000 - 2


def test_a_restarted_node_is_not_credited_twice_with_its_work(workload, report_of, up):
    cluster = up(nodes=4)
    late_restart = workload(fault(1.2, "kill", "machine", 100))
    report = report_of("floor", late_restart, "--set=gateways.rate=10000", "--cluster", cluster.address)
    for measured, in_all in zip(report["load"]["nodes"], cluster.status()["nodes"], strict=True):
        assert measured["messages"] <= in_all["messages"]


def test_bad_input_is_refused_before_anything_starts(workload):
    assert "line 16: `checkers.dept`" in farlist("floor", workload("dept = 1"), exits=2)
    assert "tcp" in farlist("floor", workload(fault(1, "partition", "machine", 1)), exits=2)
    assert "cannot write" in farlist("floor", workload(), "--report", "/no/where", exits=2)
    assert "cannot read" in farlist("floor", "/no/where.toml", exits=2)


def test_too_many_processes_for_the_host_are_refused_before_any_list_is_made(workload, up, monkeypatch):
    cluster = up(nodes=4)
    monkeypatch.setattr(harness, "WRAPPER", ["prlimit", "--nproc=100"])
    assert "ulimit -Hu" in cluster.run("floor", workload(), "--set=gateways.count=200", exits=2)
    monkeypatch.undo()
    assert "no_such_list" in cluster.script(["walk floor.1.bid"])[0]


def test_a_second_floor_on_one_cluster_begins_afresh(workload, report_of, up):
    cluster = up(nodes=4)
    cluster.perform(["create mine", "insert mine 1 2 3 4"])
    for _ in range(2):
        report = report_of("floor", workload(), "--cluster", cluster.address)
        assert report["memory"]["leaked_slots"] == 0
    assert cluster.script(["find mine 1 2 3"]) == ["ok 4"]


@pytest.mark.parametrize("meddling", ["insert floor.5.ask 1 2 3 4", "cancel floor.5.ask {key}"])
def test_an_outsider_who_changes_a_list_is_a_wrong_answer(workload, up, meddling):
    cluster = up(nodes=4)
    floor = start_idle_floor_and_hold_it(cluster, workload())
    key = " ".join(cluster.script(["walk floor.5.ask 1"])[0].split()[1:4])
    cluster.perform([meddling.format(key=key)])
    floor.send_signal(signal.SIGCONT)
    assert "WRONG ANSWERS" in floor.communicate()[0]
    assert floor.returncode == 1


def test_an_order_that_turns_up_after_the_last_walk_is_a_wrong_answer(workload, report_of, up):
    cluster = up(nodes=4)
    report_of("floor", workload(), "--set=seconds=0.1", "--cluster", cluster.address)
    meddler = cluster.shell()
    # Its checksum is right, but the next floor has no second gateway to have entered it.
    order = max(meddler.walk("floor.1.ask")[0], key=lambda entry: entry[2])
    floor = start_idle_floor_and_hold_it(cluster, workload())
    cluster.perform(["create mine", "insert mine 0 0 0 0"])  # Looks like a leak, so the floor waits.
    floor.send_signal(signal.SIGCONT)
    assert any(line.startswith("Reading") for line in floor.stderr)
    time.sleep(1)  # If the last walk is slower still, it is the one to see the order.
    assert meddler.ask("insert floor.1.ask {} {} {} {}".format(*order)) == "ok"
    assert meddler.ask("cancel mine 0 0 0") == "ok"
    assert "cancelled or never inserted, but is there" in floor.communicate()[0]
    assert floor.returncode == 1


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL])
def test_an_interrupted_floor_leaves_nothing_behind(workload, number, tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    line = command_line("floor", workload(), "--set=seconds=600")
    with subprocess.Popen(line, stderr=subprocess.PIPE, text=True) as floor:
        await_trading(floor)
        children = children_of(floor.pid)
        maps = "".join(Path(f"/proc/{child}/maps").read_text() for child in children)
        floor.send_signal(number)
    shared = {word for word in maps.split() if word.startswith("/dev/shm/")}
    assert len(children) >= 10 and shared
    eventually(lambda: not any(map(is_running, children)))
    eventually(lambda: not any(Path(path).exists() for path in shared))
    eventually(lambda: not list(tmp_path.glob("farlist-floor-*")))


def test_parts_start_together_and_merge_into_one_checked_report(workload, report_of, up, tmp_path):
    cluster = up(nodes=4, transport="tcp", directory="etcd")
    path = workload(fault(0.3, "kill", "gateway", 200))
    for run in ("first", "second"):
        files = [tmp_path / f"{run}{index}.part" for index in range(3)]
        parts = [
            cluster.start("floor", path, f"--part={index}/3", "--out", files[index])
            for index in (2, 1, 0)
        ]
        assert [part.wait() for part in parts] == [0, 0, 0]
        report = report_of("merge", *files)
        assert len(report["hosts"]) == 3 and len(report["faults"]) == 1
        assert report["check"]["operations"] > 200 and report["check"]["final_lists"] == 10
        for host in report["hosts"]:  # All have one clock in truth.
            assert abs(host["clock_offset_us"]) <= host["clock_error_us"] + 1000

    assert "part 2 is missing" in farlist("merge", *files[:2], exits=2)
    assert "different runs" in farlist("merge", tmp_path / "first0.part", *files[1:], exits=2)
