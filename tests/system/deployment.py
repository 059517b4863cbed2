"""A cluster on TCP and etcd that is founded by hand, as docs/deploy.md says. So its nodes hold leases.

Node N is on machine mN, and runs apart (apart.py). So nobody records its end when it is killed,
unless a test names it among the `neighbours`, which share their pids and see each other's ends.
"""

import re
import secrets
import shutil
import signal
import subprocess
import time

import pytest

import harness
from apart import child_of, require_namespaces, unshare_command
from harness import Cluster, eventually, free_address, inserts, send, walk_lines
from test_etcd import private_file
from whereabouts import PLACEMENTS_DRAWN, Whereabouts

NAMES = [f"list{n}" for n in range(60)]  # Enough for a list in nearly every home.
LEASE_S = 5
FIRST_GROUP = 54400


def group_of(machine):
    """A firewall knows a machine's processes by this."""
    return FIRST_GROUP + machine


def on_machine(machine):
    return ["setpriv", f"--regid={group_of(machine)}", "--clear-groups"]


def outlast_leases():
    time.sleep(LEASE_S + 1)


def pids(processes):
    return [{"pid": process.pid} for process in processes]


class Apart:
    """A program that `unshare` runs. It is signalled itself, and its exit status comes by way of `unshare`."""

    def __init__(self, unshare):
        self.pid, self.poll, self.wait = child_of(unshare), unshare.poll, unshare.wait

    def send_signal(self, number):
        if self.poll() is None:
            send(number, pids([self]))


class Deployment(Cluster):
    def __init__(self, folder):
        self.folder, self.member, self.peer = folder, free_address(), free_address()
        super().__init__(f"etcd://{self.member}/floor")
        self.nodes, self.listen, self.etcd, self.janitor = {}, {}, None, None
        self.neighbours = ()
        self.prices = []  # Those that every list holds.

    def start_etcd(self, disk="disk"):
        if self.etcd:
            self.etcd.kill()
            self.etcd.wait()
        line = f"""etcd --data-dir={self.folder / disk} --listen-peer-urls=http://{self.peer}
            --listen-client-urls=http://{self.member} --advertise-client-urls=http://{self.member}"""
        self.etcd = subprocess.Popen([*harness.WRAPPER, *line.split()], stderr=subprocess.DEVNULL)
        self.children.append(self.etcd)
        ask = [*harness.WRAPPER, "etcdctl", f"--endpoints={self.member}", "get", "any"]
        eventually(lambda: subprocess.run(ask, capture_output=True).returncode == 0)

    def back_up_etcd(self, disk):
        send(signal.SIGSTOP, pids([self.etcd]))
        shutil.copytree(self.folder / "disk", self.folder / disk, ignore=shutil.ignore_patterns("*.tmp"))
        send(signal.SIGCONT, pids([self.etcd]))

    def start_node(self, node, is_witness=False):
        options = ["--id", node, "--machine", f"m{node}", "--listen", self.listen.setdefault(node, free_address())]
        options += ["--memory-mib", 4, *["--witness"] * is_witness]  # As the packaged unit gives them.
        is_apart = node not in self.neighbours
        through = [*(on_machine(node) if harness.WRAPPER else []), *(unshare_command() if is_apart else [])]
        with open(self.folder / f"node{node}.log", "w") as log:
            process = self.start("node", *options, stderr=log, through=through)
        self.nodes[node] = Apart(process) if is_apart else process

    def log_of(self, node):
        return (self.folder / f"node{node}.log").read_text()

    def has_served(self, node):
        assert self.nodes[node].poll() is None, self.log_of(node)
        return " regions at " in self.log_of(node)  # The log may also say that etcd serves.

    def start_janitor(self):
        with open(self.folder / "janitor.log", "a") as log:
            self.janitor = self.start("janitor", stderr=log)

    def found(self, machines):
        self.start_etcd()
        for node in range(machines):
            self.start_node(node)
        self.run("init", "--nodes", machines, "--memory-mib", 4, "--relay-columns", 0)
        self.start_janitor()
        self.perform(f"create {name}" for name in NAMES)
        self.trade()
        if machines > 2:
            self.await_protection()

    def freeze(self, *nodes):
        send(signal.SIGSTOP, pids(self.nodes[node] for node in nodes))

    def thaw(self, *nodes):
        send(signal.SIGCONT, pids(self.nodes[node] for node in nodes))

    def kill(self, *nodes):
        self.freeze(*nodes)  # So that they fail together.
        send(signal.SIGKILL, pids(self.nodes[node] for node in nodes))
        for node in nodes:
            self.nodes[node].wait()

    def await_protection(self):
        return self.await_status(lambda status: status["survives_next_failure"])

    def end_janitor_at_rest(self):
        """At a moment when every home has two copies and a standby, and every node some copies."""

        def is_at_rest(status):
            is_spread = all(node["homes"] for node in status["nodes"])
            return is_spread and status["survives_next_failure"] and not status["homes_without_standby"]

        def stop_at_rest():
            send(signal.SIGCONT, pids([self.janitor]))
            self.await_status(is_at_rest)
            send(signal.SIGSTOP, pids([self.janitor]))
            return is_at_rest(self.status())

        eventually(stop_at_rest)
        self.janitor.kill()
        self.janitor.wait()

    def trade(self):
        """A new client adds an entry to every list. Gives its price."""
        self.prices.append(len(self.prices))
        self.perform(line for name in NAMES for line in inserts(name, self.prices[-1:]))
        return self.prices[-1]

    def assert_whole(self):
        assert self.script(f"walk {name}" for name in NAMES) == walk_lines(self.prices) * len(NAMES)

    def gateway(self, **how):
        """A shell that has opened every list."""
        shell = self.shell(**how)
        for name in NAMES:
            eventually(lambda: shell.ask(f"find {name} 0 0 0") == "ok 0")
        return shell

    def assert_survivors_are_served(self, gateway, loss):
        """After a loss of about half of the homes. `gateway` has opened every list before it."""
        finds = [f"find {name} 0 0 0" for name in NAMES]
        by_handle, by_name = [gateway.ask(line) for line in finds], self.script(finds)
        assert all(answer.startswith(("ok 0", "error lost")) for answer in by_handle + by_name)
        assert by_handle.count("ok 0") >= by_name.count("ok 0")
        assert loss.usable <= {name for name, answer in zip(NAMES, by_name) if answer == "ok 0"}

        said = self.run("dump", "--partial", self.folder / "dump", exits=1)
        assert int(re.search(r"Dumped (\d+) entries", said)[1]) >= by_name.count("ok 0"), said
        assert (self.folder / "dump").exists()


def freeze_three_of_four(deploy, at_rest=lambda: None):
    """Gives a cluster without a janitor, a gateway, and the `Loss` of the frozen nodes, which leaves some list usable.

    The names lie in a few homes, so not any three will do. Only if none do are the homes placed anew.
    """
    for _ in range(PLACEMENTS_DRAWN):
        cluster = deploy(4)
        gateway = cluster.gateway()
        cluster.end_janitor_at_rest()
        at_rest()
        send(signal.SIGSTOP, pids([gateway.process]))  # So that nothing moves.
        is_whole = not cluster.status()["homes_without_mirror"]
        if is_whole and (loss := Whereabouts(cluster).choose(3, lambda loss: loss.usable)):
            cluster.freeze(*loss.nodes)
            send(signal.SIGCONT, pids([gateway.process]))
            return cluster, gateway, loss
        cluster.end_children()
    raise AssertionError("no placement has the scene")


def ask_all(shells, lines):
    """The shells share the lines, since each error takes a deadline. Gives the answers in order."""
    for number, line in enumerate(lines):
        shells[number % len(shells)].tell(line)
    return [shells[number % len(shells)].hear() for number in range(len(lines))]


@pytest.fixture
def deploy(tmp_path, monkeypatch):
    """Founds a cluster of some machines, with one entry in each list. A test that cuts it asks for `nft` first."""
    require_namespaces()
    monkeypatch.setenv("FARLIST_SECRET_FILE", private_file(tmp_path / "secret", secrets.token_hex()))
    clusters = []

    def found(machines, neighbours=()):
        folder = tmp_path / f"again{len(clusters)}" if clusters else tmp_path
        folder.mkdir(exist_ok=True)
        clusters.append(cluster := Deployment(folder))
        cluster.neighbours = neighbours
        cluster.found(machines)
        return cluster

    yield found
    for cluster in clusters:
        cluster.end_children()
    for log in (log for cluster in clusters for log in cluster.folder.glob("*.log")):
        text = log.read_text()
        assert not any(sign in text for sign in ("farlist bug", "Sanitizer", "runtime error")), text
