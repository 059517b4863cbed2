"""A client outlives the cluster that it has joined."""

import pytest

from deployment import deploy  # noqa: F401
from harness import eventually

CALLS = ["find a 1 1 1", "insert a 2 2 2 2", "cancel a 1 1 1", "take a 1 1", "move a 1 1 1 2 2", "walk a"]
CALLS += ["create b", "first b", "names", "clear a", "drop a"]


def assert_disconnected(gateway, find):
    eventually(lambda: gateway.ask(find), lambda answer: answer.startswith("error disconnected"))
    for line in CALLS:
        assert gateway.ask(line).startswith("error disconnected"), line


@pytest.mark.parametrize("directory", ["embedded", "etcd"])
def test_a_client_of_a_folder_is_disconnected_by_down(up, transport, directory):
    cluster = up(transport=transport, directory=directory)
    gateway = cluster.shell(deadline_ms=500)
    eventually(lambda: gateway.ask("create a") in ("ok", "exists"))
    cluster.run("down")
    assert_disconnected(gateway, "find a 1 1 1")


def test_python_raises_it_as_a_kind_of_lost(up, farlist):
    cluster = up()
    with farlist.connect(cluster.address) as client:
        asks = client.create("asks")
        cluster.run("down")
        cluster.run("up", "--nodes", 3, "--memory-mib", 4)

        def error():
            with pytest.raises(farlist.Error) as raised:
                asks.count()
            return raised.value

        assert isinstance(eventually(error, lambda one: isinstance(one, farlist.Disconnected)), farlist.Lost)


@pytest.mark.long
def test_a_tombstone_disconnects_a_client_and_a_lost_etcd_does_not(deploy):  # noqa: F811
    cluster = deploy(3)
    gateway = cluster.gateway(deadline_ms=500)
    cluster.start_etcd("empty")
    cluster.freeze(*cluster.nodes)
    for _ in range(4):
        assert gateway.ask("find list0 0 0 0").startswith("error unavailable")
    cluster.start_etcd()
    cluster.thaw(*cluster.nodes)
    eventually(lambda: gateway.ask("find list0 0 0 0") == "ok 0")
    cluster.run("down", "--give-up-data")
    assert_disconnected(gateway, "find list0 0 0 0")


@pytest.mark.long
def test_a_client_outlasts_the_stop_of_a_durable_cluster(up):
    cluster = up(durable=True)
    cluster.perform(["create a", "insert a 1 1 1 1"])
    gateway = cluster.shell(deadline_ms=500)
    eventually(lambda: gateway.ask("find a 1 1 1") == "ok 1")
    cluster.run("down")
    for _ in range(4):
        assert gateway.ask("find a 1 1 1").startswith("error unavailable")
    cluster.run("up", "--nodes", 3, "--durable")
    eventually(lambda: gateway.ask("find a 1 1 1") == "ok 1")
