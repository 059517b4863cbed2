"""The end of a node's twin, on a clone of its machine, does not pass for the node's own (R11).

No machine is cloned. A twin differs from the node only in that the witnesses have a later beat than its own. So a real
node is made a twin by putting one into their ledgers, as an original that has outlived it would have.
"""

import contextlib
import os
import secrets
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

import harness
from apart import fail_if_namespaces_are_required, require_namespaces
from harness import Cluster, eventually, send
from test_etcd import private_file
from test_succession import Newcomer

NEAR, FAR, FAR_NODES = "198.51.100.1", "198.51.100.2", "192.0.2.1"
CONTAINER = "203.0.113.2"
THIRD_GATEWAY, THIRD = "203.0.113.129", "203.0.113.130"
ETCD = f"http://{NEAR}:2379"
# See membership/life_lock.h, directory/ledgers.h and membership/lease_record.h.
OWN_BEAT_IN_LOCK, BEATS_IN_LOCK, ONE_BEAT = 0, (64 << 10) + 64, 1 << 12
PROXY = """
import select, socket, socketserver, sys
class Forward(socketserver.BaseRequestHandler):
    def handle(self):
        with socket.create_connection(("127.0.0.1", sys.argv[2])) as node:
            while data := (source := select.select([self.request, node], [], [])[0][0]).recv(1 << 16):
                (self.request if source is node else node).sendall(data)
socketserver.ThreadingTCPServer((sys.argv[1], int(sys.argv[2])), Forward).serve_forever()
"""


@contextlib.contextmanager
def host():
    """Gives the command that runs a program in a new network namespace, and a pid in that."""
    line = ["unshare", "--net", "sh", "-c", "ip link set lo up && echo ready && exec cat"]
    with subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as keeper:
        if not keeper.stdout.readline():
            fail_if_namespaces_are_required("this host allows no network namespace")
            pytest.skip("making a network namespace needs root")
        yield ["nsenter", f"--net=/proc/{keeper.pid}/ns/net"], keeper.pid


def ip(on, *orders):
    subprocess.run([*on, "ip", "-batch", "-"], input="\n".join(orders), text=True, check=True)


def naming_far_host(address, file):
    """The command that runs a program for which the name far-host stands for `address`."""
    require_namespaces()
    file.write_text(f"127.0.0.1 localhost\n{address} far-host\n")
    return ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', str(file)]


def lock_of(node):
    files = []
    for link in Path(f"/proc/{node.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):  # It also opens its neighbours' locks for a moment, to read.
            if "FLOCK  ADVISORY  WRITE" in Path(f"/proc/{node.pid}/fdinfo/{link.name}").read_text():
                files.append(link.resolve())
    [lock] = {file for file in files if file.name.startswith("farlist-node-")}
    # In a chroot, the paths of a node with its own mounts are shown as from outside.
    return "/" / lock.relative_to(os.readlink(f"/proc/{node.pid}/root"))


def free_lock_of(node):
    """Replaces the lock of a running node by one that nobody holds, as on a clone where its twin has ended."""
    lock = lock_of(node)
    lock.unlink()
    lock.touch(0o600)


def clone_lock_of(node):
    """The same for a frozen node, with the beat and the ledger that a clone would have."""
    lock = lock_of(node)
    words = lock.read_bytes()
    free_lock_of(node)
    lock.write_bytes(words)


def read_word(file, offset):
    with open(file, "rb") as words:
        return int.from_bytes(os.pread(words.fileno(), 8, offset), sys.byteorder)


def write_word(file, offset, word):
    with open(file, "r+b") as words:
        os.pwrite(words.fileno(), word.to_bytes(8, sys.byteorder), offset)


def outrun(number, locks):
    """Puts a later beat than a frozen node's own into the ledgers of all nodes, and gives it."""
    beat = read_word(locks[number], OWN_BEAT_IN_LOCK) + 100 * ONE_BEAT
    for witness in locks:
        write_word(witness, BEATS_IN_LOCK + 24 * number, beat)
    return beat


class TwoHosts(Cluster):
    """Nodes 0 and 1 are on the far host. That reaches all else from another address than theirs, as through NAT."""

    def __init__(self, near, far, folder, quirk):
        super().__init__(f"etcd://{NEAR}:2379/floor")
        self.near, self.far, self.folder, self.quirk = near, far, folder, quirk

    def found(self):
        line = f"etcd --data-dir={self.folder}/etcd --listen-client-urls={ETCD} --advertise-client-urls={ETCD}"
        self.children.append(subprocess.Popen([*self.near, *line.split()], stderr=subprocess.DEVNULL))
        eventually(lambda: "no such cluster" in self.start("status", stderr=subprocess.PIPE).stderr.read())
        for port in ["7400", "7401"] if self.quirk == "behind a proxy" else []:
            proxy = [*self.far, sys.executable, "-c", PROXY, FAR_NODES, port]
            self.children.append(subprocess.Popen(proxy, stderr=subprocess.DEVNULL))
        self.nodes = [self.start_far_node(number).process for number in range(2)]
        self.near_node = Newcomer(self, self.folder, 2, "--listen", f"{NEAR}:7400").process
        self.run("init", "--nodes", 3, "--memory-mib", 4, "--relay-columns", 0)  # So nodes have no links.
        self.await_status(lambda status: status["survives_next_failure"])
        self.locks = [lock_of(node) for node in [*self.nodes, self.near_node]]

    def start_far_node(self, number):
        host, *options = {
            "own name is loopback": ["0.0.0.0", "--advertise", "far-host"],
            "behind a proxy": ["127.0.0.1", "--advertise", FAR_NODES],
        }.get(self.quirk, [FAR_NODES])
        return Newcomer(self, self.folder, number, "--listen", f"{host}:{7400 + number}", *options, through=self.far)

    def lead_to_far_host(self, it_does):
        ip(self.near, f"route replace {FAR_NODES} " + (f"via {FAR}" if it_does else "dev void"))

    @contextlib.contextmanager
    def container(self):
        """Gives the command that runs a program in a bridged container on the far host."""
        with host() as (inside, pid):
            ip(self.far, f"link add bridged type veth peer name bridged netns {pid}",
               "address add 203.0.113.1/24 dev bridged", "link set bridged up")
            ip(inside, f"address add {CONTAINER}/24 dev bridged", "link set bridged up", "route add default via 203.0.113.1")
            ip(self.near, f"route add {CONTAINER} via {FAR}")
            subprocess.run([*self.far, "sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward"], check=True)
            yield inside

    def make_twin(self, number):
        """Freezes the node, and gives the last beat of its supposed original."""
        send(signal.SIGSTOP, [{"pid": self.nodes[number].pid}])
        return outrun(number, self.locks)

    def unmake_twins(self, *numbers):
        """So the processes that have ended were the nodes after all. Their own ledgers are mended first."""
        beats = {number: read_word(self.locks[number], OWN_BEAT_IN_LOCK) for number in numbers}
        for witness in self.locks:
            for number, beat in beats.items():
                write_word(witness, BEATS_IN_LOCK + 24 * number, beat)

    def kill_twin(self):
        self.make_twin(0)
        self.nodes[0].kill()
        self.nodes[0].wait()

    def has_ended(self, number):
        return self.status()["nodes"][number]["retired"]


@pytest.fixture
def hosts(tmp_path, monkeypatch, request):
    quirk = getattr(request, "param", None)
    monkeypatch.setenv("FARLIST_SECRET_FILE", private_file(tmp_path / "secret", secrets.token_hex()))
    with host() as (near, _), host() as (far, far_pid):
        ip(near, f"link add wire type veth peer name wire netns {far_pid}", f"address add {NEAR}/24 dev wire",
           "link add void type veth peer name beyond", *(f"link set {link} up" for link in ("wire", "void", "beyond")))
        ip(far, f"address add {FAR}/24 dev wire", f"address add {FAR_NODES}/32 dev lo", "link set wire up")
        if quirk == "binds any address":  # As beside keepalived.
            subprocess.run([*far, "sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_nonlocal_bind"], check=True)
        if quirk == "own name is loopback":  # As on Debian.
            near = near + naming_far_host(FAR_NODES, tmp_path / "near-hosts")
            far = far + naming_far_host("127.0.1.1", tmp_path / "far-hosts")
        monkeypatch.setattr(harness, "WRAPPER", near)
        cluster = TwoHosts(near, far, tmp_path, quirk)
        try:
            cluster.lead_to_far_host(True)
            cluster.found()
            yield cluster
        finally:
            cluster.end_children()


@pytest.mark.parametrize("hosts", ["plain", "binds any address", "own name is loopback", "behind a proxy"], indirect=True)
@pytest.mark.parametrize("end", ["kill", "terminate"])
def test_the_end_of_a_nodes_twin_does_not_pass_for_its_own(hosts, end):
    for number in range(2):
        hosts.make_twin(number)
    for twin in hosts.nodes:
        getattr(twin, end)()
        twin.send_signal(signal.SIGCONT)
    for twin in hosts.nodes:
        twin.wait()
    newcomers = [hosts.start_far_node(number) for number in range(2)]
    hosts.start("janitor")
    assert all(newcomer.waits() for newcomer in newcomers)
    hosts.start("status", through=hosts.far, stdout=subprocess.DEVNULL).wait()  # The clone's own callers prove nothing.
    time.sleep(1)
    assert not any(newcomer.has_served() for newcomer in newcomers)
    assert hosts.status()["homes_lost"] == 0
    assert not hosts.has_ended(0) and not hosts.has_ended(1)

    if end == "kill":
        hosts.unmake_twins(0, 1)
    else:  # A twin that has learnt what it is may leave no lock.
        for number in range(2):
            hosts.run("retire", "--node", number, "--give-up-data")
    eventually(lambda: all(newcomer.has_served() for newcomer in newcomers))


@pytest.mark.parametrize("neighbour", ["a member", "a stranger", "a second clone"])
def test_a_container_on_a_clone_does_not_vouch_for_the_twin(hosts, neighbour):
    hosts.kill_twin()
    newcomer = hosts.start_far_node(0)
    assert newcomer.waits()
    with hosts.container() as inside:
        machine = "m3" if neighbour == "a second clone" else "m0"
        eventually(Newcomer(hosts, hosts.folder, 3, "--listen", f"{CONTAINER}:7400", machine=machine, through=inside).has_served)
        if neighbour == "a stranger":
            inside += ["env", f"FARLIST_SECRET_FILE={private_file(hosts.folder / 'guess', secrets.token_hex())}"]
        for _ in range(30):
            hosts.start("status", through=inside, stdout=subprocess.DEVNULL).wait()
            time.sleep(0.5)
        assert not newcomer.has_served()
        hosts.unmake_twins(0)
        eventually(newcomer.has_served)


def test_calls_that_a_stranger_passes_on_vouch_for_nobody_at_another_address(hosts):
    hosts.kill_twin()
    hosts.children.append(subprocess.Popen([*hosts.far, sys.executable, "-c", PROXY, FAR_NODES, "7400"], stderr=subprocess.DEVNULL))
    elsewhere = Newcomer(hosts, hosts.folder, 0, "--listen", "127.0.0.1:7400", "--advertise", FAR, through=hosts.far)
    assert elsewhere.waits()
    time.sleep(3)
    assert not elsewhere.has_served()


def test_a_living_twin_does_not_send_the_successor_of_a_crashed_node_away(hosts):
    """Node 0 lives on as the twin. Its original was on a third host, where it has left its lock."""
    require_namespaces()
    twin, locks = hosts.nodes[0], hosts.folder / "locks"
    last_beat = hosts.make_twin(0)
    locks.mkdir(0o700)
    name = hosts.locks[0].name.rsplit("-", 2)[0]
    lock = locks / f"{name}-{locks.stat().st_dev:x}-{locks.stat().st_ino:x}"
    lock.touch(0o600)
    write_word(lock, OWN_BEAT_IN_LOCK, last_beat)
    with host() as (original, pid):
        ip(hosts.near, f"link add third type veth peer name third netns {pid}", "link set third up",
           f"address add {THIRD_GATEWAY}/24 dev third")
        ip(original, f"address add {THIRD}/24 dev third", "link set third up", f"route add default via {THIRD_GATEWAY}")
        subprocess.run([*hosts.near, "sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward"], check=True)
        ip(hosts.far, f"route add {THIRD} via {NEAR}")
        original += ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /dev/shm && exec "$@"', str(locks)]
        twin.send_signal(signal.SIGCONT)
        successor = Newcomer(hosts, hosts.folder, 0, "--listen", f"{THIRD}:7400", through=original)
        eventually(lambda: successor.has_served() or successor.process.poll() is not None)
        assert successor.has_served()
        assert twin.wait() != 0


def test_a_living_node_sends_a_newcomer_at_another_address_away_whatever_its_lock_says(hosts):
    free_lock_of(hosts.nodes[0])
    hosts.lead_to_far_host(False)
    newcomer = Newcomer(hosts, hosts.folder, 0, "--listen", f"{NEAR}:7410")
    eventually(lambda: newcomer.process.poll() is not None)
    assert "is still running" in newcomer.log.read_text()
    assert hosts.nodes[0].poll() is None


def test_a_crashed_node_comes_back_beside_a_paused_one_though_no_client_calls(hosts):
    send(signal.SIGSTOP, [{"pid": hosts.nodes[1].pid}])
    hosts.nodes[0].kill()
    hosts.nodes[0].wait()
    eventually(hosts.start_far_node(0).has_served)


def test_nodes_that_have_crashed_together_come_back_beside_one_that_remembers(hosts):
    for node in hosts.nodes:
        node.kill()
        node.wait()
    newcomers = [hosts.start_far_node(number) for number in range(2)]
    eventually(lambda: all(newcomer.has_served() for newcomer in newcomers))


def test_machines_that_were_cloned_together_do_not_vouch_for_each_other(hosts):
    """All that two clones see is that their nodes have ended, and that the third machine is silent."""
    send(signal.SIGSTOP, [{"pid": node.pid} for node in [hosts.near_node, *hosts.nodes]])
    for node in hosts.nodes:
        node.kill()
        node.wait()
    newcomers = [hosts.start_far_node(number) for number in range(2)]
    assert all(newcomer.waits() for newcomer in newcomers)
    time.sleep(10)
    assert not any(newcomer.has_served() for newcomer in newcomers)
    send(signal.SIGCONT, [{"pid": hosts.near_node.pid}])
    eventually(lambda: all(newcomer.has_served() for newcomer in newcomers))


def test_a_drained_node_records_its_end_though_nobody_calls_it(hosts):
    janitor = hosts.start("janitor")
    hosts.run("drain", "--node", 0)
    janitor.kill()
    janitor.wait()
    hosts.lead_to_far_host(False)
    hosts.nodes[0].terminate()
    hosts.nodes[0].wait()
    assert hosts.has_ended(0)


@pytest.mark.parametrize("hosts", ["plain", "behind a proxy"], indirect=True)
def test_a_node_that_others_call_records_its_end(hosts):
    log = hosts.folder / "janitor.log"
    with open(log, "w") as output:
        hosts.start("janitor", stderr=output)
    eventually(log.read_text)  # It has connected, so a crowded machine cannot make it miss the node's last moments.
    hosts.nodes[0].terminate()
    while hosts.nodes[0].poll() is None:
        hosts.status()
    assert hosts.has_ended(0)
