#!/usr/bin/env python3
"""Records what one machine of machines.sh does with its time, for time_spent.py.

    observe.py watch PARENT INDEX HOSTS PORT    watches the floor that the process PARENT starts, until it is killed
    observe.py profile                          afterwards, turns perf's samples into profile.json

Both run in the run's folder. `watch` appends to observed.jsonl:

    line    a line of floor.log, and when it was seen
    trading the floor's process, and when each of its workers began
    ended   the floor, or one of its workers, has exited
    sample  each second: the kernel's counters for the machine and for every thread that has run
    echo    a bare UDP round trip to a random machine's observer, which is the least that any message can take

If perf is installed, it also samples all cores in the measured seconds.
"""
import collections
import json
import os
import random
import shutil
import socket
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any, Iterator

LOOK_S = 0.1
ECHOES_A_SECOND = 20
PROFILE_HZ = 49
# What a sample in the kernel was doing, by the innermost of these frames.
KERNEL_WORK = {
    "net_rx_action": "network",
    "sendmsg": "network",
    "recvmsg": "network",
    "sock_": "network",
    "tcp_": "network",
    "udp_": "network",
    "tun_": "network",
    "virtnet": "network",
    "do_idle": "idle",
    "schedule": "sleeping and waking",
    "epoll": "sleeping and waking",
    "poll": "sleeping and waking",
    "futex": "sleeping and waking",
    "page_fault": "page faults",
}

log = open("observed.jsonl", "a", buffering=1)


def note(kind: str, **fields: Any) -> None:
    log.write(json.dumps({"kind": kind, "at": round(time.time(), 2), **fields}, separators=(",", ":")) + "\n")


def read(path: str) -> str:
    """Empty if the file, or its process, is gone."""
    try:
        return Path(path).read_text(errors="replace")
    except OSError:
        return ""


def stat_fields(path: str) -> list[str]:
    """From the state on, which is field 3 in proc(5)."""
    return read(f"{path}/stat").rpartition(")")[2].split()


def children(pid: int) -> list[int]:
    stats = {int(name): stat_fields(f"/proc/{name}") for name in os.listdir("/proc") if name.isdigit()}
    return sorted(child for child, fields in stats.items() if fields and int(fields[1]) == pid)


def is_alive(pid: int) -> bool:
    return stat_fields(f"/proc/{pid}")[:1] not in ([], ["Z"])


def name_of(pid: int) -> str:
    name = read(f"/proc/{pid}/comm").strip()
    words = read(f"/proc/{pid}/cmdline").split("\0")
    return words[1] if name == "farlist" and len(words) > 1 else name


def tasks_of(pid: str) -> list[Path]:
    try:
        return list(Path(f"/proc/{pid}/task").iterdir())
    except OSError:  # It has just ended.
        return []


def threads() -> Iterator[tuple[int, int, list[int]]]:
    """The process, the thread, and its microseconds in user code, in the kernel, and waiting for a core."""
    tick_us = 1_000_000 // os.sysconf("SC_CLK_TCK")
    for pid in filter(str.isdigit, os.listdir("/proc")):
        for task in tasks_of(pid):
            fields, schedstat = stat_fields(str(task)), read(f"{task}/schedstat").split()
            if fields and schedstat and (fields[11], fields[12]) != ("0", "0"):
                times = [int(fields[11]) * tick_us, int(fields[12]) * tick_us, int(schedstat[1]) // 1000]
                yield int(pid), int(task.name), times


def machine_counters() -> dict[str, Any]:
    devices = (line.replace(":", " ").split() for line in read("/proc/net/dev").splitlines()[2:])
    tcp = [line.split()[1:] for line in read("/proc/net/snmp").splitlines() if line.startswith("Tcp:")]
    disks = [line.split() for line in read("/proc/diskstats").splitlines()]
    return {
        "cpu": [int(ticks) for ticks in read("/proc/stat").split()[1:9]],
        "sent": {row[0]: [int(row[9]), int(row[10])] for row in devices},
        "resent": int(tcp[1][tcp[0].index("RetransSegs")]),
        "disk_ms": max((int(row[12]) for row in disks), default=0),
    }


def answer_echoes(channel: socket.socket) -> None:
    while True:
        packet, sender = channel.recvfrom(64)
        is_reply, host, sent = struct.unpack("?Id", packet)
        if is_reply:
            note("echo", to=host, us=round((time.monotonic() - sent) * 1e6))
        else:
            channel.sendto(struct.pack("?Id", True, host, sent), sender)


def send_echoes(channel: socket.socket, index: int, hosts: list[str], port: int) -> None:
    others = [host for host in range(len(hosts) - 1) if host != index]
    addresses = [socket.gethostbyname(host) for host in hosts]
    while others:
        time.sleep(random.expovariate(ECHOES_A_SECOND))
        host = random.choice(others)
        channel.sendto(struct.pack("?Id", False, host, time.monotonic()), (addresses[host], port))


def classify(frames: list[tuple[str, str]]) -> str:
    symbol, library = frames[0]
    if "kernel" not in library:
        return symbol if library.endswith("/farlist") else Path(library).name
    works = (work for symbol, _ in frames for word, work in KERNEL_WORK.items() if word in symbol)
    return "kernel: " + next(works, "other")


def summarize_profile() -> None:
    if not Path("perf.data").exists():
        return
    script = ["perf", "script", "-i", "perf.data", "--no-inline", "-F", "pid,tid,ip,sym,dso"]
    counts: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    for sample in subprocess.run(script, capture_output=True, text=True).stdout.split("\n\n"):
        thread, *lines = sample.strip().splitlines() or [""]
        split = (line.strip().partition(" ")[2].rpartition(" (") for line in lines)
        if frames := [(symbol[:100], library.rstrip(")")) for symbol, _, library in split]:
            counts[thread.strip()][classify(frames)] += 1
    Path("profile.json").write_text(json.dumps(counts))
    Path("perf.data").unlink()


def start_profile(warmup_s: float, measured_s: float) -> None:
    record = ["perf", "record", "-q", "-a", "-g", "-B", "-N", "-e", "cpu-clock", "-F", str(PROFILE_HZ)]
    subprocess.Popen([*record, "-D", str(int(warmup_s * 1000)), "--", "sleep", str(warmup_s + measured_s - 1)])


def birth_of(pid: int) -> float:
    booted = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
    return round(booted + int(stat_fields(f"/proc/{pid}")[19]) / os.sysconf("SC_CLK_TCK"), 2)


def follow(parent: int, is_coordinator: bool) -> None:
    lines_seen, next_sample, threads_until = 0, 0.0, 0.0
    watched: set[int] = set()
    while True:
        time.sleep(LOOK_S)
        for line in read("floor.log").split("\n")[lines_seen:-1]:
            lines_seen += 1
            note("line", text=line)
            if line.startswith("Trading: "):
                warmup_s, measured_s = (float(line.split()[word]) for word in (1, 6))
                threads_until = time.time() + warmup_s + measured_s + 2
                floor = next(pid for pid in children(parent) if name_of(pid) == "floor")
                workers = {pid: birth_of(pid) for pid in children(floor)}
                watched = {floor, *workers}
                note("trading", floor=floor, workers=workers, warmup_s=warmup_s, measured_s=measured_s)
                if shutil.which("perf"):
                    start_profile(warmup_s, measured_s)
        for pid in [pid for pid in watched if not is_alive(pid)]:
            watched.remove(pid)
            note("ended", pid=pid)
        if time.time() >= next_sample:
            next_sample = int(time.time()) + 1
            counters = machine_counters()
            if time.time() < threads_until and not is_coordinator:
                rows = list(threads())
                counters["threads"] = {f"{pid}/{thread}": times for pid, thread, times in rows}
                counters["names"] = {pid: name_of(pid) for pid in {row[0] for row in rows}}
            note("sample", **counters)


def watch(parent: str, index: str, hosts: str, port: str) -> None:
    names = hosts.split(",")
    is_coordinator = int(index) == len(names) - 1
    channel = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    channel.bind((names[int(index)], int(port)))
    threading.Thread(target=answer_echoes, args=(channel,), daemon=True).start()
    if not is_coordinator:
        threading.Thread(target=send_echoes, args=(channel, int(index), names, int(port)), daemon=True).start()
    follow(int(parent), is_coordinator)


if __name__ == "__main__":
    if sys.argv[1] == "watch":
        watch(*sys.argv[2:])
    else:
        summarize_profile()
