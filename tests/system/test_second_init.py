"""An `init` that has failed is run again, once its cause is mended."""

import signal

import pytest

from deployment import deploy  # noqa: F401
from harness import eventually
from test_disks import drive  # noqa: F401
from test_founding import cluster  # noqa: F401
from test_known_issues import StillThere, known_issue, within_ten_seconds
from test_succession import Newcomer
from unit_site import site  # noqa: F401

FOUND = "init", "--nodes", 3, "--memory-mib", 4, "--relay-columns", 0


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


def start_as_one_machine(durable):
    durable.start_etcd()
    durable.run(*FOUND, "--wait-s", 0, exits=2)
    for node in range(3):
        durable.start_node(node, machine="localhost")
        durable.await_serving(node)
    eventually(lambda: durable.record("council"))
    assert "2 machines" in durable.run(*FOUND, exits=2)


def test_durable_nodes_can_be_mended_before_the_founding(site):  # noqa: F811
    start_as_one_machine(site)
    for process in site.nodes.values():
        process.send_signal(signal.SIGTERM)
        assert process.wait() == 0
    for node in range(3):
        site.start_node(node)
        site.await_serving(node)
    site.run(*FOUND)
    site.perform(["create book"])


@pytest.mark.long
@known_issue
def test_durable_nodes_that_were_killed_can_be_mended_before_the_founding(site):  # noqa: F811
    start_as_one_machine(site)
    site.kill(0, 1, 2)
    for node in range(3):
        site.start_node(node)
    within_ten_seconds(lambda: all(" regions at " in site.log_of(node) for node in range(3)))
    if site.start(*FOUND, "--wait-s", 1).wait() != 0:
        raise StillThere("`init` still fails")
