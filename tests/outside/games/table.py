"""The shells that play the games. They are paused and killed at random, mostly in the middle of a call."""

import contextlib
import dataclasses
import json
import random
import signal
import subprocess
import threading
import time
from collections import Counter

from processes import PATIENCE_S, wait_until

from .transcript import Call

ROWS = ("entry ", "fill ", "level ", "name ")
NEVER_RIGHT = ("invalid", "no_such_list", "lost", "disconnected")
CANNOT_CONNECT = 2  # A shell's exit status.
LEAST_CALLS = 50  # That succeed, in each game.
PAUSES_S = (0.002, 0.02, 0.1, 0.4, 1, 3)


class Shell:
    """Starts again whenever it has died."""

    def __init__(self, launch):
        self.launch, self.process, self.crashes = launch, None, []
        self.output = self.line = self.own = None

    def exchange(self, line):
        with contextlib.suppress(BrokenPipeError):
            self.process.stdin.write(f"{line}\n".encode())
        rows = []
        while (said := self.output.readline()).endswith("\n"):
            if said.startswith(ROWS):
                rows.append(said.strip())
            elif said.startswith("self ") and self.line.startswith("sweep "):  # That one ends with `end`.
                self.own = [int(word) for word in said.split()[1:]]
            else:
                return rows, said.strip()
        self.end()
        return rows, None

    def ask(self, line):
        if not self.process:
            process = self.launch(stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
            self.output, self.process = open(process.stdout.fileno(), closefd=False), process
        began, self.line, self.own = time.monotonic_ns(), line, []
        rows, answer = self.exchange(line)
        while answer and answer.startswith("error unknown") and random.random() < 0.8:
            more, truth = self.exchange("resolve")
            if not truth:
                break
            if not truth.startswith("error"):
                rows, answer = rows + [row for row in more if row not in rows], truth
        return Call(began, time.monotonic_ns(), line, answer or "error unknown", rows, self.own)

    def send(self, number):
        if process := self.process:
            process.send_signal(number)

    def end(self):
        if process := self.process:
            self.process = None
            process.kill()
            process.communicate()
            if process.returncode not in (-signal.SIGKILL, CANNOT_CONNECT):
                self.crashes.append(process.returncode)
            if process.returncode == CANNOT_CONNECT:
                time.sleep(0.1)


class Table:
    """`launch(deadline_ms, **pipes)` starts a shell. Each game's transcript goes to `folder`, too."""

    def __init__(self, games, launch, folder, deadlines_ms=(2000, 2000, 100, 10)):
        self.games, self.folder = {name: game() for name, game in games.items()}, folder
        self.launch, self.deadlines_ms = launch, deadlines_ms
        self.calls, self.final = ({name: [] for name in games} for _ in range(2))
        self.steward = Shell(lambda **pipes: launch(5000, **pipes))  # It is never struck.
        self.shells, self.threads, self.surprises = [], [], []
        self.over = threading.Event()

    def start(self, shells, rest_s=0.005, strike_gap_s=0.5):
        for game in self.games.values():
            for name in game.lists:
                wait_until(lambda: self.steward.ask(f"create {name}").code in ("ok", "exists"), f"{name} is created")
            game.set_up(self.steward.ask)
        self.shells = [
            Shell(lambda **pipes: self.launch(random.choice(self.deadlines_ms), **pipes)) for _ in range(shells)
        ]
        self.threads = [threading.Thread(target=self.play, args=(shell, rest_s)) for shell in self.shells]
        self.threads += [threading.Thread(target=self.strike, args=(strike_gap_s,))] * bool(shells)
        for thread in self.threads:
            thread.start()

    def play(self, shell, rest_s):
        def ask(line):
            self.calls[name].append(call := shell.ask(line))
            return call

        try:
            while not self.over.wait(random.expovariate(1 / rest_s)):
                # All shells play the same game for a second, so that they meet.
                name = list(self.games)[int(time.monotonic()) % len(self.games)]
                self.games[name].play(ask)
        except Exception as surprise:
            self.surprises.append(f"{name} cannot go on after {self.calls[name][-1]}: {surprise!r}")
        shell.end()

    def strike(self, gap_s):
        while not self.over.wait(random.expovariate(1 / gap_s)):
            victim, is_paused = random.choice(self.shells), random.random() < 0.7
            victim.send(signal.SIGSTOP if is_paused else signal.SIGKILL)
            threading.Timer(random.choice(PAUSES_S), victim.send, [signal.SIGCONT]).start()

    def has_played(self):
        return all(sum(call.succeeded for call in calls) >= LEAST_CALLS for calls in self.calls.values())

    def stop(self):
        self.over.set()
        for thread, shell in zip(self.threads, self.shells):
            thread.join(PATIENCE_S)
            if thread.is_alive():
                self.surprises.append(f"P28: a shell never answers `{shell.line[:200]}`")
                shell.send(signal.SIGKILL)
                thread.join()
        self.steward.end()

    def read_what_is_left(self):
        """Tells whether it could. A dead shell's update may land late, so two passes must agree."""
        passes = [
            {name: [self.steward.ask(f"walk {one}") for one in game.lists] for name, game in self.games.items()}
            for _ in range(2)
        ]
        self.steward.end()
        first, second = ([walk for walks in one.values() for walk in walks] for one in passes)
        if agree := all(one.succeeded and two.succeeded and one.rows == two.rows for one, two in zip(first, second)):
            self.final = passes[1]
        return agree

    def complaints(self):
        yield from self.surprises
        yield from (f"a shell ended with {code}" for shell in [self.steward, *self.shells] for code in shell.crashes)
        for name, game in self.games.items():
            calls, final = self.calls[name], self.final[name]
            with open(self.folder / f"{name}.jsonl", "w") as file:
                file.writelines(json.dumps(dataclasses.asdict(call)) + "\n" for call in calls + final)
            yield from (f"P27: {call}" for call in calls if call.code in NEVER_RIGHT)
            yield from game.judge(calls, final)

    def tally(self):
        return Counter(f"{call.verb}:{call.code}" for calls in self.calls.values() for call in calls)
