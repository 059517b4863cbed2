"""The processes that faults strike. Each is known by its id, and signalled only by that."""

import contextlib
import functools
import os
import re
import select
import signal
import subprocess
import time
from pathlib import Path

import record

# Not a measure of speed: only what is stuck for good takes this long.
PATIENCE_S = 120
MEMORY_MIB = 4  # Of a node: so little that every slot is reused within seconds.


class Violation(Exception):
    """A promise was broken."""


def wait_until(condition, what):
    give_up = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > give_up:
            raise Violation(f"waited {PATIENCE_S} s in vain until {what}")
        time.sleep(0.05)


@functools.cache
def own_pids():
    """The command that gives a program a pid namespace of its own, or [] if the host allows none."""
    for privileges in [], ["--user", "--map-current-user"]:
        command = ["unshare", *privileges, "--pid", "--fork", "--kill-child", "--mount-proc"]
        if subprocess.run([*command, "true"], capture_output=True, check=False).returncode == 0:
            return command
    return []


def is_first_of_namespace(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return re.search(r"^NSpid:.*\t1$", Path(f"/proc/{pid}/status").read_text(), re.M)
    return False


class Process:
    """`launch` starts it, and returns its id."""

    def __init__(self, role, name, machine, launch, pid=None):
        self.role, self.name, self.machine, self.launch = role, name, machine, launch
        self.pid = self.handle = None
        self.adopt(pid or launch())

    def adopt(self, pid):
        # Unlike an id, a pidfd cannot come to mean another process.
        self.pid, self.handle = pid, os.pidfd_open(pid)

    def is_alive(self):
        return not select.select([self.handle], [], [], 0)[0]

    def send(self, number):
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.handle, number)

    def end(self, number=signal.SIGKILL):
        self.send(number)
        wait_until(lambda: not self.is_alive(), f"{self.name} has ended")

    def restart(self):
        os.close(self.handle)
        self.adopt(self.launch())


class Node(Process):
    """A node that the check starts itself, in a pid namespace of its own.

    `machine` is where it runs and `listen` its address there. The cluster knows it by `number` and
    `label`, its --id and --machine. A fault may change any of the last three between two lives.
    """

    def __init__(self, cluster, number, machine, listen, label=None):
        self.cluster, self.number, self.listen = cluster, number, listen
        self.label = label or machine
        super().__init__("node", f"node{number}", machine, self.begin_life)

    def begin_life(self):
        self.name = f"node{self.number}"
        words = ["--id", self.number, "--machine", self.label, "--memory-mib", self.cluster.memory_mib]
        words += ["--listen", self.listen] if self.listen else []
        words += self.cluster.disk_words(self.listen)
        command = [*own_pids(), *self.cluster.command("node", *words)]
        self.child = self.cluster.spawn(self.name, self.machine, command)
        if not own_pids():
            return self.child.pid
        # The node is the only child of `unshare`, and signals must go to the node itself.
        children = Path(f"/proc/{self.child.pid}/task/{self.child.pid}/children")
        while self.child.poll() is None:
            for pid in children.read_text().split():
                if is_first_of_namespace(pid):
                    return int(pid)
            time.sleep(0.001)
        raise Violation(f"{self.name} ended as it started, with {self.child.returncode}")

    def end(self, number=signal.SIGKILL):
        super().end(number)
        self.child.wait()


class Trader(Process):
    """Each life has a record and a seed of its own."""

    def __init__(self, cluster, name, machine, calls_per_s, deadline_ms=None):
        self.options = [deadline_ms] if deadline_ms else []
        self.cluster, self.calls_per_s, self.lives = cluster, calls_per_s, 0
        super().__init__("trader", name, machine, self.begin_life)

    def begin_life(self):
        self.lives += 1
        stem = self.cluster.folder / "records" / f"{self.name}-{self.lives}"
        self.calls = Path(f"{stem}.calls")
        seed = self.cluster.random.getrandbits(63)
        command = [self.cluster.programs / "outside_trader", self.cluster.address, stem, seed]
        self.child = self.cluster.spawn(self.name, self.machine, [*command, self.calls_per_s, *self.options])
        return self.child.pid

    def progress(self):
        return record.read_progress(self.calls)

    def finish(self):
        """Every call has a deadline, so a trader that is asked to stop does."""
        wait_until(lambda: not self.is_alive(), f"{self.name} has had all its answers")
        if self.child.wait() not in (0, -signal.SIGTERM):
            raise Violation(f"{self.name} ended with {self.child.returncode}")
