"""Machines that can be stopped, rebooted and cut from their power. That takes root.

Each has its own pids, /dev/shm, boot id, uptime, address and state directory, and restarts its programs as the
units of deploy/ do.
"""

import contextlib
import os
import signal
import subprocess
import time
import uuid
from pathlib import Path

from apart import OWN_PIDS, child_of


class Unit:
    """A program of a machine, with Restart=always and RestartSec=1."""

    def __init__(self, machine, name, line):
        self.machine, self.line, self.log = machine, line, machine.folder.parent / f"{name}.log"
        self.process, self.wanted, self.due, self.log_start = None, True, 0, 0

    def runs(self):
        return self.process is not None and self.process.poll() is None

    def tend(self):
        if self.process and not self.runs():
            self.process, self.due = None, time.monotonic() + 1
        if not self.process and self.wanted and time.monotonic() >= self.due:
            with open(self.log, "a") as log:
                self.log_start = log.tell()
                print(f"--- started at {time.strftime('%T')}", file=log, flush=True)
                self.process = self.machine.spawn(self.line, stdout=log, stderr=log)

    def signal(self, number):
        with contextlib.suppress(OSError):
            while self.runs():
                if child := Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text():
                    return os.kill(int(child), number)
                time.sleep(0.01)

    def said(self):
        return self.log.read_text()[self.log_start :]

    def has_joined(self):
        return self.runs() and " regions at " in self.said()


class Machine:
    def __init__(self, number, folder):
        self.number, self.folder, self.host = number, folder / f"m{number}", f"127.0.0.{10 + number}"
        self.folder.mkdir()
        self.nodes, self.others = {}, []
        self.kernel, self.after_stop, self.is_dead = None, None, False

    def boot(self):
        (self.folder / "boot_id").write_text(f"{uuid.uuid4()}\n")
        script = """mount -t tmpfs shm /dev/shm && mount --bind "$0/boot_id" /proc/sys/kernel/random/boot_id &&
            echo ready && exec cat"""
        back = 20 - int(time.monotonic())
        line = ["unshare", *OWN_PIDS, "--time", f"--monotonic={back}", f"--boottime={back}", "sh", "-c", script]
        self.kernel = subprocess.Popen([*line, self.folder], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self.kernel.stdout.readline(), "this host allows no namespaces"
        self.init = child_of(self.kernel)

    def spawn(self, line, **streams):
        inside = ["nsenter", f"--target={self.init}", "--pid", "--mount", "--time"]
        return subprocess.Popen([*inside, *line], env=os.environ | {"STATE_DIRECTORY": str(self.folder)}, **streams)

    def runs(self):
        return any(node.runs() for node in self.nodes.values())

    def tend(self):
        if self.after_stop is not None and not self.runs():
            steps, self.after_stop = self.after_stop, None
            for step in steps:
                step()
        for unit in [*self.others, *self.nodes.values()] if self.kernel else []:
            unit.tend()

    def end_nodes(self, number):
        for node in self.nodes.values():
            node.wanted = False
            node.signal(number)

    def stop(self):
        if self.after_stop is None:
            self.after_stop = []
            self.end_nodes(signal.SIGTERM)

    def reboot(self):
        self.stop()
        self.after_stop = [self.cut, self.start]

    def crash(self):
        self.after_stop = None
        self.end_nodes(signal.SIGKILL)

    def cut(self):
        self.after_stop = None
        if self.kernel:
            self.kernel.communicate()  # When its first process ends, the kernel kills all others.
            self.kernel = None

    def die(self):
        self.is_dead = True
        self.cut()

    def start(self):
        if self.after_stop is not None:
            return self.after_stop.append(self.start)
        if not self.kernel:
            self.boot()
        for node in self.nodes.values():
            node.wanted = True

    def is_on(self):
        return self.kernel is not None and all(node.wanted for node in self.nodes.values())
