"""A cluster on machines (machines.py), whose lists are checked against all that a gateway was told."""

import collections
import contextlib
import json
import os
import random
import secrets
import subprocess
import threading
import time

from harness import Cluster, Shell, command_line, eventually, free_address, free_ports
from machines import Machine, Unit

NAMES = [f"list{n}" for n in range(60)]  # Enough for a list in nearly every home.
MEMORY_MIB = 4
BY_ITSELF_S = 45  # Since a node last joined. A stop may wait for 30 s, and a rebooted node for 25.
AFTER_A_COMMAND_S = 30
SETTLE_S = 8


class Failure(Exception):
    """A broken promise. The first argument is its kind."""


def within(seconds, holds, pause=1):
    give_up = time.monotonic() + seconds
    while not (seen := holds()) and time.monotonic() < give_up:
        time.sleep(pause)
    return seen


class Site(Cluster):
    """The machines, etcd, and a gateway that trades throughout and remembers what it was told."""

    def __init__(self, folder, machines, witnesses=0, nodes_each=1, etcd_on_machines=False):
        members = {free_address(): free_address() for _ in range(3 if etcd_on_machines else 1)}
        super().__init__(f"etcd://{','.join(members)}/floor")
        self.folder, self.members, self.lock, self.is_over = folder, members, threading.RLock(), False
        self.steps, self.threads, self.wrong = [], [], []
        self.may_lose = False  # Whether a failure has struck while a home lacked a copy, or two have at once.
        self.present = {name: set() for name in NAMES}
        self.in_doubt = {name: set() for name in NAMES}
        self.books, self.streak, self.pace = threading.Lock(), 0, 0.25
        self.machines = [Machine(number, folder) for number in range(machines)]
        self.outside = Machine(99, folder)
        (folder / "secret").touch(0o600)
        (folder / "secret").write_text(secrets.token_hex())
        os.environ |= {"FARLIST_SECRET_FILE": str(folder / "secret"), "STATE_DIRECTORY": str(self.outside.folder)}
        peers = ",".join(f"e{n}=http://{peer}" for n, peer in enumerate(members.values()))
        for n, (member, peer) in enumerate(members.items()):
            machine = self.machines[n] if etcd_on_machines else self.outside
            line = f"""etcd --name=e{n} --data-dir={folder}/disk{n} --initial-cluster={peers}
                --listen-peer-urls=http://{peer} --initial-advertise-peer-urls=http://{peer}
                --listen-client-urls=http://{member} --advertise-client-urls=http://{member}"""
            machine.others.append(Unit(machine, f"etcd{n}", line.split()))
        self.lenders = self.machines[: machines - witnesses]
        for machine in self.machines:
            for nth in range(nodes_each if machine in self.lenders else 1):
                role = ["--memory-mib", MEMORY_MIB] if machine in self.lenders else ["--witness"]
                self.add_node(machine, machine.number + nth * machines, *role)
        for machine in self.lenders[:3]:
            line = command_line("janitor", "--cluster", self.address)
            machine.others.append(Unit(machine, f"janitor{machine.number}", line))

    def add_node(self, machine, node, *options):
        options += "--id", node, "--machine", f"m{machine.number}", "--listen", f"{machine.host}:{free_ports(1)[0]}"
        machine.nodes[node] = Unit(machine, f"node{node}", command_line("node", "--cluster", self.address, *options))

    def note(self, text):
        with open(self.folder / "story.log", "a") as story:
            print(time.strftime("%T"), text, file=story)

    def attempt(self, command, *arguments, lines=(), limit=120):
        """Gives a command's exit status, which is None if it hung, its output and its complaints."""
        line, text = command_line(command, "--cluster", self.address, *arguments), "".join(f"{x}\n" for x in lines)
        try:
            done = subprocess.run(line, input=text, capture_output=True, text=True, timeout=limit)
            result = done.returncode, done.stdout, done.stderr
        except subprocess.TimeoutExpired:
            result = None, "", "it hangs"
        if command != "shell" and "--json" not in arguments:
            self.note(f"farlist {command} {arguments}: exit {result[0]}\n{result[1]}{result[2]}")
        return result

    def look(self):
        code, output, _ = self.attempt("status", "--json")
        return json.loads(output) if code == 0 else {}

    def repeat(self, work, pause):
        def loop():
            while not self.is_over:
                work()
                time.sleep(pause)

        self.threads.append(threading.Thread(target=loop, daemon=True))
        self.threads[-1].start()

    def tend(self):
        with self.lock:
            for machine in [self.outside, *self.machines]:
                machine.tend()

    def switch_on(self):
        for machine in [self.outside, *self.machines]:
            machine.start()
        self.repeat(self.tend, 0.1)

    def found(self):
        self.switch_on()
        nodes = sum(len(machine.nodes) for machine in self.lenders)
        eventually(lambda: self.attempt("init", "--nodes", nodes, "--memory-mib", MEMORY_MIB)[0] == 0)
        self.open_for_trade()

    def open_for_trade(self):
        self.perform(line for name in NAMES for line in (f"create {name}", f"insert {name} 0 0 0 0"))
        for name in NAMES:
            self.present[name].add(0)
        self.await_status(lambda s: s["survives_next_failure"] or len(self.machines) == 2)
        self.repeat(self.trade, 1)

    def close(self):
        self.is_over = True
        with self.lock:
            for machine in [*self.machines, self.outside]:
                machine.cut()
        for thread in self.threads:
            while self.end_children() or thread.is_alive():
                thread.join(0.2)

    def trade(self):
        chance = random.Random(0)
        with open(self.folder / "gateway.log", "a") as log:
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": log}
            shell = Shell(self.start("shell", "--deadline-ms", 1000, **pipes))
        with contextlib.suppress(AssertionError, BrokenPipeError):  # It could not connect, or all is over.
            while not self.is_over:
                with self.books:
                    self.trade_once(shell, chance)
                time.sleep(self.pace)

    def trade_once(self, shell, chance):
        name = chance.choice(NAMES)
        present, in_doubt = self.present[name], self.in_doubt[name]
        cancels = len(present - in_doubt) > 3
        price = chance.choice(sorted(present - in_doubt)) if cancels else time.monotonic_ns() // 1000
        line = f"cancel {name} {price} 0 0" if cancels else f"insert {name} {price} 0 0 {price}"
        in_doubt.add(price)
        answer = shell.ask(line)
        with open(self.folder / "calls.log", "a") as calls:
            print(time.strftime("%T"), line, "->", answer, file=calls)
        if not answer.startswith("error unknown"):
            in_doubt.remove(price)
        self.streak = self.streak + 1 if answer.startswith("ok") else 0
        if answer.startswith("ok"):
            present ^= {price}
        elif not answer.startswith("error"):
            self.wrong.append(f"{line}: {answer}")

    def read_lists(self):
        """Checks every list against the gateway's record, and counts how the walks ended."""
        with self.books:
            walks = [f"walk {name}" for name in NAMES]
            _, output, _ = self.attempt("shell", "--in-flight", len(NAMES), lines=walks)
            ends, prices, names = collections.Counter(), [], iter(NAMES)
            for words in map(str.split, output.splitlines()):
                if words[0] == "entry":
                    prices.append(int(words[1]) if words[1] == words[4] else -1)
                    continue
                name, end = next(names), words[words[0] == "error"].rstrip(":")
                sure, possible = self.present[name] - self.in_doubt[name], self.present[name] | self.in_doubt[name]
                due = {price for price in sure if end == "end" or price < max(prices, default=0)}
                is_right = due <= set(prices) <= possible and prices == sorted(set(prices))
                if not is_right or end not in ("end", "lost", "unavailable"):
                    self.wrong.append(f"{name} has {prices} and {end}, not {sorted(sure)}")
                ends[end] += 1
                prices = []
        if self.wrong:
            raise Failure("wrong data", self.wrong[:3])
        return ends

    def can_read(self):
        return self.read_lists()["end"] == len(NAMES)

    def waiting(self):
        return [n for m in self.machines if not m.is_dead for n, node in m.nodes.items() if not node.has_joined()]

    def has_come_to_rest(self):
        """Whether every node is back, and every home that is not lost has two copies."""
        if self.waiting() or any(machine.after_stop is not None for machine in self.machines):
            return False
        status = self.look()
        if not status or {p["code"] for p in status["problems"] if p["level"] == "failing"} - {"homes_lost"}:
            return False
        return status["homes_lost"] > 0 or self.can_read()

    def comes_to_rest(self, seconds):
        """Waits on for as long as nodes keep joining, since stops take turns."""

        def joined():
            return {node.log_start * 100 + n for m in self.machines for n, node in m.nodes.items() if node.has_joined()}

        for _ in range(len(self.machines) + 1):
            before = joined()
            if within(seconds, self.has_come_to_rest, 2):
                return True
            if joined() == before:
                break
        return False

    def take(self, step):
        verb, *numbers = step.split()
        self.steps.append(step)
        self.note(step)
        if verb == "wait":
            time.sleep(float(numbers[0]))
        elif verb == "settle":
            within(SETTLE_S, lambda: self.look().get("homes_without_mirror") == 0)
        elif verb == "probe":
            if not within(AFTER_A_COMMAND_S, self.can_read):
                self.attempt("status")
                raise Failure("one failure stopped calls, though status said that it would be survived")
        else:
            with self.lock:
                for number in numbers:
                    getattr(self.machines[int(number)], verb)()
                self.tend()
