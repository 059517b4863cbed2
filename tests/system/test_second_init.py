"""An `init` that has failed is run again, once its cause is mended."""

import signal

import pytest

from deployment import deploy  # noqa: F401
from harness import eventually
from test_founding import cluster  # noqa: F401
from test_succession import Newcomer


def join(unfounded, folder, ids, machine=None):
    nodes = [Newcomer(unfounded, folder, node, machine=machine) for node in ids]
    unfounded.run("init", "--nodes", 9, "--memory-mib", 4, "--relay-columns", 0, "--wait-s", 3, exits=2)
    eventually(lambda: all(node.has_served() or node.process.poll() is not None for node in nodes))
    assert all(node.has_served() for node in nodes), nodes[0].log.read_text()
    return nodes


def stop(nodes):
    for node in nodes:
        node.process.send_signal(signal.SIGTERM)
        assert node.process.wait() == 0


def test_nodes_that_were_stopped_have_not_joined(cluster, tmp_path):  # noqa: F811
    stop(join(cluster, tmp_path, range(3))[:1])
    assert "only 2 of 3" in cluster.run("init", "--nodes", 3, "--wait-s", 1, exits=2)


def test_a_wrong_machine_can_be_mended_before_the_founding(cluster, tmp_path):  # noqa: F811
    stop(join(cluster, tmp_path, range(3), machine="localhost"))
    join(cluster, tmp_path, range(3))
    cluster.run("init", "--nodes", 3)
    assert [node["machine"] for node in cluster.status()["nodes"]] == ["m0", "m1", "m2"]


def test_a_wrong_machine_can_be_mended_after_a_kill(cluster, tmp_path):  # noqa: F811
    for node in join(cluster, tmp_path, range(3), machine="localhost"):
        node.process.kill()
        node.process.wait()
    join(cluster, tmp_path, range(3))
    cluster.run("init", "--nodes", 3)
    assert [node["machine"] for node in cluster.status()["nodes"]] == ["m0", "m1", "m2"]


@pytest.mark.long
def test_the_option_overrides_a_variable_that_names_no_secret(deploy, tmp_path, monkeypatch):  # noqa: F811
    trio, secret = deploy(3), ["--secret-file", tmp_path / "secret"]
    with monkeypatch.context() as patch:
        patch.setenv("FARLIST_SECRET_FILE", str(tmp_path / "elsewhere"))
        assert "elsewhere" in trio.run("shell", exits=2)
        trio.run("down", "--save", tmp_path / "dump", *secret)
        trio.run("init", "--nodes", 3, "--memory-mib", 4, "--restore", tmp_path / "dump", *secret)
    trio.assert_whole()
