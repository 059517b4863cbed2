"""Processes of one cluster that differ in their pids, clocks, host names or addresses."""

import signal
import subprocess
from pathlib import Path

import pytest

import harness
from apart import OWN_PIDS, child_of
from harness import Cluster, eventually, inserts, is_running, send, walk_lines


def unshare(*options):
    command = ["unshare", *options]
    if subprocess.run([*command, "true"], capture_output=True).returncode != 0:
        pytest.skip(f"this host or user cannot {' '.join(command)}")
    return command


@pytest.fixture
def inside(monkeypatch):
    """Calls a function while farlist's commands run in new namespaces."""

    def call(options, function, *arguments, **keywords):
        with monkeypatch.context() as patch:
            patch.setattr(harness, "WRAPPER", unshare(*options))
            return function(*arguments, **keywords)

    return call


def states(status):
    return {process["state"] for process in status["nodes"] + status["janitors"]}


def test_a_cluster_that_cannot_be_seen_is_not_taken_for_dead(up, inside):
    cluster = up()
    cluster.perform(["create a"])
    status = inside(OWN_PIDS, cluster.status)
    assert states(status) == {"up"}
    assert not any(process["local"] for process in status["nodes"] + status["janitors"])
    assert "is running" in inside(OWN_PIDS, cluster.run, "up", "--nodes=2", "--memory-mib=4", exits=2)
    for command in ["down"], ["restart", "--node=0"], ["restart", "--janitor=0"]:
        assert "another pid namespace" in inside(OWN_PIDS, cluster.run, *command, exits=2)
    assert cluster.script(["create a"]) == ["exists"]


def test_floor_reports_no_fault_that_it_could_not_inject(up, inside, tmp_path):
    workload = tmp_path / "workload.toml"
    lone = (Path(__file__).parents[2] / "workloads/lone.toml").read_text()
    workload.write_text(lone + '\n[[fault]]\nkind = "kill"\ntarget = "machine"\nat_s = 0\n')
    short = ["--set=seconds=0.2", "--set=warmup_seconds=0"]
    assert "cannot signal machine" in inside(OWN_PIDS, up(memory_mib=64).run, "floor", workload, *short, exits=2)


def test_a_node_with_its_own_pids_is_shown_and_stopped_by_the_pid_that_it_has_here(up, inside, transport):
    cluster = up(transport=transport)
    send(signal.SIGKILL, cluster.status()["nodes"][:1])
    wrapper = inside(OWN_PIDS, cluster.start, "node", "--id=0", "--machine=m0", "--memory-mib=4")
    pid = child_of(wrapper)
    eventually(lambda: cluster.status()["nodes"][0], lambda node: node["pid"] == pid and node["local"])
    assert "still running" in cluster.run("restart", "--node=0", exits=2)
    cluster.run("down")
    assert not is_running(pid)


def test_a_refused_second_process_with_the_same_pids_does_a_node_on_shm_no_harm(up, inside):
    cluster = up(apart=True)
    cluster.perform(["create a", *inserts("a", range(10))])
    for node in cluster.status()["nodes"] * 2:  # The third process must be refused like the second.
        options = f"--id={node['id']}", f"--machine={node['machine']}", "--memory-mib=4"
        twin = inside(OWN_PIDS, cluster.start, "node", *options, stderr=subprocess.PIPE)
        assert "running already" in next(line for line in twin.stderr if "already" in line or "serves" in line)
        assert twin.wait() == 2
    assert cluster.script(["walk a"]) == walk_lines(range(10))


def test_the_proc_of_another_pid_namespace_is_not_believed(up, inside, tmp_path):
    blind = ["--pid", "--fork", "--kill-child"]
    assert "--mount-proc" in inside(blind, Cluster(tmp_path / "new").run, "up", "--nodes=2", exits=2)
    cluster = up()
    assert states(inside(blind, cluster.status)) == {"up"}
    inside(blind, cluster.run, "down", exits=2)


def test_a_copy_of_the_folder_does_not_harm_the_cluster(up, tmp_path):
    cluster = up()
    subprocess.run(["cp", "-a", cluster.address, tmp_path / "copy"], check=True)
    assert "did not start from this folder" in Cluster(tmp_path / "copy").run("down", exits=2)
    cluster.perform(["create a"])


@pytest.mark.parametrize("command", [["down"], ["up", "--nodes=2", "--memory-mib=4"]], ids=["down", "up"])
@pytest.mark.parametrize("removed", ["processes/node-* processes/janitor-*", "processes/*", "processes"])
def test_a_copy_that_names_no_living_process_leaves_the_original_its_memory(up, tmp_path, command, removed):
    cluster, copy = up(), Cluster(tmp_path / "copy")
    cluster.perform(["create a"])
    subprocess.run(["cp", "-a", cluster.address, copy.address], check=True)
    subprocess.run(f"rm -r {removed}", shell=True, cwd=copy.address, check=True)
    try:
        copy.run(*command)
    finally:
        copy.run("down")
    cluster.perform(["insert a 1 0 0 1"])


@pytest.mark.parametrize("ahead", ["nodes", "client"])
def test_clocks_that_start_elsewhere_change_nothing(up, inside, transport, ahead):
    days = ["--time", "--fork", "--monotonic=1000000", "--boottime=1000000"]
    if ahead == "nodes":
        cluster, client = inside(days, up, transport=transport), ["--fork"]
    else:
        cluster, client = up(transport=transport), days
    assert states(inside(client, cluster.status)) == {"up"}
    inside(client, cluster.perform, ["create a", *inserts("a", range(10))])
    assert inside(client, cluster.script, ["walk a"]) == walk_lines(range(10))


@pytest.mark.parametrize("listen", [[], ["--listen=localhost:7400"], ["--listen=127.0.1.1:7400"]])
def test_a_loopback_address_is_not_announced_to_other_machines(listen, nft):
    elsewhere = Cluster("etcd://192.0.2.1:2379/floor")  # The test's own network has no way there.
    assert "other machines cannot reach" in elsewhere.run("node", *listen, exits=2)


def test_a_node_in_a_container_warns_that_its_host_name_is_no_machine(up):
    cluster = up()
    node = cluster.start("node", "--memory-mib=4", stderr=subprocess.PIPE)
    assert "serves" in node.stderr.readline()
    node.terminate()
    assert "same --machine" in node.stderr.read()


def test_clusters_in_one_etcd_are_apart_though_one_name_begins_with_the_other(up):
    cluster = up(directory="etcd", transport="tcp")
    url = Path(cluster.address, "directory").read_text()
    for other in url[:-1], url + "2", url + ".node":
        assert "no such cluster" in Cluster(other).run("status", exits=2)
        assert "0 of 2 nodes" in Cluster(other).run("init", "--nodes=2", "--wait-s=0", exits=2)
    assert "/NAME" in Cluster(url + "/node").run("status", exits=2)
    assert len(cluster.status()["nodes"]) == 3
