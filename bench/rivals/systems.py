"""The systems that compare.py measures. Each runs one workload from a fresh start, and reports."""

import contextlib
import json
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path

NODES = 8
MEMORY_MIB = 128
PATIENCE_S = 300
SERVER = "valkey-server" if shutil.which("valkey-server") else "redis-server"


def run(*arguments):
    done = subprocess.run(list(map(str, arguments)), capture_output=True, text=True)
    if done.returncode != 0:
        sys.exit(f"{' '.join(done.args)} failed:\n{done.stdout[-2000:]}{done.stderr[-2000:]}")
    return done.stdout


def server_name() -> str:
    """Such as "Valkey 9.1.0"."""
    version = re.findall(r"v=(\S+)", run(SERVER, "--version"))[0]
    return f"{SERVER.removesuffix('-server').title()} {version}"


@dataclass
class System:
    name: str
    settings: dict = field(default_factory=dict)  # Of the workload, for this system alone.

    def measure(self, programs, workload, settings):
        with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
            folder = Path(name)
            command = self.start(programs, folder, stack)
            sets = [f"--set={key}={value}" for key, value in (self.settings | settings).items()]
            run(*command, *sets, "--report", folder / "report", workload)
            return json.loads((folder / "report").read_text())

    def start(self, programs, folder, stack):
        """Starts the servers, which `stack` stops. Returns the command that trades on them."""
        raise NotImplementedError


@dataclass
class Farlist(System):
    transport: str = "shm"

    def start(self, programs, folder, stack):
        return [programs / "farlist", "floor", "--transport", self.transport]


@dataclass
class StandingFarlist(System):
    """On a cluster from `farlist up`, since a floor's own has no etcd, and the floor with locks has none of its own."""

    locked: bool = False
    nodes: int = NODES
    options: tuple = ()  # Of `up`.

    def start(self, programs, folder, stack):
        farlist, cluster = programs / "farlist", ["--cluster", folder / "cluster"]
        run(farlist, "up", *cluster, "--nodes", self.nodes, "--memory-mib", MEMORY_MIB, *self.options)
        stack.callback(run, farlist, "down", *cluster)
        return [programs / "locked_floor", *cluster] if self.locked else [farlist, "floor", *cluster]


@dataclass
class Replay:
    """farlist on six nodes, with a trace in place of a workload. Of the settings it takes only the seed."""

    name: str
    speed: int = 0

    def measure(self, programs: Path, workload: Path, settings: dict) -> dict:
        with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
            trace, report = Path(name, "trace.csv"), Path(name, "report")
            farlist, cluster = programs / "farlist", ["--cluster", Path(name, "cluster")]
            run(sys.executable, workload, trace, "--seed", settings["seed"])
            run(farlist, "up", *cluster, "--nodes", 6, "--memory-mib", MEMORY_MIB)
            stack.callback(run, farlist, "down", *cluster)
            run(farlist, "replay", trace, *cluster, "--gateways", 4, "--speed", self.speed, "--report", report)
            return json.loads(report.read_text())


@dataclass
class Redis(System):
    """Or Valkey. It has no TLS. Replication can only use TCP."""

    shards: int = 1
    io_threads: int = 1  # Of each primary, with its main thread.
    over_tcp: bool = False  # Otherwise clients use Unix sockets.
    # Both copies then sync before they answer, so WAIT covers both disks. WAITAOF is far slower (journal/rivals.md).
    is_durable: bool = False

    def start(self, programs, folder, stack):
        paths = [folder / f"{role}{shard}" for shard in range(self.shards) for role in ("primary", "replica")]
        ports = free_ports(len(paths))
        for i in range(0, len(paths), 2):
            self.start_server(stack, paths[i], "--port", ports[i], "--io-threads", self.io_threads)
            self.start_server(stack, paths[i + 1], "--port", ports[i + 1], "--replicaof", "127.0.0.1", ports[i])
        for primary in paths[::2]:
            await_line(primary, "replication", "state=online")
        sockets = [f"127.0.0.1:{port}" for port in ports] if self.over_tcp else paths
        return [programs / "redis_floor", "--cluster", *sockets]

    def start_server(self, stack, path, *options):
        options += ("--unixsocket", path, "--bind", "127.0.0.1", "--save", "")
        options += ("--dir", path.parent, "--dbfilename", f"{path.name}.rdb")
        options += ("--repl-diskless-sync", "no", "--latency-tracking", "no")
        if self.is_durable:
            options += ("--appendonly", "yes", "--appendfsync", "always", "--appenddirname", f"{path.name}.log")
        server = subprocess.Popen([SERVER, *map(str, options)], stdout=subprocess.DEVNULL)
        stack.callback(server.wait)
        stack.callback(server.kill)
        await_line(path, "server", "redis_version")


def free_ports(count):
    with contextlib.ExitStack() as stack:
        probes = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        return [probe.getsockname()[1] for probe in probes]


def await_line(path, section, text):
    """Until the server at `path` has `text` in that section of its INFO."""
    give_up = time.monotonic() + PATIENCE_S
    while time.monotonic() < give_up:
        with socket.socket(socket.AF_UNIX) as link, contextlib.suppress(OSError):
            link.connect(str(path))
            link.sendall(f"INFO {section}\r\n".encode())
            if text.encode() in link.recv(1 << 16):
                return
        time.sleep(0.005)
    sys.exit(f"{SERVER} at {path} never said `{text}`")
