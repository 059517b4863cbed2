"""Clusters whose nodes run apart: each in a pid namespace of its own.

Nobody can then look up in /proc whether a node has ended, just as between real machines. A fault
test whose nodes share pids with their clients can pass for a reason that no deployment has.
"""

import functools
import os
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from harness import Cluster, eventually, free_address, send

OWN_PIDS = ["--pid", "--fork", "--kill-child", "--mount-proc"]


@functools.cache
def unshare_command():
    """The command that gives a program pids of its own, or [] if this host allows none."""
    for privileges in [], ["--user", "--map-current-user"]:
        command = ["unshare", *privileges, *OWN_PIDS]
        if subprocess.run([*command, "true"], capture_output=True).returncode == 0:
            return command
    return []


def fail_if_namespaces_are_required(complaint):
    """CI sets the variable, so that it never passes by testing less."""
    # It is off so that the tests can run without root. Set it wherever namespaces are meant to work. No
    # figure or journal entry is about it.
    if os.environ.get("FARLIST_REQUIRE_NAMESPACES"):
        pytest.fail(f"{complaint}, and FARLIST_REQUIRE_NAMESPACES is set")


def require_namespaces():
    """For a test that cannot be told unless programs get pids and mounts of their own."""
    if not unshare_command():
        fail_if_namespaces_are_required("this host allows no pid namespace")
        pytest.skip("this host allows no pid namespace")


def child_of(process):
    """The pid, as the test sees it, of the program that this `unshare` runs."""
    return int(eventually(Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text))


def is_free(endpoint):
    """Whether this is a TCP address at which a node could listen."""
    host, _, port = endpoint.rpartition(":")
    try:
        socket.create_server((host, int(port))).close()
    except (OSError, ValueError):
        return False
    return True


class ApartCluster(Cluster):
    """A cluster that `up` made, whose nodes the test itself starts with `farlist node`."""

    def __init__(self, address, memory_mib):
        super().__init__(address)
        self.memory_mib = memory_mib
        self.processes = {}  # By node id, the latest that was started.

    def replace_nodes(self):
        """Ends the nodes that `up` started, one machine at a time, and starts each again apart."""
        for machine in sorted({node["machine"] for node in self.status()["nodes"]}):
            nodes = self.nodes_of(machine)
            send(signal.SIGKILL, nodes)
            for node in nodes:
                self.start_node(node["id"], machine)
            self.await_mirrors()
        for number in self.processes:
            self.await_share(number)

    def start_node(self, number, machine, listen=None):
        """Returns the node's process once it serves. On tcp it takes a free port by default."""
        options = ["--id", number, "--machine", machine, "--memory-mib", self.memory_mib]
        options += ["--listen", listen or free_address()]
        log = Path(self.address, "logs", f"node-{number}-apart-{len(self.children)}.log")
        with open(log, "w") as output:
            process = self.start("node", *options, through=unshare_command(), stdout=output, stderr=output)

        def serves():
            assert process.poll() is None, log.read_text()
            return [node for node in self.nodes_of(machine) if (node["id"], node["state"]) == (number, "up")]

        eventually(serves)
        process.node_pid = child_of(process) if unshare_command() else process.pid
        self.processes[number] = process
        return process

    def restart(self, number):
        """Like `farlist restart`, it keeps the node's address unless somebody else has taken it."""
        node = self.status()["nodes"][number]
        self.processes[number].wait()
        self.start_node(number, node["machine"], node["endpoint"] if is_free(node["endpoint"]) else None)

    def status(self):
        """Each node believes that its pid is 1, so this puts in the pid that the test can signal."""
        status = super().status()
        for node in status["nodes"]:
            if node["id"] in self.processes:
                node["pid"] = self.processes[node["id"]].node_pid
        return status
