"""No message advises giving up what a running node or a whole log still has. Each test follows the advice."""

# flake8: noqa: F811

import secrets
import shutil

import pytest

from deployment import deploy  # noqa: F401
from harness import eventually, free_address
from test_disks import drive, lose_power_and_etcd, start_and_await_doubt  # noqa: F401
from test_etcd import private_file
from unit_site import site  # noqa: F401


def test_recover_retires_no_node_that_waits_with_its_log(site):
    """Two machines lose power first, so that the last three are each other's only witnesses. One of those is gone."""
    site.found(5)
    site.end_janitor_at_rest()
    for node in site.nodes:
        eventually(lambda: b"snapshot homes/" in site.chronicle_of(node))
    site.kill(0, 1)
    for node in 2, 3, 4:
        eventually(lambda: site.record(f"leases/{node}"), lambda lease: " m0 " not in lease and " m1 " not in lease)
    lose_power_and_etcd(site)
    del site.nodes[4]
    start_and_await_doubt(site, site.nodes)
    for node in site.nodes:
        eventually(lambda: "etcd lacks" in site.record(f"waiting/{node}"))

    for options in [], ["--give-up-data"]:
        refusal = site.run("recover", *options, exits=2)
        assert "--give-up-data" not in refusal and "Nothing changed" in refusal
        assert all(f"Node {node} has its log, and waits" in refusal for node in (2, 3)) and "--trust-disk" in refusal
    site.kill(2, 3)
    start_and_await_doubt(site, [2, 3], more=["--trust-disk"])
    site.run("recover")
    site.assert_whole()


def test_an_old_etcd_that_was_being_restored_leads_to_recover_and_not_to_down(site):
    site.found(3)
    site.back_up_etcd("backup")
    site.kill(*site.nodes)
    for node in site.nodes:
        site.listen[node] = free_address()
        site.start_node(node)
    for node in site.nodes:  # Until it remembers a later record of itself than the backup has.
        eventually(lambda: f"m{node}\t{site.listen[node]}\t".encode() in site.chronicle_of(node))
    site.trade()
    lose_power_and_etcd(site, "backup")
    site.etcdctl("put", "/farlist/floor/settings", site.record("settings").replace("\t\t0\t", "\trestoring\t1\t"))

    def assert_nobody_advises_giving_up():
        assert "--give-up-data" not in site.await_problem("closed") + site.run("status") + site.run("shell", exits=2)

    assert_nobody_advises_giving_up()
    start_and_await_doubt(site, site.nodes)
    eventually(lambda: site.await_problem("node_waits"), lambda said: said.count("run `farlist recover`") == 3)
    assert_nobody_advises_giving_up()
    assert "run `farlist recover`" in site.run("down", "--give-up-data", exits=2)
    site.run("recover")
    site.await_serving()
    site.assert_whole()


@pytest.mark.long
def test_down_gives_up_no_cluster_whose_running_nodes_refuse_etcd(deploy):
    cluster = deploy(3)
    cluster.back_up_etcd("backup")
    cluster.run("drain", "--node", 0)
    cluster.run("drain", "--node", 0, "--undo")
    cluster.await_share(0)
    cluster.start_etcd("backup")
    for node in cluster.nodes:  # The second line comes after the node has shown that in its ledger.
        eventually(lambda: cluster.log_of(node).count("back in time") > 1)
    assert "`farlist recover` brings their lists back" in cluster.run("down", "--give-up-data", exits=2)
    cluster.run("recover")
    cluster.assert_whole()


@pytest.mark.long
def test_retire_gives_up_no_node_that_only_has_the_wrong_memory(site):
    site.found(3)
    site.end_janitor_at_rest()
    site.kill(0, 1)
    for node in 0, 1:
        site.start_node(node, memory_mib=8)
    eventually(lambda: site.await_problem("node_waits"), lambda said: said.count("with --memory-mib 4") == 2)
    site.await_saying(0, "start it with --memory-mib 4")
    for options in [], ["--give-up-data", "--has-ended"]:
        refusal = site.run("retire", "--node", 0, *options, exits=2)
        assert "start it with --memory-mib 4" in refusal and "--give-up-data" not in refusal

    for node in 0, 1:
        site.nodes[node].terminate()
        site.nodes[node].wait()
        site.start_node(node)
    site.start_janitor()
    site.assert_whole_after_resuming(0, 1)


@pytest.mark.long
def test_lists_can_still_be_given_up_once_the_nodes_that_wait_are_stopped(site):
    site.found(3)
    site.cut_power()
    site.start_etcd()
    start_and_await_doubt(site, [0])
    site.await_problem("node_waits")
    assert "stop those nodes first" in site.run("down", "--give-up-data", exits=2)
    site.kill(0)
    assert "node_waits" not in [problem["code"] for problem in site.status()["problems"]]
    site.run("down", "--give-up-data")


@pytest.mark.long
def test_a_wrong_secret_is_not_told_as_silence_nor_overridden(site):
    site.found(3)
    site.end_janitor_at_rest()
    site.kill(1)
    site.start_node(1, secret_file=private_file(site.folder / "wrong", secrets.token_hex()), more=["--trust-disk"])
    said = eventually(lambda: site.log_of(1), lambda log: "cannot tell yet" in log or "resumes" in log)
    assert "Give all nodes the same secret" in said and "--trust-disk" not in said
    site.kill(1)
    site.start_node(1)
    site.start_janitor()
    site.assert_whole_after_resuming(1)


@pytest.mark.long
def test_recover_does_without_a_witness_that_no_chronicle_knows(site):
    site.found(4)
    site.end_janitor_at_rest()
    for node in site.nodes:
        eventually(lambda: b"snapshot homes/" in site.chronicle_of(node))
    site.freeze(*site.nodes)
    for node in site.nodes:
        shutil.copytree(site.data_of(node), site.folder / f"stale{node}", ignore=shutil.ignore_patterns("log"))
    site.thaw(*site.nodes)
    site.start_node(4)
    for node in range(4):
        eventually(lambda: " m4 " in site.record(f"leases/{node}"))
    lose_power_and_etcd(site)
    del site.nodes[4]
    for node in site.nodes:
        shutil.copytree(site.folder / f"stale{node}", site.data_of(node), dirs_exist_ok=True)
    start_and_await_doubt(site, site.nodes)
    site.run("recover")
    site.await_serving()
    site.assert_whole()
