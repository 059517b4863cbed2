"""Nodes that are stopped by a signal and started again, as a service manager does it."""

import json
import secrets
import signal
import socket
import subprocess
import time

import pytest

from harness import PATIENCE_S, eventually, inserts, is_running, send, walk_lines
from test_etcd import private_file
from test_etcd_disks import PRICES, Floor
from test_floor import SMALL, await_trading


@pytest.fixture
def unfounded(tmp_path, monkeypatch):
    """A name in an etcd of its own."""
    monkeypatch.setenv("FARLIST_SECRET_FILE", private_file(tmp_path / "secret", secrets.token_hex()))
    cluster = Floor(tmp_path, members=1)
    try:
        cluster.start_etcd(1)
        yield cluster
    finally:
        cluster.end_children()


@pytest.fixture
def found(unfounded):
    """Founds a cluster over TCP, with a janitor and the list `a`."""

    def start(nodes):
        unfounded.found(nodes)
        return unfounded

    return start


def stop(cluster, node):
    cluster.nodes[node].terminate()
    assert cluster.nodes[node].wait(PATIENCE_S) == 0, cluster.log_of(node)


def quit_at_once(cluster, node):
    cluster.nodes[node].send_signal(signal.SIGQUIT)
    assert cluster.nodes[node].wait(PATIENCE_S) == 0, cluster.log_of(node)


def await_words(cluster, node, words):
    eventually(lambda: cluster.log_of(node), lambda log: words in log)


def restart(cluster, node):
    """It waits only until the new process can take a signal, and not for any mirror."""
    stop(cluster, node)
    cluster.start_node(node)
    await_words(cluster, node, "serves")


def assert_nothing_lost(cluster):
    assert cluster.await_mirrors()["homes_lost"] == 0
    assert cluster.script(["walk a"]) == walk_lines(PRICES)


def end_janitor(cluster):
    cluster.janitor.kill()
    cluster.janitor.wait()


def test_the_floor_runs_through_a_rolling_restart_of_five_machines(found, tmp_path):
    cluster = found(5)
    workload, report_file = tmp_path / "small.toml", tmp_path / "report.json"
    workload.write_text(SMALL)
    due = list(cluster.nodes)
    while due:  # On a slow host one floor ends before the last machine's turn.
        options = "--set=seconds=8", "--set=gateways.rate=500", "--report", report_file
        floor = cluster.start("floor", workload, *options, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
        await_trading(floor)
        while due and floor.poll() is None:
            restart(cluster, due.pop())
        said = floor.stderr.read()
        assert floor.wait() == 0, said
        report = json.loads(report_file.read_text())
        assert report["updates"]["acked_per_s"] > 0 and report["check"]["walks_against_history"] > 0
        assert report["check"]["violations"] == report["updates"]["errors"] == report["walks"]["errors"] == 0
    assert_nothing_lost(cluster)


@pytest.mark.sanitized
@pytest.mark.parametrize("machines", [2, 3])
def test_nodes_that_are_signalled_at_once_go_in_turn_without_a_janitor(found, machines):
    cluster = found(machines)
    end_janitor(cluster)
    waiting = dict(cluster.nodes)
    for process in waiting.values():
        process.terminate()
    while waiting:
        for node in eventually(lambda: [node for node, process in waiting.items() if process.poll() is not None]):
            assert waiting.pop(node).returncode == 0
            cluster.start_node(node)
    cluster.start("janitor")
    assert_nothing_lost(cluster)
    assert not any(node["draining"] or node["leaving"] for node in cluster.status()["nodes"])


def test_a_rolling_restart_loses_nothing_with_the_embedded_directory(up, transport):
    cluster = up(nodes=4, machines=2 if transport == "shm" else 4, transport=transport)
    cluster.perform(["create a", *inserts("a", PRICES)])
    for node in cluster.status()["nodes"]:
        send(signal.SIGTERM, [node])
        eventually(lambda: not is_running(node["pid"]))
        cluster.restart(node["id"])
    assert_nothing_lost(cluster)


def test_the_last_copies_are_given_up_only_at_sigquit(found):
    cluster = found(2)
    stop(cluster, 0)
    cluster.nodes[1].terminate()
    await_words(cluster, 1, "might be lost without it")
    assert [node["leaving"] for node in cluster.status()["nodes"]] == [False, True]
    for number in signal.SIGTERM, signal.SIGINT, signal.SIGTERM:
        cluster.nodes[1].send_signal(number)
        with pytest.raises(subprocess.TimeoutExpired):
            cluster.nodes[1].wait(1)
    assert cluster.script(["walk a"]) == walk_lines(PRICES)
    quit_at_once(cluster, 1)
    assert "SIGQUIT, and gives up" in cluster.log_of(1)


def test_a_node_that_is_signalled_all_the_time_ends_in_order(found):
    cluster = found(3)
    eventually(lambda: cluster.nodes[0].terminate() or cluster.nodes[0].poll() is not None)
    assert cluster.nodes[0].returncode == 0 and "gives up" not in cluster.log_of(0)
    cluster.start_node(0)
    assert_nothing_lost(cluster)


def test_a_node_stops_in_order_after_its_secrets_file_was_replaced(found, tmp_path):
    cluster = found(3)
    old = (tmp_path / "secret").read_text()
    (tmp_path / "secret").write_text(secrets.token_hex())
    stop(cluster, 0)
    (tmp_path / "secret").write_text(old)
    assert cluster.status()["nodes"][0]["retired"]
    cluster.start_node(0)
    assert_nothing_lost(cluster)


def test_a_node_waits_for_etcd_unless_it_has_sigquit(found):
    cluster = found(4)
    cluster.end_member(0)
    for node in 0, 1:
        cluster.nodes[node].terminate()
        await_words(cluster, node, "cannot tell whether it is needed")
    quit_at_once(cluster, 1)
    assert cluster.nodes[0].poll() is None
    cluster.come_back(0, "disk0")
    cluster.start_node(1)
    assert cluster.nodes[0].wait(PATIENCE_S) == 0
    assert_nothing_lost(cluster)


@pytest.mark.long
def test_a_node_waits_if_init_was_run_on_an_etcd_that_had_lost_its_data(found):
    cluster = found(3)
    cluster.etcdctl(0, "del", "--prefix", "/farlist/floor/").check_returncode()
    cluster.run("init", "--nodes", 3, "--memory-mib", 4, "--wait-s", 1, exits=2)
    cluster.nodes[0].terminate()
    await_words(cluster, 0, "holds another cluster of this name")
    assert cluster.nodes[0].poll() is None


@pytest.mark.parametrize("fate", [signal.SIGSTOP, signal.SIGKILL], ids=["paused", "crashed"])
def test_a_node_that_fails_in_its_turn_keeps_nobody_waiting(found, fate):
    cluster = found(6)
    end_janitor(cluster)  # So its turn lasts for seconds.
    cluster.nodes[0].terminate()
    await_words(cluster, 0, "have yet to move")
    send(fate, [{"pid": cluster.nodes[0].pid}])
    cluster.start("janitor")
    stop(cluster, 1)
    assert cluster.script(["walk a"]) == walk_lines(PRICES)


def test_a_witness_stays_while_its_vote_is_needed(found):
    cluster = found(2)
    with open(cluster.folder / "node2.log", "w") as log:
        cluster.nodes[2] = cluster.start("node", "--witness", "--id=2", "--machine=m2", stderr=log)
    eventually(lambda: cluster.etcdctl(0, "get", "/farlist/floor/council").stdout, lambda seats: b"m2" in seats)
    cluster.await_mirrors()
    paused = [{"pid": cluster.nodes[0].pid}]
    send(signal.SIGSTOP, paused)
    cluster.nodes[2].terminate()
    await_words(cluster, 2, "need its vote")
    send(signal.SIGCONT, paused)
    assert cluster.nodes[2].wait(PATIENCE_S) == 0
    assert_nothing_lost(cluster)


def test_a_whole_cluster_stops_at_sigquit(found):
    cluster = found(3)
    end_janitor(cluster)
    for process in cluster.nodes.values():
        process.terminate()
    for node in cluster.nodes:
        await_words(cluster, node, "has a signal")
    for process in cluster.nodes.values():
        process.send_signal(signal.SIGQUIT)
    for process in cluster.nodes.values():
        assert process.wait(PATIENCE_S) == 0


@pytest.mark.long
def test_an_overlooked_janitor_does_not_harm_the_next_cluster_of_the_name(found):
    cluster = found(4)
    dump = cluster.folder / "dump"
    cluster.run("dump", dump)
    for node in cluster.nodes:
        quit_at_once(cluster, node)
    cluster.await_status(lambda status: status["homes_lost"])
    time.sleep(3)  # So that the old janitor has seen it too.
    cluster.etcdctl(0, "del", "--prefix", "/farlist/floor/").check_returncode()
    for node in range(4):
        cluster.start_node(node)
    cluster.run("init", "--nodes", 4, "--memory-mib", 4)
    cluster.start("janitor")
    cluster.run("restore", dump)
    cluster.run("drain", "--node", 3, "--wait-s", PATIENCE_S)
    until = time.monotonic() + 8
    while time.monotonic() < until:
        status = cluster.status()
        assert status["homes_lost"] == 0 and all(node["state"] == "up" for node in status["nodes"][:3])
    assert cluster.script(["walk a"]) == walk_lines(PRICES)


def test_a_restart_leaves_an_operators_drain_as_it_was(found):
    cluster = found(4)
    restart(cluster, 0)
    cluster.run("drain", "--node", 1, "--wait-s", PATIENCE_S)
    restart(cluster, 1)
    cluster.await_share(0)
    assert [node["draining"] for node in cluster.status()["nodes"]] == [False, True, False, False]


def test_a_node_stays_if_only_a_copy_of_its_process_has_said_that_it_leaves(found):
    cluster = found(3)
    key = "/farlist/floor/nodes/0"
    fields = cluster.etcdctl(0, "get", "--print-value-only", key).stdout.decode().rstrip("\n").split("\t")
    fields[11] = "12345"  # Its notice of leaving.
    assert cluster.etcdctl(0, "put", key, "\t".join(fields)).returncode == 0
    await_words(cluster, 0, "stays")
    assert not cluster.status()["nodes"][0]["leaving"]


class ServiceManager:
    """The socket of sd_notify(3), for the nodes that are started through it."""

    def __init__(self, name, monkeypatch):
        self.name, self.monkeypatch = name, monkeypatch
        self.socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        self.socket.bind(name.replace("@", "\0"))
        self.socket.settimeout(PATIENCE_S)

    def start(self, start, *arguments):
        with self.monkeypatch.context() as patch:
            patch.setenv("NOTIFY_SOCKET", self.name)
            return start(*arguments)

    def hear_until(self, words):
        while words not in self.socket.recv(4096).decode().splitlines():
            pass


def test_a_node_is_ready_once_the_mirrors_are_back(found, monkeypatch):
    cluster = found(2)
    manager = ServiceManager(f"@farlist-{secrets.token_hex(8)}", monkeypatch)
    stop(cluster, 0)
    end_janitor(cluster)  # So it is the new process that has to restore them.
    manager.start(cluster.start_node, 0)
    manager.hear_until("READY=1")
    cluster.nodes[1].kill()
    cluster.nodes[1].wait()
    cluster.start_node(1)
    cluster.start("janitor")
    assert_nothing_lost(cluster)
    cluster.nodes[0].terminate()
    manager.hear_until("STOPPING=1")


def test_a_node_is_ready_before_init_has_run(unfounded, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)  # A socket's path has at most 107 letters.
    manager = ServiceManager("notify", monkeypatch)
    manager.start(unfounded.start, "node", "--memory-mib=4")
    manager.hear_until("READY=1")
