#!/usr/bin/env python3
"""Runs overloaded floors whose processes are paused at random, and keeps all of each that fails.

    bench/overload.py FOLDER [--minutes 10 | --runs 300] [--program FARLIST] [KEY=VALUE]...

Each run draws its seed, its load and its pauses, and adds a line to FOLDER/runs.jsonl. If it fails,
its command, output, report, logs and pauses stay in a folder beside that. KEY=VALUE overrides the
workload after the draw. Exits with 1 if a run failed.

A floor's own faults come at set times. These pauses imitate a host that keeps its processors
waiting, so they overlap and spare nothing. Use a machine with few cores and nothing else to do.
"""
import argparse
import contextlib
import ctypes
import itertools
import json
import os
import pathlib
import random
import select
import shutil
import signal
import subprocess
import sys
import time

ROOT = pathlib.Path(__file__).resolve().parent.parent
PATIENCE_S = 300

LOADS = {
    "gateways.rate": [500_000, 1_000_000, 2_000_000, 2_000_000, 20_000_000, 0],
    "gateways.in_flight": [16, 64, 64, 64, 256, 1024],
    "checkers.count": [0, 2, 4, 4, 12],
    # On few cores, fewer lists and processes bring back the races of a large machine.
    "books.instruments": [5, 50, 500, 5000],
    "gateways.count": [4, 8, 16],
    "cluster.nodes": [3, 4, 8],
}
# Who is paused at a time: nobody, a worker or janitor, any process, any thread, all processes that
# last ran on one core, or all.
VICTIMS = ("none", "client", "process", "thread", "core", "all")
SHORTEST_PAUSE_S = 0.001
RHYTHMS = ((2.0, 8), (0.2, 25), (0.03, 100))  # The longest pause in seconds, and pauses a second.


class Process:
    """A process of the floor. It is signalled through a descriptor, since its id may be reused."""

    def __init__(self, pid):
        self.id = pid
        self.handle = open(os.pidfd_open(pid), "rb", buffering=0)
        words = pathlib.Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        self.role = words[1] if len(words) > 1 else "ended"  # Workers are forks: they say `floor`.

    def pause(self):
        signal.pidfd_send_signal(self.handle.fileno(), signal.SIGSTOP)

    def resume(self):
        signal.pidfd_send_signal(self.handle.fileno(), signal.SIGCONT)

    def has_ended(self):
        return bool(select.select([self.handle], [], [], 0)[0])

    def core(self):
        return pathlib.Path(f"/proc/{self.id}/stat").read_text().rpartition(")")[2].split()[36]

    def threads(self):
        return [Thread(int(name), self.role) for name in os.listdir(f"/proc/{self.id}/task")]


class Thread:
    """A signal stops all of a process's threads, so one alone is stopped as a debugger would."""

    SEIZE, INTERRUPT, DETACH, WAIT_FOR_THREADS = 0x4206, 0x4207, 17, 0x40000000
    libc = ctypes.CDLL(None, use_errno=True)

    def __init__(self, tid, role):
        self.id, self.role = tid, f"thread of {role}"

    def trace(self, request):
        if self.libc.ptrace(request, self.id, None, None) != 0:
            raise OSError(ctypes.get_errno(), "ptrace")

    def pause(self):
        self.trace(self.SEIZE)
        self.trace(self.INTERRUPT)

    def resume(self):
        os.waitpid(self.id, self.WAIT_FOR_THREADS)
        self.trace(self.DETACH)


def children_of(parent):
    children = []
    for stat in pathlib.Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            if int(stat.read_text().rpartition(")")[2].split()[1]) == parent:
                children.append(Process(int(stat.parent.name)))
    return children


def draw_victims(kind, processes):
    living = [p for p in processes if not p.has_ended() and (kind != "client" or p.role != "node")]
    if kind == "all" or not living:
        return living
    victim = random.choice(living)
    if kind == "core":
        return [process for process in living if process.core() == victim.core()]
    return [random.choice(victim.threads()) if kind == "thread" else victim]


def pause_while(goes_on, floor, pauses, log):
    """The lengths of the pauses are spread evenly on a logarithmic scale."""
    kind, (longest_s, per_s) = pauses
    paused = {}  # By id: when to resume it, and the victim.

    def resume_until(limit):
        for due in [victim for until, victim in paused.values() if until <= limit]:
            with contextlib.suppress(OSError):  # It may have ended, here as below.
                paused.pop(due.id)[1].resume()

    began = next_pause = time.monotonic()
    try:
        while goes_on():
            time.sleep(0.1 if kind == "none" else SHORTEST_PAUSE_S)
            now = time.monotonic()
            resume_until(now)
            if kind == "none" or now < next_pause:
                continue
            length = SHORTEST_PAUSE_S * (longest_s / SHORTEST_PAUSE_S) ** random.random()
            next_pause = now + random.expovariate(per_s) + (length if kind == "all" else 0)
            with contextlib.suppress(OSError):
                for victim in draw_victims(kind, children_of(floor.pid)):
                    if victim.id not in paused:
                        victim.pause()
                        paused[victim.id] = (now + length, victim)
                        print(f"{now - began:.3f} s: {victim.role} {victim.id}, {length:.3f} s", file=log)
    finally:
        resume_until(float("inf"))


def attend(floor, pauses, folder):
    """Sees a floor through. Returns the nodes and janitors that died, which the floor overlooks."""
    limit = time.monotonic() + PATIENCE_S

    def yet_to_say(words):
        running = floor.poll() is None and time.monotonic() < limit
        return running and words not in (folder / "output.txt").read_text()

    while yet_to_say("Trading:"):
        time.sleep(0.05)
    for log in folder.glob("farlist-floor-*/**/*.log"):  # The floor will remove its cluster's folder.
        os.link(log, folder / log.name)
    servers = [child for child in children_of(floor.pid) if child.role in ("node", "janitor")]
    with (folder / "pauses.txt").open("w") as log:
        pause_while(lambda: yet_to_say("Reading the lists"), floor, pauses, log)
        died = [f"{server.role} {server.id}" for server in servers if server.has_ended()]
        print("The final reading:", file=log)
        pause_while(lambda: yet_to_say("Checking the history"), floor, pauses, log)
    with contextlib.suppress(subprocess.TimeoutExpired):
        floor.wait(limit - time.monotonic())
    return died


def run(options, folder):
    """Returns what runs.jsonl says of the run."""
    folder.mkdir(parents=True)
    report = folder / "report.json"
    pauses = random.choice(options.pause or VICTIMS), random.choice(RHYTHMS)
    load = {"seed": random.getrandbits(31), "seconds": 5}
    load |= {key: random.choice(values) for key, values in LOADS.items()}
    load |= dict(override.split("=", 1) for override in options.overrides)
    command = [options.program, "floor", options.workload, "--transport", options.transport]
    command += ["--report", report, *(f"--set={key}={value}" for key, value in load.items())]
    (folder / "command.txt").write_text(" ".join(map(str, command)) + "\n")
    sanitizers = f"log_path={folder}/sanitizer:print_stacktrace=1"
    environment = os.environ | {
        "TMPDIR": str(folder),
        "ASAN_OPTIONS": f"{sanitizers}:detect_stack_use_after_return=1",
        "UBSAN_OPTIONS": sanitizers,
    }
    began = time.monotonic()
    with (folder / "output.txt").open("w") as output:
        with subprocess.Popen(command, stdout=output, stderr=output, env=environment) as floor:
            try:
                died = attend(floor, pauses, folder)
            finally:
                floor.terminate()

    failed = floor.returncode != 0 or bool(died) or any(folder.glob("sanitizer.*"))
    line = {"run": folder.name, "failed": failed, "status": floor.returncode, "died": died}
    line |= {"pauses": pauses, "load": load, "took_s": round(time.monotonic() - began)}
    if report.exists() and report.stat().st_size > 0:
        figures = json.loads(report.read_text())
        line |= {key: figures["updates"][key] for key in ("acked_per_s", "errors")}
        line |= {key: figures["check"][key] for key in ("operations", "walks", "violations")}
        line["leaked_slots"] = figures["memory"]["leaked_slots"]
    if not failed:
        shutil.rmtree(folder)
    return line


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=pathlib.Path)
    parser.add_argument("overrides", nargs="*", metavar="KEY=VALUE")
    length = parser.add_mutually_exclusive_group()
    length.add_argument("--minutes", type=float, default=10, help="no run begins after so long")
    length.add_argument("--runs", type=int, help="so many, however long they take")
    parser.add_argument("--program", default=ROOT / "build/release/bin/farlist")
    parser.add_argument("--workload", default=ROOT / "workloads/packed.toml")
    parser.add_argument("--transport", default="shm")
    parser.add_argument("--pause", action="append", choices=VICTIMS, help="may be repeated; by default any")
    options = parser.parse_intermixed_args()

    failed = False
    end = time.monotonic() + 60 * options.minutes
    in_time = itertools.takewhile(lambda _: time.monotonic() < end, itertools.count())
    for _ in in_time if options.runs is None else range(options.runs):
        line = run(options, options.folder.resolve() / f"{random.getrandbits(32):08x}")
        failed |= line["failed"]
        with (options.folder / "runs.jsonl").open("a") as runs:
            print(json.dumps(line), file=runs)
        print(json.dumps(line), flush=True)
    return failed


if __name__ == "__main__":
    sys.exit(main())
