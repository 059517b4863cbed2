"""A node's id passes to a new process only once the last one has ended, or no home needs it (R11)."""

import base64
import json
import os
import select
import shutil
import signal
import socket
import socketserver
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

import pytest

from apart import child_of, fail_if_namespaces_are_required, unshare_command
from harness import PATIENCE_S, Cluster, eventually, free_address, inserts, send, walk_lines
from test_founding import cluster  # noqa: F401
from test_one_sided_cuts import GROUP, IN_GROUP

NAMES = [f"list{n}" for n in range(40)]
PRICES = range(3)
# As on another machine, even a clone of this one: the same boot id and network, but other files.
ON_AN_EMPTY_HOST = 'mount -t tmpfs tmpfs /dev/shm && STATE_DIRECTORY=/dev/shm exec "$@"'
ELSEWHERE = ["unshare", "--mount", "sh", "-c", ON_AN_EMPTY_HOST, "sh"]


def fill(cluster):
    cluster.perform(line for name in NAMES for line in [f"create {name}", *inserts(name, PRICES)])
    return cluster


def is_whole(cluster):
    return cluster.script(f"walk {name}" for name in NAMES) == walk_lines(PRICES) * len(NAMES)


class Newcomer:
    def __init__(self, cluster, folder, number, *options, machine=None, **how):
        self.log = Path(folder, f"newcomer-{len(cluster.children)}.log")
        words = ["--id", number, "--machine", machine or f"m{number}", "--memory-mib", 4, *options]
        with open(self.log, "w") as output:
            self.process = cluster.start("node", *words, stderr=output, **how)

    def has_served(self):
        return " serves " in self.log.read_text()

    def waits(self):
        eventually(lambda: self.has_served() or "farlist retire" in self.log.read_text())
        return not self.has_served()


def test_the_ids_of_two_silent_nodes_do_not_pass(up, tmp_path):
    cluster = fill(up(nodes=4, transport="tcp"))
    with cluster.two_nodes_that_homes_need() as paused:
        send(signal.SIGSTOP, paused)
    newcomers = [Newcomer(cluster, tmp_path, node["id"]) for node in paused]
    assert all(newcomer.waits() for newcomer in newcomers)
    assert cluster.status()["homes_lost"] == 0

    newcomers[0].process.kill()  # The node must not go on draining for it.
    newcomers[1].process.terminate()
    for newcomer in newcomers:
        newcomer.process.wait()
    send(signal.SIGCONT, paused)
    assert is_whole(cluster)
    cluster.await_status(lambda status: not status["homes_without_standby"] and not status["homes_without_mirror"])
    for node in paused:
        cluster.await_share(node["id"])


@pytest.mark.parametrize("other_crashes", [False, True])
def test_the_id_of_one_of_two_nodes_passes_only_while_the_other_has_every_home(up, tmp_path, other_crashes):
    cluster = fill(up(nodes=2, transport="tcp"))
    paused, other = cluster.status()["nodes"]
    send(signal.SIGSTOP, [paused])
    assert is_whole(cluster)  # So its homes have gone on alone.
    if other_crashes:
        send(signal.SIGKILL, [other])
        cluster.restart(other["id"])
        assert Newcomer(cluster, tmp_path, paused["id"]).waits()
        send(signal.SIGCONT, [paused])
    else:
        eventually(Newcomer(cluster, tmp_path, paused["id"]).has_served)
    assert cluster.await_mirrors()["homes_lost"] == 0
    assert is_whole(cluster)


def test_a_pause_a_new_process_and_then_the_crash_of_the_other_machine_lose_nothing(up, tmp_path):
    cluster = fill(up(nodes=2, transport="tcp"))
    status = cluster.status()
    paused, other = status["nodes"]
    send(signal.SIGSTOP, [paused])
    assert is_whole(cluster)  # So its homes have gone on alone.
    time.sleep(1)  # And as a rule so have those without a list.
    send(signal.SIGSTOP, status["janitors"])  # So that no mirror is rebuilt before the crash.
    newcomer = Newcomer(cluster, tmp_path, paused["id"])
    if newcomer.waits():
        send(signal.SIGCONT, status["janitors"])
    eventually(newcomer.has_served)

    send(signal.SIGKILL, [other])
    cluster.restart(other["id"])
    send(signal.SIGCONT, [paused, *status["janitors"]])
    assert cluster.await_mirrors()["homes_lost"] == 0
    assert is_whole(cluster)
    cluster.perform(inserts(NAMES[0], [7]))
    cluster.run("check")


def test_of_two_newcomers_that_wait_only_one_serves(up, tmp_path):
    cluster = fill(up(nodes=4, transport="tcp"))
    status = cluster.status()
    send(signal.SIGSTOP, status["janitors"] + status["nodes"][:1])
    newcomers = [Newcomer(cluster, tmp_path, 0) for _ in range(2)]
    assert all(newcomer.waits() for newcomer in newcomers)
    send(signal.SIGCONT, status["janitors"])
    eventually(lambda: any(newcomer.process.poll() is not None for newcomer in newcomers))
    cluster.await_share(0)
    assert sum(newcomer.has_served() for newcomer in newcomers) == 1
    assert is_whole(cluster)


@pytest.mark.long
def test_a_living_node_that_no_home_needs_keeps_its_id_from_a_newcomer_that_cannot_reach_it(nft, up, tmp_path):
    cluster = up(nodes=4, transport="tcp")
    cluster.run("drain", "--node", 0)
    port = cluster.status()["nodes"][0]["endpoint"].rpartition(":")[2]
    nft("add table inet t; add chain inet t leaving { type filter hook output priority 0; }")
    nft(f"add rule inet t leaving meta skgid {GROUP} tcp dport {port} drop")
    newcomer = Newcomer(cluster, tmp_path, 0, through=IN_GROUP)
    eventually(lambda: newcomer.has_served() or newcomer.process.poll() is not None)
    assert "answers through the directory" in newcomer.log.read_text()


@pytest.mark.long
def test_a_second_process_that_cannot_reach_a_living_node_does_not_drain_it(nft, up):
    trio = up(transport="tcp")
    status = trio.status()
    send(signal.SIGKILL, status["janitors"])  # Or they might empty the node before it has answered.
    port = status["nodes"][0]["endpoint"].rpartition(":")[2]
    nft("add table inet t; add chain inet t leaving { type filter hook output priority 0; }")
    nft(f"add rule inet t leaving meta skgid {GROUP} tcp dport {port} drop")
    options = ["--id", 0, "--machine", "m0", "--memory-mib", 4]
    for _ in range(10):  # The log leaves out a line that comes soon after one like it.
        second = trio.start("node", *options, through=IN_GROUP, stderr=subprocess.PIPE)
        assert "answers through the directory" in second.communicate(timeout=PATIENCE_S)[1]
    log = Path(trio.address, "logs/node-0.log").read_text()
    assert "has answered a roll call" in log and "a process that wants its id" not in log


def start_three_apart(cluster):  # noqa: F811
    """A neighbour with the same pids would record a node's end."""
    if not unshare_command():
        fail_if_namespaces_are_required("this host allows no pid namespace")
        pytest.skip("this host allows no pid namespace")
    options = [["--id", n, "--machine", f"m{n}", "--memory-mib", 4, "--listen", free_address()] for n in range(3)]
    return [cluster.start("node", *words, through=unshare_command()) for words in options]


def kill_apart(node):
    send(signal.SIGKILL, [{"pid": child_of(node)}])
    node.wait()


def test_only_its_own_host_or_an_operator_can_vouch_for_a_nodes_end(cluster, tmp_path):  # noqa: F811
    if subprocess.run([*ELSEWHERE, "true"], capture_output=True).returncode != 0:
        fail_if_namespaces_are_required("this host allows no mount namespace")
        pytest.skip("making a mount namespace needs root")
    nodes = start_three_apart(cluster)
    cluster.run("init", "--nodes", 3, "--memory-mib", 4)  # Without a janitor, no home leaves a node.
    address = cluster.status()["nodes"][1]["endpoint"]
    for node in nodes[:2]:
        kill_apart(node)

    eventually(Newcomer(cluster, tmp_path, 0).has_served)
    clone = Newcomer(cluster, tmp_path, 1, "--listen", address, through=ELSEWHERE)
    assert clone.waits()
    cluster.run("retire", "--node", 1)
    eventually(clone.has_served)


def found_and_kill_node_0(cluster):  # noqa: F811
    """Without a janitor, so homes go on needing the node. Returns its address."""
    nodes = start_three_apart(cluster)
    cluster.run("init", "--nodes", 3, "--memory-mib", 4, "--relay-columns", 0)  # So no node calls it.
    address = cluster.status()["nodes"][0]["endpoint"]
    kill_apart(nodes[0])
    return address


def ask_etcd(cluster, key):  # noqa: F811
    request = json.dumps({"key": base64.b64encode(f"/farlist/floor/{key}".encode()).decode()})
    with urllib.request.urlopen(f"{cluster.etcd}/v3/kv/range", request.encode()) as answer:
        return json.load(answer)["kvs"][0]


def reboot_node_0(cluster):  # noqa: F811
    """As `found_and_kill_node_0`, but nothing is left to prove its end."""
    address = found_and_kill_node_0(cluster)
    incarnation = int(base64.b64decode(ask_etcd(cluster, "nodes/0")["value"]).split(b"\t")[2])
    [lock] = Path("/dev/shm").glob(f"farlist-node-{incarnation:016x}*")
    lock.unlink()
    for votes in Path(os.environ["STATE_DIRECTORY"]).glob("farlist-votes-*-0"):
        shutil.rmtree(votes)
    return address


def test_an_heir_that_waits_does_not_keep_failing_the_proposals_of_others(cluster, tmp_path):  # noqa: F811
    reboot_node_0(cluster)
    assert Newcomer(cluster, tmp_path, 0).waits()
    barrier = ask_etcd(cluster, "barrier")
    time.sleep(2)
    assert ask_etcd(cluster, "barrier") == barrier


def test_retire_does_not_take_an_heir_for_a_sign_of_life(cluster, tmp_path):  # noqa: F811
    host, port = reboot_node_0(cluster).split(":")
    with socket.create_server((host, int(port))) as silent:
        silent.settimeout(PATIENCE_S)
        retire = cluster.start("retire", "--node", 0, stderr=subprocess.PIPE)
        with silent.accept()[0]:  # It has read the record by now, and has yet to call the roll.
            send(signal.SIGSTOP, [{"pid": retire.pid}])
    newcomer = Newcomer(cluster, tmp_path, 0)
    assert newcomer.waits()
    retire.send_signal(signal.SIGCONT)
    assert retire.wait() == 0, retire.stderr.read()
    eventually(newcomer.has_served)


class FailsAtThePutOfANode(socketserver.BaseRequestHandler):
    """A way to etcd on which that put still arrives, but no more answers do, until it is mended."""

    def handle(self):
        with socket.create_connection(self.server.etcd) as etcd:
            while not self.server.failed:
                source = select.select([self.request, etcd], [], [])[0][0]
                if not (data := source.recv(1 << 16)):
                    return
                (self.request if source is etcd else etcd).sendall(data)
                is_the_put = b'"request_put":{"key":"' + base64.b64encode(b"/farlist/floor/nodes/0") in data
                if is_the_put and not self.server.has_tripped:
                    self.server.failed = self.server.has_tripped = True
                    etcd.recv(1)


@pytest.mark.parametrize("heir", ["another process", "the same process"])
def test_a_node_that_never_heard_that_it_was_registered_leaves_proof_of_its_end(cluster, tmp_path, heir):  # noqa: F811
    found_and_kill_node_0(cluster)
    before = ask_etcd(cluster, "nodes/0")
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), FailsAtThePutOfANode) as way:
        way.etcd, way.failed, way.daemon_threads = cluster.etcd.removeprefix("http://").split(":"), False, True
        threading.Thread(target=way.serve_forever, daemon=True).start()
        way.has_tripped = False
        behind_it = Cluster(f"etcd://127.0.0.1:{way.server_address[1]}/floor")
        behind_it.children = cluster.children
        node = Newcomer(behind_it, tmp_path, 0)
        eventually(lambda: "Starting again" in node.log.read_text())
        eventually(lambda: ask_etcd(cluster, "nodes/0") != before)
        if heir == "another process":
            node.process.terminate()
            node.process.wait()
            node = Newcomer(cluster, tmp_path, 0)
        else:
            way.failed = False
        assert not node.waits()
        way.shutdown()


def test_a_copy_of_a_nodes_lock_does_not_prove_its_end(up, tmp_path):
    cluster = up(nodes=4, transport="tcp")
    status = cluster.status()
    send(signal.SIGSTOP, status["janitors"] + status["nodes"][:1])
    subprocess.run(["cp", "-a", cluster.address, tmp_path / "copy"], check=True)
    copy = Cluster(tmp_path / "copy")
    try:
        assert Newcomer(copy, tmp_path, 0).waits()
    finally:
        copy.end_children()
