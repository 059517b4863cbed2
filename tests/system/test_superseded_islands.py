"""Two of four machines are cut off with a gateway, and new processes are started in their nodes' places (R11).

Nothing crashes, so nothing may be lost, whether the newcomers serve, wait or exit.
"""

import subprocess
import time

import pytest

import harness
from apart import unshare_command
from deployment import LEASE_S, NAMES, Apart, Deployment
from harness import eventually, inserts
from test_etcd import private_file

ISLAND = (0, 1)
WITNESS = 4
MOST_TIME_TO_HEAL_S = 25  # Every list must then be readable within the default deadline.


def host_of(node):
    return f"10.9.{int(node in ISLAND)}.{10 + node}"


def ip(words, through=()):
    subprocess.run([*harness.WRAPPER, *through, "ip", *words.split()], check=True)


class SplitDeployment(Deployment):
    """The island is a network namespace behind the link `outer`."""

    def __init__(self, folder, keeper):
        super().__init__(folder)
        self.member = "10.9.0.1:2379"
        self.address = f"etcd://{self.member}/floor"
        self.on_island = ["nsenter", "--net", f"--target={keeper.pid}"]
        ip("address add 10.9.0.0/24 dev lo")
        ip(f"link add outer type veth peer name inner netns {keeper.pid}")
        ip("address add 10.9.1.1/24 dev outer")
        ip("link set outer up")
        for node in ISLAND:
            ip(f"address add {host_of(node)}/24 dev inner", self.on_island)
        for words in "link set lo up", "link set inner up", "route add default via 10.9.1.1":
            ip(words, self.on_island)

    def start_process(self, name, node, host, options, through=()):
        options = ["--machine", f"m{node}", "--listen", f"{host}:7000", *options]
        with open(self.folder / f"node{name}.log", "w") as log:
            return self.start("node", *options, stderr=log, through=[*through, *unshare_command()])

    def start_node(self, node, is_witness=False):
        options = ["--id", node, *(["--witness"] if is_witness else ["--memory-mib", 4])]
        through = self.on_island if node in ISLAND else []
        self.nodes[node] = Apart(self.start_process(node, node, host_of(node), options, through))


@pytest.fixture
def cluster(nft, tmp_path, monkeypatch):
    monkeypatch.setenv("FARLIST_SECRET_FILE", private_file(tmp_path / "secret", "0123456789abcdef" * 4))
    line = ["unshare", "--net", "sh", "-c", "echo ready && exec cat"]
    with subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as keeper:
        assert keeper.stdout.readline()
        cluster = SplitDeployment(tmp_path, keeper)
        yield cluster
        cluster.end_children()


@pytest.mark.long
@pytest.mark.parametrize("takes", ["id", "address"])
def test_newcomers_in_the_places_of_two_cut_off_nodes_lose_nothing(nft, cluster, takes):
    cluster.found(4)
    cluster.start_node(WITNESS, is_witness=True)
    cluster.await_status(
        lambda s: WITNESS in s["quorums"]["council"] and s["survives_next_failure"] and not s["homes_without_standby"]
    )
    gateway = cluster.gateway(deadline_ms=150, through=cluster.on_island)
    acknowledged, doubted = {name: {0} for name in NAMES}, {name: set() for name in NAMES}

    def insert(name, price):
        answer = gateway.ask(*inserts(name, [price]))
        if answer == "ok":
            acknowledged[name].add(price)
        elif answer.startswith("error unknown"):
            doubted[name].add(price)
        return answer == "ok"

    for name in NAMES:
        eventually(lambda: insert(name, 100 + len(doubted[name])))

    newcomers = {}
    if takes == "id":
        nft("add table inet cut; add chain inet cut leaving { type filter hook output priority 0; }")
        nft("add chain inet cut coming { type filter hook input priority 0; }")
        nft("add rule inet cut leaving oifname outer drop; add rule inet cut coming iifname outer drop")
    else:
        ip("link set outer down")
        for node in ISLAND:
            ip(f"address add {host_of(node)}/32 dev lo")
    for node in ISLAND:
        host, options = (host_of(20 + node), ["--id", node]) if takes == "id" else (host_of(node), [])
        newcomers[node] = cluster.start_process(f"{node}-new", node, host, ["--memory-mib", 4, *options])

    def has_served(node):
        return " serves " in cluster.log_of(f"{node}-new")

    def has_tried(node):
        log = cluster.log_of(f"{node}-new")
        return has_served(node) or "farlist retire" in log or "running" in log

    cut_at = time.monotonic()
    for name in NAMES:
        if time.monotonic() < cut_at + LEASE_S:
            insert(name, 15)
    time.sleep(max(0, cut_at + LEASE_S + 3 - time.monotonic()))
    eventually(lambda: all(map(has_tried, ISLAND)))
    assert cluster.status()["homes_lost"] == 0
    assert not [name for name in NAMES if insert(name, 20)], "a minority has acknowledged inserts"
    assert cluster.status()["homes_lost"] == 0
    gateway.process.kill()

    if takes == "id":
        nft("delete table inet cut")
    else:
        for node in ISLAND:
            if not has_served(node):
                newcomers[node].kill()
                newcomers[node].wait()
                ip(f"address del {host_of(node)}/32 dev lo")
        ip("link set outer up")
    healed_at = time.monotonic()
    status = cluster.await_status(
        lambda s: s["homes_lost"]
        or not (s["homes_without_mirror"] or s["homes_out_of_reach"])
        or time.monotonic() > healed_at + MOST_TIME_TO_HEAL_S
    )
    print(f"The wait for the mirrors took {time.monotonic() - healed_at:.1f} s.")
    assert status["homes_lost"] == 0
    reader = cluster.shell(deadline_ms=2000)
    for name in NAMES:
        entries, end = reader.walk(name)
        assert not end.startswith("error"), name
        certain = [entry for entry in entries if entry not in {(price, 0, 0, price) for price in doubted[name]}]
        assert certain == [(price, 0, 0, price) for price in sorted(acknowledged[name])], name
