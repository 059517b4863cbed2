"""Whatever befalls its lists or its workers, `floor` exits with 1 and reports what and where."""

import json
import os
import re
import signal
import struct
import subprocess
from pathlib import Path

import pytest

from apart import fail_if_namespaces_are_required
from harness import PATIENCE_S, command_line, eventually, farlist, is_running, long, process_fields, send
from test_floor import await_trading, children_of, fault, start_idle_floor_and_hold_it, workload

# In a slot the link comes just before the key (src/slots/slot.h and link.h).
LINK = struct.Struct("Q")
MARK = 1 << 22
GENERATION = 1 << 24
VICTIM = "floor.5.ask"


@pytest.fixture(autouse=True)
def kept(tmp_path, monkeypatch):
    """Gives the folders that failed runs have left."""
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    return lambda: list(tmp_path.glob("farlist-f*"))


def links_of(pid, memory, entry):
    """Yields the address of the entry's link in each copy that one node has."""
    for mapping in Path(f"/proc/{pid}/maps").read_text().splitlines():
        span, access = mapping.split()[:2]
        start, end = (int(address, 16) for address in span.split("-"))
        if access != "rw-p" or not 1 << 20 <= end - start <= 16 << 20:
            continue
        contents = os.pread(memory, end - start, start)
        for found in re.finditer(re.escape(struct.pack("qQQQ", *entry)), contents):
            if found.start() % 64 == 16:
                yield start + found.start() - LINK.size


def damage(cluster, new_link):
    """Gives the victim's third entry the link that `new_link` makes of the first three's."""
    entries = cluster.shell().walk(VICTIM)[0][:3]
    pids = [node["pid"] for node in cluster.status()["nodes"]]
    try:
        memories = {pid: os.open(f"/proc/{pid}/mem", os.O_RDWR) for pid in pids}
    except PermissionError:
        fail_if_namespaces_are_required("this host lets nobody write another process's memory")
        pytest.skip("writing a node's memory needs root")
    copies = [
        [(memory, at) for pid, memory in memories.items() for at in links_of(pid, memory, entry)]
        for entry in entries
    ]
    links = [LINK.unpack(os.pread(memory, LINK.size, at))[0] for (memory, at), _ in copies]
    for memory, at in copies[2]:
        os.pwrite(memory, LINK.pack(new_link(links)), at)
    for memory in memories.values():
        os.close(memory)


def dangling(links):
    return links[2] ^ GENERATION


def cycle(links):
    return links[0]


def cycle_of_cancelled_entries(links):
    return links[1] | MARK


def conviction(floor, report):
    floor.communicate()
    assert floor.returncode == 1
    return json.loads(report.read_text())["check"]


def mentions(check, *phrases):
    return any(all(phrase in example for phrase in phrases) for example in check["examples"])


def workers_of(floor):
    """Their pids, in the order in which they were started."""
    return sorted(children_of(floor.pid), key=lambda pid: (int(process_fields(pid)[19]), pid))


def start_trading(cluster, workload, report, *options):
    floor = cluster.start("floor", workload, "--report", report, *options, stderr=subprocess.PIPE)
    await_trading(floor)
    return floor


DAMAGES = [dangling, cycle, cycle_of_cancelled_entries]


@pytest.mark.parametrize("new_link", DAMAGES)
def test_a_damaged_list_is_named_and_the_others_are_checked(workload, up, tmp_path, new_link):
    cluster, report = up(nodes=4), tmp_path / "report.json"
    options = ["--report", report, "--set=checkers.count=0"]
    floor = start_idle_floor_and_hold_it(cluster, workload(), *options)
    damage(cluster, new_link)
    floor.send_signal(signal.SIGCONT)
    assert f"Cannot read {VICTIM}" in floor.stderr.read()
    check = conviction(floor, report)
    assert mentions(check, "could not be read", "books 9"), check["examples"]
    assert check["by_kind"]["crash"] == 0
    assert (check["final_lists"], check["unread_lists"]) == (9, 1)


@pytest.mark.long
def test_a_list_that_is_only_out_of_reach_is_not_called_lost(workload, up, tmp_path):
    cluster, report = up(nodes=4), tmp_path / "report.json"
    options = ["--report", report, "--set=checkers.count=0", "--set=count_slots=0"]
    floor = start_idle_floor_and_hold_it(cluster, workload(), *options)
    with cluster.two_nodes_that_homes_need() as pair:
        send(signal.SIGSTOP, pair)
        floor.send_signal(signal.SIGCONT)
        check = conviction(floor, report)
        send(signal.SIGCONT, pair)
    assert check["by_kind"]["lost"] == 0 and mentions(check, "were out of reach"), check["examples"]


def test_a_full_stderr_holds_up_neither_the_floor_nor_its_workers(workload, up, tmp_path):
    cluster, report = up(nodes=4), tmp_path / "report.json"
    floor = start_idle_floor_and_hold_it(cluster, workload(), "--report", report, "--set=checkers.count=0")
    damage(cluster, dangling)  # So that a worker has something to say.
    with open(os.open(f"/proc/{floor.pid}/fd/2", os.O_WRONLY | os.O_NONBLOCK), "wb", buffering=0) as pipe:
        while pipe.write(b"x"):
            pass
    floor.send_signal(signal.SIGCONT)
    floor.wait(PATIENCE_S)
    assert conviction(floor, report)["violations"] == 1


STICKS_AS_IT_COMPLAINS = """
#include <cstdio>
#include <string_view>
#include <sys/syscall.h>
#include <unistd.h>
extern "C" ssize_t write(int file, const void* bytes, size_t size) {
  if (std::string_view(static_cast<const char*>(bytes), size).starts_with("Cannot read")) {
    dprintf(file, "Stuck %d\\n", getpid());
    for (;;) pause();
  }
  return syscall(SYS_write, file, bytes, size);
}
"""


@pytest.mark.parametrize("fate, phrase", [("crash", "died of signal 6"), long("hang", "still at work")])
def test_a_list_that_ends_its_reader_is_named_and_the_others_are_checked(
    workload, up, tmp_path, monkeypatch, fate, phrase
):
    """A reader is made to stick as it complains of the open list."""
    cluster, report, library = up(nodes=4), tmp_path / "report.json", tmp_path / "sticks.so"
    compiler = ["g++", "-std=c++20", "-shared", "-fPIC", "-o", library, "-xc++", "-"]
    subprocess.run(compiler, input=STICKS_AS_IT_COMPLAINS, text=True, check=True)
    monkeypatch.setenv("FARLIST_LOG", "off")
    monkeypatch.setenv("LD_PRELOAD", str(library))
    floor = start_idle_floor_and_hold_it(cluster, workload(), "--report", report, "--set=checkers.count=0")
    damage(cluster, dangling)
    floor.send_signal(signal.SIGCONT)
    stuck_readers = (int(line.split()[1]) for line in floor.stderr if line.startswith("Stuck"))
    for ends_by_itself in (False, fate == "hang"):  # The reader of all lists, and of this one.
        reader = next(stuck_readers)
        if not ends_by_itself:
            os.kill(reader, signal.SIGABRT)
        eventually(lambda: not is_running(reader))
    check = conviction(floor, report)
    assert mentions(check, "reading the lists died of signal 6", " after: "), check["examples"]
    assert mentions(check, f"reading {VICTIM}, book 9", phrase), check["examples"]
    assert len(check["last_words"]) == 2
    for one in check["last_words"]:
        assert f"Cannot read {VICTIM}" in one["words"] and "  at 0x" in one["words"]
    assert (check["final_lists"], check["unread_lists"]) == (9, 1)
    assert check["violations"] == 3, check["examples"]


@pytest.mark.parametrize("new_link", DAMAGES)
def test_a_list_that_is_damaged_beforehand_is_reported_too(workload, up, tmp_path, new_link):
    cluster, report = up(nodes=4), tmp_path / "report.json"
    cluster.perform([f"create {VICTIM}", *(f"insert {VICTIM} {price} 77 88 99" for price in range(5))])
    damage(cluster, new_link)
    cluster.run("floor", workload(), "--report", report, "--html", tmp_path / "page.html", exits=1)
    assert mentions(json.loads(report.read_text())["check"], "preparing the lists", VICTIM, "damaged")
    assert cluster.shell().walk(VICTIM)[1].startswith("error lost")


def test_a_crash_is_reported_even_if_a_fault_restarts_the_worker(workload, up, tmp_path):
    cluster, report = up(nodes=4), tmp_path / "report.json"
    options = ["--set=gateways.count=1", "--set=checkers.count=0"]
    floor = start_trading(cluster, workload(fault(1.4, "kill", "gateway", 50)), report, *options)
    floor.send_signal(signal.SIGSTOP)
    gateway = workers_of(floor)[0]
    os.kill(gateway, signal.SIGSEGV)
    eventually(lambda: not is_running(gateway))
    floor.send_signal(signal.SIGCONT)
    check = conviction(floor, report)
    assert mentions(check, "gateway 0 died of signal 11"), check["examples"]
    assert check["last_words"][0]["process"] == "gateway 0"
    assert "  at 0x" in check["last_words"][0]["words"]


def test_a_spot_check_convicts_a_new_order_that_no_link_leads_to(workload, up, tmp_path):
    cluster, report = up(nodes=4), tmp_path / "report.json"
    options = "books.instruments=1 books.sides=1 books.deepest=0 books.shallowest=0 seconds=4"
    options += " gateways.rate=20 gateways.cancel_after_ms=1e7 gateways.fills=0"
    floor = start_trading(cluster, workload(), report, *(f"--set={one}" for one in options.split()))
    spot_checker = workers_of(floor)[4]  # It follows two gateways and two checkers.
    os.kill(spot_checker, signal.SIGSTOP)
    shell = cluster.shell()
    checked = set(shell.walk("floor.1.bid")[0])
    for order in eventually(lambda: set(shell.walk("floor.1.bid")[0]) - checked):
        assert shell.ask("cancel floor.1.bid {} {} {}".format(*order)) == "ok"
    os.kill(spot_checker, signal.SIGCONT)
    assert mentions(conviction(floor, report), "was acknowledged, but a walk did not reach it")


def test_a_run_that_fails_keeps_its_report_and_its_logs_unasked(workload, kept):
    line = command_line("floor", workload(), "--seed=77", "--set=seconds=3", "--set=checkers.count=0")
    with subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as floor:
        await_trading(floor)
        floor.send_signal(signal.SIGSTOP)
        forks = [pid for pid in workers_of(floor) if b"\0floor\0" in Path(f"/proc/{pid}/cmdline").read_bytes()]
        os.kill(forks[1], signal.SIGSEGV)  # The first fork only removes the cluster.
        floor.send_signal(signal.SIGCONT)
        said = floor.stderr.read()
    assert floor.returncode == 1
    (folder,) = kept()
    assert str(folder) in said
    assert mentions(json.loads((folder / "report.json").read_text())["check"], "died of signal 11")
    assert "seed = 77" in (folder / "workload.toml").read_text()
    assert (folder / "node-3.log").read_text() and (folder / "janitor-0.log").exists()


def test_a_run_that_passes_or_is_refused_keeps_nothing(workload, kept):
    farlist("floor", workload())
    farlist("floor", workload(fault(0.1, "kill", "machine", 50), "count = 99\n"), exits=2)
    assert not kept()
