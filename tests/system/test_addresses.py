"""An address or an id passes from one node to another, and nobody takes the one for the other."""

import signal
import time

import pytest

from harness import eventually, farlist, inserts, long, send, walk_lines
from traffic import RESTING, Traffic

MACHINES = 4
# Long enough for the janitors to visit every node several times.
WATCH_S = 3


def watch(cluster, down):
    """For a while nothing is lost, and the nodes with these ids never show as up."""
    end = time.monotonic() + WATCH_S
    while time.monotonic() < end:
        status = cluster.status()
        assert status["homes_lost"] == 0
        assert {status["nodes"][number]["state"] for number in down} == {"down"}


def crash(cluster, traffic, machine):
    """Shows that no home has both of its copies on this machine."""
    cluster.await_mirrors()
    send(signal.SIGKILL, [node for node in cluster.nodes_of(machine) if node["state"] == "up"])
    traffic.await_progress()
    assert cluster.await_mirrors()["homes_lost"] == 0


@pytest.mark.parametrize(
    "fate, heir_machine, options",
    [
        pytest.param("killed", "new", {}, id="killed", marks=pytest.mark.sanitized),
        long("drained", "new", {}, id="drained"),
        long("killed", "m1", {}, id="heir on a live machine"),
        long("killed", "new", {"relay_columns": 2}, id="relaying"),
        long("killed", "new", {"directory": "etcd"}, id="etcd"),
    ],
)
def test_a_new_node_listens_at_the_address_of_one_that_is_gone(up, fate, heir_machine, options):
    cluster = up(apart=True, nodes=MACHINES, transport="tcp", **options)
    with Traffic(cluster) as traffic:
        gone = cluster.status()["nodes"][0]
        if fate == "drained":
            cluster.run("drain", "--node", 0, "--wait-s", 120)
        send(signal.SIGTERM if fate == "drained" else signal.SIGKILL, [gone])
        cluster.processes[0].wait()
        cluster.await_mirrors()

        cluster.start_node(MACHINES, heir_machine, listen=gone["endpoint"])
        watch(cluster, down=[0])
        cluster.await_share(MACHINES)
        watch(cluster, down=[0])
        if heir_machine == "new":
            crash(cluster, traffic, heir_machine)
        else:
            # Two of the four machines are then away, and there is room to rebuild only one. So
            # updates may wait for the restart, but every entry must be there to read.
            send(signal.SIGKILL, cluster.nodes_of(heir_machine))
            walks = cluster.script(f"walk {name}" for name in RESTING)
            assert walks == [line for prices in RESTING.values() for line in walk_lines(prices)]
            assert cluster.status()["homes_lost"] == 0
            cluster.restart(1)
        cluster.restart(MACHINES)
        traffic.await_progress()
        cluster.await_share(MACHINES)


@pytest.mark.long
def test_a_new_node_takes_an_address_before_its_last_owner_is_missed(up):
    cluster = up(apart=True, nodes=MACHINES, transport="tcp")
    with Traffic(cluster) as traffic:
        status = cluster.status()
        clients = status["janitors"] + [{"pid": shell.process.pid} for shell in traffic.shells]
        send(signal.SIGSTOP, clients)
        send(signal.SIGKILL, status["nodes"][:1])
        cluster.processes[0].wait()
        cluster.start_node(MACHINES, "new", listen=status["nodes"][0]["endpoint"])
        send(signal.SIGCONT, clients)
        traffic.await_progress()
        cluster.await_share(MACHINES)
        watch(cluster, down=[0])
        crash(cluster, traffic, "new")
        cluster.restart(MACHINES)
        cluster.await_share(MACHINES)


@pytest.mark.parametrize("relay_columns", [None, long(2)], ids=["direct", "relaying"])
@pytest.mark.parametrize("nodes, pair", [(4, (0, 1)), long(8, (0, 4))], ids=["two machines", "one machine"])
def test_two_nodes_come_back_at_each_others_addresses(up, nodes, pair, relay_columns):
    cluster = up(apart=True, nodes=nodes, machines=MACHINES, transport="tcp", relay_columns=relay_columns)
    sleeper = cluster.shell()  # It knows only the old addresses.
    assert [sleeper.ask(line) for line in ["create a", *inserts("a", range(200))]] == ["ok"] * 201
    with Traffic(cluster, others=200) as traffic:
        first, second = (cluster.status()["nodes"][number] for number in pair)
        for node in first, second:
            cluster.await_mirrors()
            send(signal.SIGKILL, [node])
            cluster.processes[node["id"]].wait()

        cluster.start_node(second["id"], second["machine"], listen=first["endpoint"])
        watch(cluster, down=[first["id"]])
        cluster.start_node(first["id"], first["machine"], listen=second["endpoint"])
        for number in pair:
            cluster.await_share(number)
        assert sleeper.walk("a") == ([(price, 0, 0, price) for price in range(200)], "end 200")
        crash(cluster, traffic, second["machine"])
    assert cluster.script(["walk a"]) == walk_lines(range(200))


@pytest.mark.parametrize("directory", ["embedded", long("etcd")])
@pytest.mark.parametrize("given_up", [False, long(True)], ids=["at once", "once given up"])
def test_a_paused_node_whose_id_was_taken_exits_when_it_wakes(up, directory, given_up):
    cluster = up(apart=True, transport="tcp", directory=directory)
    sleeper = cluster.shell()  # It stays connected to the paused node.
    assert [sleeper.ask(line) for line in ["create a", *inserts("a", range(200))]] == ["ok"] * 201
    with Traffic(cluster, others=200) as traffic:
        paused, paused_process = cluster.status()["nodes"][0], cluster.processes[0]
        send(signal.SIGSTOP, [paused])
        if given_up:
            traffic.await_progress()
            cluster.await_mirrors()
        successor = cluster.start_node(0, "m0")
        cluster.await_share(0)
        endpoint = cluster.status()["nodes"][0]["endpoint"]
        cluster.perform(f"replace a {price} 0 0 {price} 1" for price in range(200))

        send(signal.SIGCONT, [paused])
        assert sleeper.walk("a") == ([(price, 0, 0, 1) for price in range(200)], "end 200")
        eventually(paused_process.poll, lambda status: status is not None)
        assert successor.poll() is None
        assert cluster.status()["nodes"][0]["endpoint"] == endpoint != paused["endpoint"]
        crash(cluster, traffic, "m1")


def test_on_shm_the_id_of_a_paused_node_cannot_be_taken(up):
    """Both processes would serve the same memory."""
    cluster = up(apart=True)
    with Traffic(cluster) as traffic:
        paused = cluster.status()["nodes"][:1]
        send(signal.SIGSTOP, paused)
        assert "running" in cluster.run("node", "--id", 0, "--machine", "m0", "--memory-mib", 4, exits=2)
        send(signal.SIGCONT, paused)
        traffic.await_progress()
        cluster.await_share(0)


def test_a_node_whose_address_does_not_resolve_is_refused_before_it_waits_for_a_cluster(nft):
    """Its network has neither a name server nor an etcd."""
    complaint = farlist("node", "--cluster", "etcd://127.0.0.1:2379/floor", "--listen", "node.invalid:7400", exits=2)
    assert "--listen: cannot resolve 'node.invalid'" in complaint
