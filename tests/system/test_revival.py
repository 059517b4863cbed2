"""Neither other users nor the host's rules on namespaces keep a cluster of `up --durable` from coming back."""

import contextlib
import os
import re
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import pytest

import harness
from apart import fail_if_namespaces_are_required
from harness import Cluster, eventually, inserts, long, send, walk_lines
from stall import resume, stall  # noqa: F401
from test_etcd_gate import STARTERS, socket_of
from test_trust import STRANGER, as_root, give_away

pytestmark = as_root
AGAIN = "up", "--nodes", 3, "--memory-mib", 4, "--durable"


def fill(cluster):
    cluster.perform(["create book", *inserts("book", range(10))])
    return cluster


def assert_whole(cluster):
    assert cluster.script(["walk book"]) == walk_lines(range(10))


def addresses_of_etcd(cluster):
    return Path(cluster.address, "directory").read_text().split("/")[2].split(",")


def parts_of(address):
    host, port = address.split(":")
    return host, int(port)


def is_bound(claim, address):
    with contextlib.suppress(OSError):
        claim.bind(parts_of(address))
        return True


@contextlib.contextmanager
def listening(user, addresses):
    with contextlib.ExitStack() as stack:
        for address in addresses:
            listener = stack.enter_context(socket_of(user))
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            eventually(lambda: not subprocess.check_output(["ss", "-Hltn", "src", address]))
            listener.bind(parts_of(address))
            listener.listen()
        yield


@pytest.fixture
def without_namespaces(monkeypatch):
    if subprocess.run(["unshare", "--map-root-user", "true"], capture_output=True).returncode:
        fail_if_namespaces_are_required("this host allows no user namespace")
        pytest.skip("it takes a user namespace to forbid the others")

    def run(cluster, *words, **how):
        with monkeypatch.context() as patch:
            patch.setattr(harness, "WRAPPER", STARTERS["no namespaces"][1])
            return cluster.run(*words, **how)

    return run


def test_it_comes_back_with_or_without_namespaces(up, without_namespaces):
    cluster = fill(up(durable=True))
    for has_namespaces in False, True:
        cluster.run("down")
        cluster.run(*AGAIN) if has_namespaces else without_namespaces(cluster, *AGAIN)
        assert_whole(cluster)
        for member in cluster.status()["etcd_members"]:
            assert (os.readlink(f"/proc/{member['pid']}/ns/net") != os.readlink("/proc/self/ns/net")) == has_namespaces
    logs = "".join(log.read_text() for log in Path(cluster.address).glob("logs/etcd-*"))
    assert "dial tcp" not in "".join(line for line in logs.splitlines() if "rafthttp" in line)


@pytest.mark.long
def test_an_etcd_that_talks_in_the_clear_starts_only_in_a_network_of_its_own(up, without_namespaces):
    """0.3.0 founded every etcd as that of a cluster in memory still is, and wrote the same name."""
    model = up(transport="tcp", directory="etcd")
    cluster = Cluster(Path(model.address).with_name("old"))
    members = model.status()["etcd_members"]
    databases = [Path(model.address, f"etcd/e{member}/member/snap/db") for member in range(3)]
    eventually(lambda: all(b'"name":"e2"' in database.read_bytes() for database in databases))
    send(signal.SIGSTOP, members)
    shutil.copytree(model.address, cluster.address, ignore=shutil.ignore_patterns("*.tmp", "*-[0-9]", "farlist-*"))
    Path(cluster.address, "durable").mkdir()
    model.run("down")
    try:
        assert "talk without TLS" in without_namespaces(cluster, *AGAIN, exits=2)
        assert not list(Path(cluster.address).glob("processes/etcd-*"))
    finally:
        cluster.run("down", "--give-up-data")


def test_files_of_its_former_names_in_dev_shm_are_not_in_its_way(up):
    cluster = fill(up(durable=True))
    maps = Path(f"/proc/{cluster.status()['nodes'][0]['pid']}/maps").read_text()
    files = list(Path("/dev/shm").glob(re.search(r"/dev/shm/([\w-]+)\.panel", maps)[1] + "*"))
    cluster.run("down")
    try:
        for file in files:
            file.touch(exist_ok=False)
            give_away(file)
        cluster.run(*AGAIN)
        assert_whole(cluster)
        cluster.run("down")
        assert [(file.stat().st_uid, file.stat().st_size) for file in files] == [(STRANGER, 0)] * 2
    finally:
        for file in files:
            file.unlink(missing_ok=True)


@pytest.mark.parametrize("user", [STRANGER, long(0)], ids=["another user", "its owner"])
def test_its_etcd_leaves_ports_that_have_been_taken(up, user):
    cluster = fill(up(durable=True))
    before = addresses_of_etcd(cluster)
    with contextlib.ExitStack() as claims:  # So that no other test's cluster draws them in between.
        for address in before[:2]:
            claim = claims.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            eventually(lambda: is_bound(claim, address))
        cluster.run("down")
        taken = contextlib.ExitStack()
        taken.enter_context(listening(user, before[:2]))
    with taken:
        cluster.run(*AGAIN)
        assert_whole(cluster)
    assert not set(before[:2]) & set(addresses_of_etcd(cluster))


def test_the_nodes_of_two_clusters_share_no_address(up):
    hosts = [{parts_of(node["endpoint"])[0] for node in up(durable=True).status()["nodes"]} for _ in range(2)]
    assert len(hosts[0]) == len(hosts[1]) == 1 and hosts[0] != hosts[1]


def test_up_claims_the_ports_of_its_etcd_until_that_listens(stall, tmp_path):  # noqa: F811
    cluster = Cluster(tmp_path / "book")
    command = stall(cluster, *AGAIN, at=("rename", "etcd-0$"))
    try:
        for address in addresses_of_etcd(cluster):
            with socket.socket(type=socket.SOCK_DGRAM) as rival, pytest.raises(OSError, match="in use"):
                rival.bind(parts_of(address))
    finally:
        assert resume(command)[0] == 0
        cluster.run("down", "--give-up-data")


def test_recover_brings_it_back_without_the_data_of_etcd(up):
    cluster = fill(up(durable=True))
    for chronicle in (Path(cluster.address, f"durable/node-{node}/chronicle") for node in range(3)):
        eventually(lambda: chronicle.exists() and b"snapshot homes/" in chronicle.read_bytes())
    cluster.run("down")
    shutil.rmtree(Path(cluster.address, "etcd"))
    assert "`farlist recover" in cluster.run(*AGAIN, exits=2)
    for node in range(3):
        eventually(Path(cluster.address, f"logs/node-{node}.log").read_text, lambda log: "cannot tell yet" in log)
    cluster.run("recover")
    assert_whole(cluster)


def test_its_nodes_leave_ports_that_another_user_has_taken(up):
    cluster = fill(up(durable=True))
    before = [node["endpoint"] for node in cluster.status()["nodes"]]
    cluster.run("down")
    with listening(STRANGER, before):
        cluster.run(*AGAIN)
        assert_whole(cluster)
    node = cluster.status()["nodes"][0]
    send(signal.SIGKILL, [node])
    with listening(STRANGER, [node["endpoint"]]):
        cluster.restart(0)
        assert cluster.status()["nodes"][0]["endpoint"] != node["endpoint"]


def test_a_node_and_a_witness_that_were_added_come_back_from_their_own_data_folders(up, tmp_path):
    cluster = fill(up(durable=True))
    for node, more in (3, []), (4, ["--witness"]):
        options = "--id", node, "--machine", f"m{node}", "--memory-mib", 4, "--data-dir", tmp_path / f"drive{node}"
        added = cluster.start("node", *options, *more, stderr=subprocess.PIPE)
        assert any(" regions at " in line for line in added.stderr)
    cluster.run("down")
    cluster.run(*AGAIN)
    assert_whole(cluster)
    for node in 3, 4:
        log = Path(cluster.address, f"logs/node-{node}.log")
        eventually(log.read_text, lambda text: f"resumes from {tmp_path}/drive{node}" in text)
