"""`changed` in the shell and in Python, through a restore and the death of a node."""

import asyncio
import importlib
import signal

from harness import PATIENCE_S, eventually, send

NAMES = [f"L{number}" for number in range(200)]


class Follower:
    """Each call is a new process, which has only the token to go by."""

    def __init__(self, cluster):
        self.cluster, self.token = cluster, 0

    def next(self):
        *rows, end = self.cluster.script([f"changed {self.token}"])
        assert end.startswith("end "), end
        self.token = int(end.split()[1])
        return [row.removeprefix("name ") for row in rows]

    def catch_up(self):
        eventually(self.next, lambda names: not names)


def test_a_token_passes_between_shells_and_outlives_a_node(up):
    cluster = up()
    cluster.perform(f"create {name}" for name in NAMES)
    follower = Follower(cluster)
    assert follower.next() == sorted(NAMES)
    follower.catch_up()
    cluster.perform(["insert L7 1 1 1 1", "batch insert L8 1 1 1 1 ; insert L9 1 1 1 1"])
    assert {"L7", "L8", "L9"} <= set(follower.next())
    follower.catch_up()
    cluster.perform(["cancel L7 1 1 1"])
    send(signal.SIGKILL, cluster.status()["nodes"][:1])
    assert "L7" in follower.next()
    assert cluster.script(["changed -1"])[0].startswith("error invalid")


def test_a_new_shell_names_every_list_if_one_was_dropped_since_its_token(up):
    cluster = up()
    cluster.perform(["create a", "create b"])
    follower = Follower(cluster)
    assert follower.next() == ["a", "b"]
    assert "*" not in follower.next()
    cluster.perform(["drop a"])
    assert follower.next() == ["*", "b"]
    cluster.perform(["drop b"])
    assert follower.next() == ["*"]
    assert follower.next() == []
    assert cluster.script(["create *"])[0].startswith("error invalid")


def test_restored_lists_are_named_in_the_same_cluster_and_in_another(up, tmp_path):
    cluster, other = up(), up()
    cluster.perform(["create a", "create b", *(f"insert a {price} 1 1 1" for price in range(500))])
    cluster.run("dump", tmp_path / "dump")
    assert cluster.script(["clear a"]) == ["ok 500"]
    follower = Follower(cluster)
    follower.catch_up()
    for target in cluster, other:
        target.run("restore", tmp_path / "dump")
        follower.cluster = target
        assert "a" in follower.next()


def test_python_is_told_of_updates_and_drops(up, farlist):
    aio, address = importlib.import_module("farlist.aio"), up().address
    with farlist.connect(address, deadline_s=PATIENCE_S) as client:
        asks = client.create("asks")
        client.create("bids")
        first = client.changed()
        assert (first.names, first.is_all) == (["asks", "bids"], True)
        asks.insert((1, 1, 1), 1)
        client.drop("bids")
        assert client.changed(first.token).names == ["asks", "bids"]

    async def ask():
        async with await aio.connect(address, deadline_s=PATIENCE_S) as client:
            return await client.changed(first.token)

    names, _, is_all = asyncio.run(ask())
    assert (names, is_all) == (["asks"], True)
