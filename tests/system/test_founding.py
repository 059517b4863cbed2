"""Founding a cluster by hand, as docs/deploy.md says, and the mistakes that are made on the way."""

import re
import secrets
import select
import signal
import socket
import string
import subprocess
from pathlib import Path

import pytest

from harness import PROGRAM, Cluster, eventually, farlist, free_ports
from test_etcd import private_file

UNITS = Path(__file__).parents[2] / "deploy"


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    """A name in an etcd of its own, under which nothing is founded yet."""
    clients, peers = (f"http://127.0.0.1:{port}" for port in free_ports(2))
    cluster = Cluster(clients.replace("http", "etcd") + "/floor")
    cluster.etcd = clients
    line = f"""etcd --data-dir={tmp_path}/etcd --listen-peer-urls={peers}
        --listen-client-urls={clients} --advertise-client-urls={clients}"""
    cluster.children.append(subprocess.Popen(line.split(), stderr=subprocess.DEVNULL))
    monkeypatch.setenv("FARLIST_SECRET_FILE", private_file(tmp_path / "secret", secrets.token_hex()))
    try:
        eventually(lambda: "no such cluster" in cluster.start("status", stderr=subprocess.PIPE).stderr.read())
        yield cluster
    finally:
        cluster.end_children()


def start_node(cluster, number, *options, memory_mib=4):
    return cluster.start("node", "--id", number, "--machine", f"m{number}", "--memory-mib", memory_mib, *options)


def test_a_second_init_does_not_silently_keep_what_the_first_one_fixed(cluster):
    def init(*options):
        return cluster.run("init", "--nodes", 3, "--wait-s", 0, *options, exits=2)

    assert "earlier" not in init("--memory-mib", 4)
    for option, *value in ["--memory-mib", 64], ["--relay-columns", 0], ["--relay-always"]:
        assert f"Leave out {option}" in init(option, *value)
    for options in [], ["--memory-mib", 4]:
        said = init(*options)
        assert "homes of 256 KiB" in said and "0 of 3 nodes" in said


def test_init_refuses_while_a_node_has_the_wrong_secret(cluster, tmp_path, monkeypatch):
    for number in range(3):
        start_node(cluster, number)
    odd = start_node(cluster, 3, "--secret-file", private_file(tmp_path / "wrong", secrets.token_hex()))
    assert re.search("node 3 .*secret", cluster.run("init", "--nodes", 4, "--memory-mib", 4, exits=2))
    assert "not founded" in cluster.run("status", exits=2)
    odd.terminate()
    odd.wait()
    start_node(cluster, 3)
    assert "serving" in cluster.run("init", "--nodes", 4)
    cluster.start("janitor")
    cluster.await_share(3)

    monkeypatch.delenv("FARLIST_SECRET_FILE")
    assert "FARLIST_SECRET_FILE" in cluster.run("shell", exits=2)


def test_the_unit_passes_further_options_and_a_node_cannot_shrink(cluster):
    def start_unit(**environment):
        """Expands the unit's command line as systemd does."""
        environment |= {"CLUSTER": cluster.address, "LISTEN": "0.0.0.0:0"}
        _, *words = re.search("^ExecStart=(.*)", (UNITS / "farlist-node.service").read_text(), re.M)[1].split()
        line = [PROGRAM, *string.Template(" ".join(words)).substitute(environment).split()]
        cluster.children.append(subprocess.Popen(line, stderr=subprocess.PIPE, text=True))
        return cluster.children[-1]

    options = "--machine rack --id 7 --advertise 127.0.0.2"
    node = start_unit(MEMORY_MIB=8, NODE_OPTIONS=options)
    start_node(cluster, 0, memory_mib=8)
    cluster.run("init", "--nodes", 2, "--memory-mib", 8)
    [shown] = cluster.nodes_of("rack")
    assert shown["id"] == 7 and shown["endpoint"].startswith("127.0.0.2:")
    node.terminate()
    node.wait()
    assert re.search("cannot shrink.*--memory-mib", start_unit(MEMORY_MIB=4, NODE_OPTIONS=options).stderr.read())


def connections_to(port):
    """The local addresses of the connections to `port`, including those that were closed lately."""
    rows = [row.split() for row in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return {row[1] for row in rows if row[2].endswith(f":{port:04X}")}


def test_a_retired_node_is_left_alone_until_it_is_back(cluster):
    [port] = free_ports(1)
    leaving = start_node(cluster, 0, "--listen", f"127.0.0.1:{port}")
    for number in 1, 2, 3:
        start_node(cluster, number)
    cluster.run("init", "--nodes", 4, "--memory-mib", 4)
    cluster.start("janitor")
    cluster.run("drain", "--node", 0, "--wait-s", 120)
    leaving.send_signal(signal.SIGTERM)
    leaving.wait()
    shown = cluster.status()["nodes"][0]
    assert (shown["state"], shown["retired"]) == ("down", True)
    assert re.search(r"m0 .* retired ", cluster.run("status"))

    etcd_port = int(cluster.etcd.rpartition(":")[2])
    with socket.create_server(("127.0.0.1", port)) as old_address:

        def is_left_alone():
            """A relay looks for a missing neighbour every second. It must not dial, nor log in anew."""
            before = connections_to(etcd_port)
            called = select.select([old_address], [], [], 2.5)[0]
            if called:
                old_address.accept()[0].close()
            return not called and connections_to(etcd_port) <= before

        eventually(is_left_alone)
    start_node(cluster, 0)
    cluster.run("drain", "--node", 0, "--undo")
    cluster.await_share(0)
    assert not cluster.status()["nodes"][0]["retired"]


@pytest.mark.parametrize("url", ["etcd:/a:2379/floor", "http://a:2379/floor", "a:2379/floor", "etcd//a/floor"])
def test_a_mistyped_url_is_told_its_form(url):
    said = farlist("status", "--cluster", url, exits=2)
    assert "etcd://HOST:PORT" in said and "farlist up" not in said


def test_a_process_that_waits_for_etcd_says_so_once():
    cluster = Cluster("etcd://" + ",".join(f"127.0.0.1:{port}" for port in free_ports(3)) + "/floor")
    janitor = cluster.start("janitor", stderr=subprocess.PIPE)
    try:
        assert any("Waiting: no member" in line for line in janitor.stderr)
        with pytest.raises(subprocess.TimeoutExpired):
            janitor.wait(1.5)
    finally:
        cluster.end_children()
    assert "Waiting" not in janitor.stderr.read()
