"""The end of a node's twin, on a clone of its machine, does not pass for the node's own (R11).

No machine is cloned. A twin differs from the node only in that the node's address does not lead to it. So a real
node is made a twin by routing its address into the void, which is how the others see a silent original.
"""

import contextlib
import secrets
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

import harness
from apart import fail_if_namespaces_are_required
from harness import Cluster, eventually, send
from test_etcd import private_file
from test_succession import Newcomer

NEAR, FAR, FAR_NODES = "198.51.100.1", "198.51.100.2", "192.0.2.1"
CONTAINER = "203.0.113.2"
ETCD = f"http://{NEAR}:2379"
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
    file.write_text(f"127.0.0.1 localhost\n{address} far-host\n")
    return ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', str(file)]


def free_lock_of(node):
    """Replaces the lock of a running node by one that nobody holds, as on a clone where its twin has ended."""
    files = (link.resolve() for link in Path(f"/proc/{node.pid}/fd").iterdir())
    [lock] = {file for file in files if file.name.startswith("farlist-node-")}
    lock.unlink()
    lock.touch(0o600)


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

    def restart_twin(self):
        """Makes node 0 a twin, and kills it. Gives the newcomer, which waits."""
        self.lead_to_far_host(False)
        self.nodes[0].kill()
        self.nodes[0].wait()
        newcomer = self.start_far_node(0)
        assert newcomer.waits()
        return newcomer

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
    hosts.lead_to_far_host(False)
    for twin in hosts.nodes:
        getattr(twin, end)()
    for twin in hosts.nodes:
        twin.wait()
    newcomers = [hosts.start_far_node(number) for number in range(2)]
    hosts.start("janitor")
    assert all(newcomer.waits() for newcomer in newcomers)
    hosts.start("status", through=hosts.far, stdout=subprocess.DEVNULL).wait()  # The clone's own callers prove nothing.
    time.sleep(1)
    assert not any(newcomer.has_served() for newcomer in newcomers)
    assert hosts.status()["homes_lost"] == 0

    hosts.lead_to_far_host(True)  # So they were the nodes after all.
    eventually(lambda: all(newcomer.has_served() for newcomer in newcomers))


@pytest.mark.parametrize("caller", ["a member", "a stranger"])
def test_a_container_on_a_clone_does_not_vouch_for_the_twin(hosts, caller):
    newcomer = hosts.restart_twin()
    with hosts.container() as inside:
        eventually(Newcomer(hosts, hosts.folder, 3, "--listen", f"{CONTAINER}:7400", machine="m0", through=inside).has_served)
        if caller == "a stranger":
            inside += ["env", f"FARLIST_SECRET_FILE={private_file(hosts.folder / 'guess', secrets.token_hex())}"]
        for _ in range(30):
            hosts.start("status", through=inside, stdout=subprocess.DEVNULL).wait()
            time.sleep(0.5)
        assert not newcomer.has_served()
        hosts.lead_to_far_host(True)
        eventually(newcomer.has_served)


def test_a_call_back_that_a_stranger_passes_on_vouches_for_nobody_at_another_address(hosts):
    hosts.nodes[0].kill()
    hosts.nodes[0].wait()
    hosts.children.append(subprocess.Popen([*hosts.far, sys.executable, "-c", PROXY, FAR_NODES, "7400"], stderr=subprocess.DEVNULL))
    elsewhere = Newcomer(hosts, hosts.folder, 0, "--listen", "127.0.0.1:7400", "--advertise", FAR, through=hosts.far)
    assert elsewhere.waits()
    time.sleep(3)
    assert not elsewhere.has_served()


def test_a_living_twin_does_not_send_the_successor_of_a_crashed_node_away(hosts):
    """Node 0 lives on as the twin. Its address goes to a third host, and its lock is replaced by a free one."""
    twin = hosts.nodes[0]
    free_lock_of(twin)
    with host() as (original, pid):
        ip(hosts.near, f"link add third type veth peer name third netns {pid}", "link set third up",
           f"route replace {FAR_NODES} dev third src {NEAR}")
        ip(original, f"address add {FAR_NODES}/32 dev third", "link set third up", "route add default dev third")
        sponsor = [{"pid": hosts.near_node.pid}]
        send(signal.SIGSTOP, sponsor)  # So that the twin is the first to speak.
        successor = Newcomer(hosts, hosts.folder, 0, "--listen", f"{FAR_NODES}:7400", through=original)
        eventually(lambda: "answers through the directory" in successor.log.read_text())
        send(signal.SIGCONT, sponsor)
        hosts.start("janitor")
        eventually(lambda: successor.has_served() or successor.process.poll() is not None)
        assert successor.has_served()
        assert twin.wait() != 0


def test_a_living_node_sends_a_newcomer_at_another_address_away_whatever_its_lock_says(hosts):
    """No sponsor would ever call that newcomer, so it has nothing to wait for."""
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


def test_nodes_that_have_all_crashed_sponsor_each_other(hosts):
    for node in [*hosts.nodes, hosts.near_node]:
        node.kill()
        node.wait()
    first = hosts.start_far_node(0)
    assert first.waits()
    second = Newcomer(hosts, hosts.folder, 2, "--listen", f"{NEAR}:7400")
    eventually(lambda: first.has_served() and second.has_served())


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
