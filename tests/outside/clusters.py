"""The clusters under test, run through the command line alone."""

import contextlib
import ipaddress
import itertools
import json
import os
import secrets
import subprocess
from pathlib import Path

from network import Network
from processes import MEMORY_MIB, PATIENCE_S, Node, Process, Trader, Violation, wait_until


class Cluster:
    """Someone else's cluster: only its traders are within reach."""

    network = None
    memory_mib = MEMORY_MIB
    drive = None  # The library that gives a durable node's disk a write cache.

    def __init__(self, options, folder, random):
        self.options, self.folder, self.random = options, folder, random
        self.programs = options.programs
        self.address = options.cluster
        self.environment = dict(os.environ)
        self.processes, self.children, self.machines = [], [], []
        self.last_status = None
        self.ports = itertools.count(7400)

    def start(self):
        pass

    def disk_at(self, address):
        return self.folder / "disks" / address

    def disk_words(self, address):
        return ["--data-dir", self.disk_at(address)] if self.drive else []

    def start_traders(self):
        for number in range(self.options.traders):
            rate = self.options.calls_per_s // self.options.traders
            self.processes.append(Trader(self, f"trader{number}", self.host_of_trader(number), rate))

    def host_of_trader(self, number):
        return self.machines[number] if number < len(self.machines) else None

    def stop(self):
        for process in reversed(self.processes):  # Traders first, or they would record the end.
            process.end()
        for child in self.children:
            child.kill()
            child.wait()

    def on(self, machine, command):
        """The command line that runs `command` on a machine, or with None beside them all."""
        return [str(word) for word in command]

    def spawn(self, name, machine, command):
        with open(self.folder / f"{name}.log", "ab") as log:
            command = self.on(machine, command)
            child = subprocess.Popen(command, stdout=log, stderr=log, env=self.environment)
        self.children.append(child)
        return child

    def command(self, verb, *words):
        return [self.programs / "farlist", verb, "--cluster", self.address, *words]

    def run(self, command):
        return subprocess.run(self.on(None, command), env=self.environment, text=True,
                              capture_output=True, timeout=2 * PATIENCE_S, check=False)

    def farlist(self, verb, *words):
        done = self.run(self.command(verb, *words))
        if done.returncode != 0:
            raise Violation(f"`farlist {verb}` failed: {done.stdout}{done.stderr}")
        return done.stdout

    @contextlib.contextmanager
    def shell(self):
        """Gives a function from a command to the code of its answer."""
        with subprocess.Popen(self.on(None, self.command("shell")), env=self.environment, text=True,
                              bufsize=1, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as shell:

            def ask(command):
                shell.stdin.write(f"{command}\n")
                answer = shell.stdout.readline()
                if not answer:
                    raise Violation(f"the shell ended at `{command}`")
                return answer.removeprefix("error ").split()[0]

            yield ask

    def start_shell(self, deadline_ms, **pipes):
        host = secrets.choice(self.machines or [None])  # `random` is for the faults alone, so that a seed repeats them.
        with open(self.folder / "shells.log", "ab") as log:
            command = self.on(host, self.command("shell", "--deadline-ms", deadline_ms))
            self.children.append(child := subprocess.Popen(command, stderr=log, env=self.environment, **pipes))
        return child

    def create_lists(self, *names):
        with self.shell() as ask:
            for name in names:
                wait_until(lambda: ask(f"create {name}") in ("ok", "exists"), f"{name} is created")

    def status(self):
        """None while the directory is out of reach."""
        done = self.run(self.command("status", "--json"))
        if done.returncode != 0:
            return None
        (self.folder / "status.json").write_text(done.stdout)
        self.last_status = json.loads(done.stdout)
        return self.last_status

    def with_role(self, role):
        return [process for process in self.processes if process.role == role]

    def etcd_leader(self):
        def leads(member):
            words = Path(f"/proc/{member.pid}/cmdline").read_text().split("\0")
            url = next(word for word in words if "advertise-client-urls" in word).split("=")[1]
            done = self.run(["etcdctl", "--endpoints", url, "endpoint", "status"])
            return done.returncode == 0 and done.stdout.split(", ")[4] == "true"

        leaders = []
        wait_until(lambda: leaders.extend(filter(leads, self.with_role("etcd"))) or leaders,
                   "etcd has a leader")
        return leaders[0]


class LocalCluster(Cluster):
    """What `farlist up` starts. Unless --shared-pids, its nodes are then replaced by our own."""

    def start(self):
        options = self.options
        self.address = self.folder / "cluster"
        self.machines = [f"m{number}" for number in range(options.machines)]
        self.farlist("up", "--nodes", options.nodes, "--machines", options.machines,
                     "--memory-mib", self.memory_mib, "--transport", options.transport,
                     "--directory", options.directory, "--latency-us", options.latency_us,
                     *relay_words(options))
        status = self.status()
        for role in ("node", "janitor"):
            for row in status[f"{role}s"]:
                self.adopt(role, row, lambda role=role, row=row: self.restart(role, row["id"]))
        if not options.shared_pids:
            for machine in self.machines:
                self.replace_nodes_of(machine)
            wait_until(lambda: self.status() and all(row["homes"] for row in self.last_status["nodes"]),
                       "every node holds copies")
        for row in status.get("etcd_members", []):
            words = Path(f"/proc/{row['pid']}/cmdline").read_text().split("\0")[:-1]
            self.adopt("etcd", row, lambda words=words: self.restart_member(words))

    def restart_member(self, words):
        """Behind a gate, and where its peers are (src/local/etcd_gate.h)."""
        url = next(word for word in words if word.startswith("--listen-client-urls"))
        peers = [one.pid for one in self.with_role("etcd") if Path(f"/proc/{one.pid}/ns/net").exists()]
        gate = ["etcd-gate", f"--port={url.split(':')[-1]}", f"--network-of={0 if 'https:' in url else peers[0]}"]
        there = ["env", "--chdir", self.address / "etcd", Path(self.options.programs, "farlist").resolve()]
        return self.spawn("etcd", None, [*there, *gate, "--", *words]).pid

    def adopt(self, role, row, launch):
        name = f"{role}{row['id']}"
        self.processes.append(Process(role, name, row.get("machine"), launch, row["pid"]))
        self.processes[-1].number = row["id"]

    def replace_nodes_of(self, machine):
        nodes = [node for node in self.with_role("node") if node.machine == machine]
        for node in nodes:
            node.end()
        for node in nodes:
            self.processes[self.processes.index(node)] = Node(self, node.number, machine,
                                                              self.new_address(machine))

        def rebuilt():
            status = self.status()
            return status and not status["homes_without_mirror"] and all(
                row["state"] == "up" for row in status["nodes"])

        wait_until(rebuilt, f"the homes of {machine} are mirrored again")

    def new_address(self, machine):
        """Each run has a loopback address of its own, so nobody takes a dead node's port."""
        if self.options.transport == "shm":
            return None
        return f"{ipaddress.ip_address('127.64.0.0') + os.getpid()}:{next(self.ports)}"

    def restart(self, role, number):
        self.farlist("restart", f"--{role}", number)
        wait_until(self.status, "`status` answers")
        rows = self.last_status[f"{role}s"]
        return next(row["pid"] for row in rows if row["id"] == number)

    def stop(self):
        super().stop()
        self.run(self.command("down"))


class SplitCluster(Cluster):
    """A deployment as docs/deploy.md has it. Each machine is a network namespace, with its own
    wall clock, and each node has its own pids.
    Traders beyond the number of machines get a machine that lends no memory."""

    ETCD_MEMBERS = 3
    JANITORS = 2
    WITNESS_ID = 50
    FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)

    def start(self):
        self.machines = [f"m{number}" for number in range(self.options.machines)]
        self.network = Network([self.host_of_trader(number) for number in
                                range(max(self.options.traders, self.options.machines))])
        self.network.create()
        for machine in self.network.hosts:
            self.set_clock(machine, 0)
        self.make_secret()
        if self.options.durable:
            self.make_drives()
        self.start_etcd()
        for number in range(self.options.nodes):
            machine = self.machines[number % len(self.machines)]
            self.processes.append(Node(self, number, machine, self.new_address(machine)))
        self.farlist("init", "--nodes", self.options.nodes, "--memory-mib", self.memory_mib,
                     *relay_words(self.options), *(["--relay-always"] if self.options.relay_columns else []))
        if self.options.machines == 2:  # Without a witness, neither could go on alone.
            self.add_witness(self.network.hosts[2])
        for number in range(self.JANITORS):
            self.add("janitor", number, self.machines[-1 - number], self.command("janitor"))

    def make_drives(self):
        """From now on, to kill a node is to cut its power."""
        self.drive = self.folder / "drive.so"
        source = Path(__file__).parents[1] / "system/drive.cc"
        subprocess.check_call(["g++", "-std=c++20", "-O1", "-shared", "-fPIC", "-o", self.drive, source])
        (self.folder / "disks").mkdir()

    def make_secret(self):
        secret = self.folder / "secret"
        secret.touch(0o600)
        secret.write_text(secrets.token_hex(32))
        self.environment["FARLIST_SECRET_FILE"] = str(secret)

    def new_address(self, machine):
        return f"{self.network.address(machine)}:{next(self.ports)}"

    def start_etcd(self):
        hosts = {name: self.network.address(name) for name in self.network.hosts[:self.ETCD_MEMBERS]}
        self.address = f"etcd://{','.join(f'{host}:2379' for host in hosts.values())}/outside"
        peers = ",".join(f"{name}=http://{host}:2380" for name, host in hosts.items())
        for number, (name, host) in enumerate(hosts.items()):
            self.add("etcd", number, name, [
                "etcd", f"--name={name}", f"--data-dir={self.folder}/etcd-{name}",
                f"--listen-client-urls=http://{host}:2379",
                f"--advertise-client-urls=http://{host}:2379",
                f"--listen-peer-urls=http://{host}:2380",
                f"--initial-advertise-peer-urls=http://{host}:2380",
                f"--initial-cluster={peers}", "--logger=zap", "--log-level=error"])

    def add(self, role, number, machine, command):
        name = f"{role}{number}"
        self.processes.append(
            Process(role, name, machine, lambda: self.spawn(name, machine, command).pid))

    def add_witness(self, host):
        address = self.new_address(host)
        self.add("witness", 0, host, self.command("node", "--witness", "--id", self.WITNESS_ID, "--machine", host,
                                                  "--listen", address, *self.disk_words(address)))
        wait_until(lambda: (self.status() or {}).get("survives_next_failure"), "the witness has its seats")

    def host_of_trader(self, number):
        return f"m{number}"

    def set_clock(self, machine, offset_s):
        draft = self.folder / "clock"
        draft.write_text(f"{offset_s:+d}\n")
        draft.rename(self.folder / f"{machine}.clock")

    def on(self, machine, command):
        if machine and command[0] != "etcd":  # Go does not ask libc for the time.
            command = ["env", f"LD_PRELOAD={self.FAKETIME} {self.drive or ''}", "FAKETIME_DONT_FAKE_MONOTONIC=1",
                       "FAKETIME_FORCE_MONOTONIC_FIX=0", "FAKETIME_CACHE_DURATION=1",
                       f"FAKETIME_TIMESTAMP_FILE={self.folder}/{machine}.clock", *command]
        return super().on(machine, self.network.inside(machine, command))

    def stop(self):
        super().stop()
        for child in self.children:  # What libfaketime leaves behind a killed process.
            for name in ("faketime_shm", "sem.faketime_sem"):
                Path(f"/dev/shm/{name}_{child.pid}").unlink(missing_ok=True)
        if self.network:
            self.network.destroy()


def relay_words(options):
    return ["--relay-columns", options.relay_columns] if options.relay_columns else []
