"""Who may talk to whom: reused addresses, rivals for a node's id, secrets and other versions."""

import json
import secrets
import signal
import subprocess
import time
from base64 import b64decode
from pathlib import Path

import pytest

from apart import require_namespaces
from harness import eventually, inserts, send, walk_lines

PRICES = range(500)


def filled(cluster):
    cluster.perform(["create a", *inserts("a", PRICES)])
    return cluster


def node_options(node):
    return "--id", node["id"], "--machine", node["machine"], "--memory-mib", 4


def test_a_newcomer_at_a_dead_nodes_address_is_not_taken_for_it(up):
    require_namespaces()  # Nobody calls the address of a node that can be seen to have ended.
    cluster = filled(up(nodes=4, transport="tcp", apart=True))
    dead = cluster.status()["nodes"][0]
    send(signal.SIGKILL, [dead])
    cluster.await_mirrors()

    newcomer = cluster.start_node(4, "new", listen=dead["endpoint"])
    cluster.await_share(4)
    status = cluster.status()
    assert (status["nodes"][0]["state"], status["nodes"][0]["homes"], status["homes_lost"]) == ("down", 0, 0)
    assert status["nodes"][0]["refusal"] == "another node listens there"
    assert "another node listens there" in cluster.run("status")

    send(signal.SIGKILL, [{"pid": newcomer.node_pid}])
    cluster.await_mirrors()
    assert cluster.script(["walk a"]) == walk_lines(PRICES)


def test_another_clusters_node_at_a_dead_nodes_address_is_left_alone(up):
    require_namespaces()
    ours, theirs = filled(up(transport="tcp", apart=True)), filled(up(transport="tcp", apart=True))
    dead = ours.status()["nodes"][0]
    send(signal.SIGKILL, [dead, theirs.status()["nodes"][0]])
    theirs.start_node(0, dead["machine"], listen=dead["endpoint"])
    theirs.await_share(0)
    shown = ours.await_mirrors()["nodes"][0]
    assert (shown["state"], shown["refusal"]) == ("down", "a node of another cluster listens there")
    for cluster in ours, theirs:
        assert cluster.script(["walk a"]) == walk_lines(PRICES)


def test_a_start_that_fails_does_not_supersede_a_living_node(up, transport, tmp_path):
    cluster = filled(up(transport=transport, apart=True))
    node = cluster.status()["nodes"][0]
    assert "running" in cluster.run("node", *node_options(node), exits=2)
    if transport == "tcp":
        wrong = tmp_path / "wrong"
        wrong.touch(0o600)
        wrong.write_text(secrets.token_hex())
        assert "secret" in cluster.run("node", *node_options(node), "--secret-file", wrong, exits=2)
        log = next(Path(cluster.address, "logs").glob("node-0-apart-*.log"))
        eventually(lambda: "it has the wrong secret" in log.read_text())

    # A paused node cannot say that it lives, but it still holds its port or its place on shm.
    send(signal.SIGSTOP, [node])
    where = ("--listen", node["endpoint"]) if transport == "tcp" else ()
    complaint = cluster.run("node", *node_options(node), *where, exits=2)
    assert (node["endpoint"] if where else "running") in complaint
    send(signal.SIGCONT, [node])
    cluster.await_share(0)
    assert cluster.processes[0].poll() is None
    assert cluster.script(["walk a"]) == walk_lines(PRICES)


@pytest.mark.parametrize("field", [6, 7], ids=["layout", "wire"])
def test_a_cluster_of_another_version_is_not_touched_but_can_be_stopped(up, transport, field, tmp_path):
    cluster = up(transport=transport, directory="etcd")
    cluster.run("dump", tmp_path / "dump")
    status = cluster.status()
    send(signal.SIGKILL, status["janitors"])
    members, name = Path(cluster.address, "directory").read_text().removeprefix("etcd://").split("/")

    def etcdctl(*words):
        return subprocess.check_output(["etcdctl", f"--endpoints={members}", *words], text=True)

    def records():
        """All but the beats, which the running nodes of that version go on logging."""
        held = json.loads(etcdctl("get", "--prefix", f"/farlist/{name}/", "--write-out=json"))["kvs"]
        values = {b64decode(record["key"]).decode(): record.get("value") for record in held}
        return {key: value for key, value in values.items() if not key.startswith(f"/farlist/{name}/beats/")}

    key = f"/farlist/{name}/settings"
    fields = etcdctl("get", "--print-value-only", key).rstrip("\n").split("\t")
    fields[field] = "999"
    etcdctl("put", key, "\t".join(fields))
    before = records()

    for command in (
        ["shell"],
        ["status"],
        ["check"],
        ["janitor"],
        ["node", "--machine", "new"],
        ["node", *node_options(status["nodes"][0])],
        ["init", "--nodes", 3],
        ["drain", "--node", 0],
        ["restart", "--node", 0],
        ["restart", "--janitor", 0],
        ["dump", tmp_path / "second"],
        ["restore", tmp_path / "dump"],
        ["floor", Path(__file__).parents[2] / "workloads/lone.toml"],
    ):
        complaint = cluster.run(*command, exits=2)
        assert "another version of farlist" in complaint and "version 999" in complaint
    assert records() == before
    cluster.run("down")


def test_a_janitor_does_not_take_the_directorys_word_that_a_process_has_ended(up):
    cluster = filled(up(transport="tcp", directory="etcd"))
    node = cluster.status()["nodes"][0]
    members, name = Path(cluster.address, "directory").read_text().removeprefix("etcd://").split("/")
    etcdctl, key = ["etcdctl", f"--endpoints={members}"], f"/farlist/{name}/nodes/0"
    record = subprocess.check_output([*etcdctl, "get", "--print-value-only", key], text=True).strip()
    fields = record.split("\t")
    fields[5] += "1"  # A process with the node's pid and another start time, which has thus ended.
    subprocess.check_output([*etcdctl, "put", key, "\t".join(fields)])

    send(signal.SIGSTOP, [node])
    cluster.await_mirrors()
    time.sleep(1)  # Many of the janitors' looks at a silent node.
    has_ended = subprocess.check_output([*etcdctl, "get", "--print-value-only", key], text=True).split("\t")[7]
    assert has_ended == "false"
    subprocess.check_output([*etcdctl, "put", key, record])  # Else `status` would not ask the node.
    send(signal.SIGCONT, [node])
    cluster.await_share(0)
