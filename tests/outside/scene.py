"""A cluster with a witness, for the checks that stage one fault each."""

import contextlib
import random
import subprocess
from types import SimpleNamespace

from clusters import Cluster, SplitCluster
from network import Network
from processes import Node, Violation, wait_until

SPARE_HOSTS = 6


class Shell:
    def __init__(self, scene, host=None, deadline_ms=2000):
        line = scene.on(host, scene.command("shell", "--deadline-ms", deadline_ms))
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.process = subprocess.Popen(line, env=scene.environment, text=True, bufsize=1, **pipes)
        scene.children.append(self.process)

    def ask(self, line):
        with contextlib.suppress(BrokenPipeError):
            self.process.stdin.write(f"{line}\n")
        if not (answer := self.process.stdout.readline()):
            raise Violation(f"the shell ended with {self.process.wait()} at `{line}`")
        return answer.strip()

    def end(self):
        self.process.kill()
        self.process.wait()


class Scene(SplitCluster):
    """Node N is alone on the host mN. The witness has a host of its own, and some more are spare.

    etcd, the janitors and the operator's commands are on the hub, so no cut of a host takes them along.
    """

    def __init__(self, programs, folder, machines, memory_mib):
        options = SimpleNamespace(programs=programs, cluster=None, nodes=machines, traders=6, calls_per_s=30_000)
        seed = random.getrandbits(32)
        print(f"seed {seed}, in {folder}")
        super().__init__(options, folder, random.Random(seed))
        self.memory_mib = memory_mib
        self.machines = [f"m{number}" for number in range(machines)]
        self.spare_hosts = [f"spare{number}" for number in range(SPARE_HOSTS)]
        self.network = Network([*self.machines, "witness", *self.spare_hosts])

    def start(self):
        self.network.create()
        self.make_secret()
        self.start_etcd()
        self.nodes = [Node(self, number, host, self.new_address(host)) for number, host in enumerate(self.machines)]
        self.processes += self.nodes
        self.farlist("init", "--nodes", len(self.nodes), "--memory-mib", self.memory_mib, "--relay-columns", 0)
        for number in range(self.JANITORS):
            self.add("janitor", number, None, self.command("janitor"))
        self.add_witness("witness")

    def start_etcd(self):
        self.etcd = f"http://{Network.HUB_ADDRESS}:2379"
        self.address = f"etcd://{Network.HUB_ADDRESS}:2379/outside"
        urls = [f"--listen-client-urls={self.etcd}", f"--advertise-client-urls={self.etcd}"]
        self.add("etcd", 0, None, ["etcd", f"--data-dir={self.folder}/etcd", *urls])

    def on(self, machine, command):
        return Cluster.on(self, machine, self.network.inside(machine, command))

    def host_of_trader(self, number):
        return Cluster.host_of_trader(self, number)

    def supersede(self, number):
        """Starts another process under the node's id, on a spare host. Gives the last one."""
        last, host = self.nodes[number], self.spare_hosts.pop()
        self.nodes[number] = Node(self, number, host, self.new_address(host), last.label)
        self.processes.append(self.nodes[number])
        return last

    def heal_all_but_the_way_to_etcd(self, island):
        addresses = ", ".join(map(self.network.address, island))
        for host in self.network.hosts:
            self.network.nft(host, "flush ruleset")
        self.network.nft(
            None,
            f"flush chain ip cut arriving; add rule ip cut arriving ip saddr {{ {addresses} }} tcp dport 2379 drop",
        )

    def await_node(self, number):
        """Until `status` shows its latest process."""

        def is_shown():
            rows = (self.status() or {}).get("nodes", [])
            return any(row["state"] == "up" and row["endpoint"] == self.nodes[number].listen for row in rows)

        wait_until(is_shown, f"the latest process of node {number} is up")

    def await_mirrors(self):
        """No operator helps, so no home may stay unproven."""

        def is_mirrored():
            status = self.status()
            if status and status["homes_lost"]:
                raise Violation(f"{status['homes_lost']} of {status['homes']} homes are lost")
            return status and not status["homes_without_mirror"] and not status["homes_unproven"]

        wait_until(is_mirrored, "every home is mirrored")

    def batch(self, lines, cluster=None):
        """A new client's answers. There are none if it cannot connect."""
        line = self.on(None, [self.programs / "farlist", "shell", "--cluster", cluster or self.address])
        text = "".join(f"{one}\n" for one in lines)
        done = subprocess.run(line, env=self.environment, input=text, text=True, capture_output=True)
        if done.returncode not in (0, 2):
            raise Violation(f"the shell ended with {done.returncode}: {done.stderr}")
        return done.stdout.splitlines()

    def read(self, names, cluster=None):
        """A new client's walks, as {name: [(price, time, id, value)]}. It waits for lists that are unavailable."""
        book = {}

        def walk(name):
            *entries, last = self.batch([f"walk {name}"], cluster) or ["error unavailable"]
            if not last.startswith(("end", "error unavailable")):
                raise Violation(f"a walk of {name} ends in `{last}`")
            book[name] = [tuple(map(int, entry.split()[1:])) for entry in entries]
            return last.startswith("end")

        for name in names:
            wait_until(lambda: walk(name), f"{name} is read")
        return book
