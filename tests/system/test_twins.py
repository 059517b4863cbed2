"""The end of a node's twin, on a clone of its machine, does not pass for the node's own (R11).

No machine is cloned. A twin differs from the node only in that the node's address does not lead to it. So a real
node is made a twin by routing its address into the void, which is how the others see a silent original.
"""

import contextlib
import secrets
import subprocess
import time

import pytest

import harness
from apart import fail_if_namespaces_are_required
from harness import Cluster, eventually
from test_etcd import private_file
from test_succession import Newcomer

NEAR, FAR, FAR_NODES = "198.51.100.1", "198.51.100.2", "192.0.2.1"
ETCD = f"http://{NEAR}:2379"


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


class TwoHosts(Cluster):
    """Nodes 0 and 1 are on the far host. That reaches all else from another address than theirs, as through NAT."""

    def __init__(self, near, far, folder, by_name):
        super().__init__(f"etcd://{NEAR}:2379/floor")
        self.near, self.far, self.folder, self.by_name = near, far, folder, by_name

    def found(self):
        line = f"etcd --data-dir={self.folder}/etcd --listen-client-urls={ETCD} --advertise-client-urls={ETCD}"
        self.children.append(subprocess.Popen([*self.near, *line.split()], stderr=subprocess.DEVNULL))
        eventually(lambda: "no such cluster" in self.start("status", stderr=subprocess.PIPE).stderr.read())
        self.nodes = [self.start_far_node(number).process for number in range(2)]
        Newcomer(self, self.folder, 2, "--listen", f"{NEAR}:7400")
        self.run("init", "--nodes", 3, "--memory-mib", 4, "--relay-columns", 0)  # So no node calls another.

    def start_far_node(self, number):
        host, *options = ["0.0.0.0", "--advertise", "far-host"] if self.by_name else [FAR_NODES]
        return Newcomer(self, self.folder, number, "--listen", f"{host}:{7400 + number}", *options, through=self.far)

    def lead_to_far_host(self, it_does):
        ip(self.near, f"route replace {FAR_NODES} " + (f"via {FAR}" if it_does else "dev void"))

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
        if by_name := quirk == "own name is loopback":  # As on Debian.
            near = near + naming_far_host(FAR_NODES, tmp_path / "near-hosts")
            far = far + naming_far_host("127.0.1.1", tmp_path / "far-hosts")
        monkeypatch.setattr(harness, "WRAPPER", near)
        cluster = TwoHosts(near, far, tmp_path, by_name)
        try:
            cluster.lead_to_far_host(True)
            cluster.found()
            yield cluster
        finally:
            cluster.end_children()


@pytest.mark.parametrize("hosts", ["plain", "binds any address", "own name is loopback"], indirect=True)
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


def test_a_drained_node_records_its_end_though_nobody_calls_it(hosts):
    janitor = hosts.start("janitor")
    hosts.run("drain", "--node", 0)
    janitor.kill()
    janitor.wait()
    hosts.nodes[0].terminate()
    hosts.nodes[0].wait()
    assert hosts.has_ended(0)


def test_a_node_that_others_call_records_its_end(hosts):
    log = hosts.folder / "janitor.log"
    with open(log, "w") as output:
        hosts.start("janitor", stderr=output)
    eventually(log.read_text)  # It has connected, so a crowded machine cannot make it miss the node's last moments.
    hosts.nodes[0].terminate()
    while hosts.nodes[0].poll() is None:
        hosts.status()
    assert hosts.has_ended(0)
