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


def records(cluster, prefix):
    """The values under some keys of the directory, by key."""
    lines = etcdctl(cluster, "get", "--prefix", f"/farlist/floor/{prefix}").splitlines()
    return dict(zip(lines[::2], lines[1::2]))


def etcdctl(cluster, *words):
    return subprocess.check_output(["etcdctl", "--endpoints", cluster.etcd, *words], text=True)


def replace_node(cluster, nodes, number, memory_mib, how=signal.SIGTERM):
    """Ends a node with a signal, and waits until its next process has registered."""

    def incarnations():
        values = records(cluster, "nodes/").values()
        return {value.split("\t")[2] for value in values if value.startswith(f"m{number}\t")}

    before = incarnations()
    nodes[number].send_signal(how)
    if how != signal.SIGSTOP:
        nodes[number].wait()
    nodes[number] = start_node(cluster, number, memory_mib=memory_mib)
    eventually(incarnations, lambda now: now != before)


def assert_whole(cluster):
    status = cluster.status()
    assert status["homes_lost"] == status["homes_without_mirror"] == 0
    cluster.perform([f"create book{number}" for number in range(40)])
    cluster.perform([f"insert book{number} 1 0 0 1" for number in range(40)])


def test_init_remakes_the_homes_of_an_init_that_had_too_little_memory(cluster):
    nodes = [start_node(cluster, number, memory_mib=4) for number in range(3)]
    assert "too little memory" in cluster.run("init", "--nodes", 3, "--memory-mib", 64, exits=2)
    for number in range(3):
        replace_node(cluster, nodes, number, 64)
    assert "serving" in cluster.run("init", "--nodes", 3)
    assert_whole(cluster)


def found_all_but_the_mark(cluster, count, sizes=None):
    """Leaves what an `init` leaves that ends just before it lets clients in. Gives the nodes."""
    sizes = sizes or [4] * count
    nodes = [start_node(cluster, number, memory_mib=sizes[number]) for number in range(count)]
    cluster.run("init", "--nodes", count, "--memory-mib", min(sizes))
    [(key, settings)] = records(cluster, "settings").items()
    etcdctl(cluster, "put", key, "false".join(settings.rsplit("true", 1)))
    assert "not founded" in cluster.run("status", exits=2)
    return nodes


def await_seats(cluster):
    """Until each node's latest process has a seat, and no other."""

    def are_taken():
        _, seats, outgoing, *_ = records(cluster, "council")["/farlist/floor/council"].split("\t")
        incarnations = {value.split("\t")[2] for value in records(cluster, "nodes/").values()}
        return not outgoing and set(seats.split()[3::5]) == incarnations

    eventually(are_taken)


def test_init_remakes_the_homes_of_nodes_that_rebooted_after_an_init_ended_early(cluster):
    nodes = found_all_but_the_mark(cluster, 3)
    for number in range(3):
        incarnation = int(records(cluster, "nodes/")[f"/farlist/floor/nodes/{number}"].split("\t")[2])
        [lock] = Path("/dev/shm").glob(f"farlist-node-{incarnation:016x}*")
        lock.unlink()
        replace_node(cluster, nodes, number, 4, signal.SIGKILL)
        await_seats(cluster)
    assert "serving" in cluster.run("init", "--nodes", 3)
    assert_whole(cluster)


@pytest.mark.long
def test_the_operators_word_frees_the_ids_of_lost_machines_before_the_founding(cluster):
    nodes = found_all_but_the_mark(cluster, 3)
    await_seats(cluster)
    for number in 0, 1:
        nodes[number].send_signal(signal.SIGSTOP)
    assert "is running" in cluster.run("retire", "--node", 2, "--trust-etcd", exits=2)
    for number in 0, 1:
        cluster.run("retire", "--node", number, "--give-up-data")
    for number in 0, 1:
        replace_node(cluster, nodes, number, 4, signal.SIGSTOP)
    assert "serving" in cluster.run("init", "--nodes", 3)
    assert_whole(cluster)


# A frozen node stands for one whose machine is lost: nobody can know that it has ended, or read its votes.
@pytest.mark.parametrize(
    "count, restarted, how",
    [(2, 2, signal.SIGTERM), (3, 2, signal.SIGKILL), (3, 3, signal.SIGSTOP), (5, 3, signal.SIGKILL)],
)
def test_init_remakes_the_homes_of_nodes_that_restarted_after_an_init_ended_early(cluster, count, restarted, how):
    nodes = found_all_but_the_mark(cluster, count)
    for number in range(restarted):
        if how == signal.SIGSTOP:  # To give up a majority's votes at once would take the operator's word.
            await_seats(cluster)
        replace_node(cluster, nodes, number, 4, how)
    assert "serving" in cluster.run("init", "--nodes", count)
    assert_whole(cluster)


def test_init_remakes_homes_without_standbys_if_only_one_large_machine_has_room_for_those(cluster):
    sizes = [16, 8, 8, 8, 64]
    nodes = found_all_but_the_mark(cluster, 5, sizes)
    for number in range(4):
        replace_node(cluster, nodes, number, sizes[number])
    nodes[1].terminate()
    nodes[1].wait()
    assert "serving" in cluster.run("init", "--nodes", 5)
    assert_whole(cluster)


def test_init_lets_no_client_in_while_the_first_homes_cannot_be_remade(cluster):
    nodes = found_all_but_the_mark(cluster, 3)
    for node in nodes[:2]:
        node.terminate()
        node.wait()
    assert "Bring the others back" in cluster.run("init", "--nodes", 3, exits=2)
    assert "not founded" in cluster.run("status", exits=2)
    for number in range(2):
        replace_node(cluster, nodes, number, 4)
    assert "serving" in cluster.run("init", "--nodes", 3)
    assert_whole(cluster)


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
