"""`recover` ends no node that has a current copy, and gets the lists out of the nodes that are left."""

import shutil
import signal
import subprocess
import time

import pytest
from harness import Cluster, eventually, free_address, walk_lines
from test_etcd_disks import PRICES
from test_recover import CHRONICLE_S, cluster  # noqa: F401


def found_with_a_witness_behind_a_gateway(floor):
    """Gives the gateway, without which the witness cannot reach etcd."""
    floor.start_etcd(1)
    floor.found(nodes=2)
    way = free_address()
    line = f"etcd gateway start --endpoints={floor.members[0]} --listen-addr={way}"
    floor.children.append(gateway := subprocess.Popen(line.split(), stderr=subprocess.DEVNULL))
    eventually(lambda: subprocess.run(["etcdctl", f"--endpoints={way}", "get", "any"]).returncode == 0)
    detour = Cluster(f"etcd://{way}/floor")
    floor.children.append(detour.start("node", "--witness", "--id", 2, "--machine", "w", "--listen", free_address()))
    floor.await_status(lambda status: status["witnesses"] and status["survives_next_failure"])
    time.sleep(CHRONICLE_S)
    return gateway


def await_reports(floor, count):
    def reports():
        return floor.etcdctl(0, "get", "--prefix", "--keys-only", "/farlist/floor/recovery/reports/").stdout.split()

    eventually(lambda: len(reports()) == count)


@pytest.mark.long
def test_a_node_that_starts_after_the_reports_is_not_replaced_by_its_predecessor(cluster):  # noqa: F811
    """The test plays a node that refuses an etcd which all others believe, and has the run stall meanwhile."""
    cluster.begin(nodes=3)
    cluster.signal(signal.SIGSTOP, 0, 1, 2)
    recovering = cluster.start_recovering()
    eventually(lambda: cluster.etcdctl(0, "get", "/farlist/floor/recovery/request").stdout)
    recovering.send_signal(signal.SIGSTOP)
    cluster.signal(signal.SIGCONT, 0, 1, 2)
    await_reports(cluster, 3)
    page = "/farlist/floor/recovery/pages/0/0"
    report = cluster.etcdctl(0, "get", page, "--print-value-only").stdout
    cluster.etcdctl(0, "put", page, report.replace(b"objects - 0", b"objects - 1")).check_returncode()

    cluster.signal(signal.SIGKILL, 2)
    cluster.nodes[2].wait()
    cluster.start_node(2)
    cluster.await_share(2)
    # Without its report, only the witnesses can tell that it has served.
    eventually(lambda: "has told `recover`" in cluster.log_of(2))
    cluster.etcdctl(0, "del", "/farlist/floor/recovery/reports/2").check_returncode()
    recovering.send_signal(signal.SIGCONT)
    said = recovering.stdout.read()
    assert "is rebuilt" in said and "silent" not in said
    cluster.assert_whole()
    assert [node.poll() for node in cluster.nodes.values()] == [None] * 3


@pytest.mark.long
def test_etcd_is_not_called_current_while_a_running_node_has_not_confirmed_it(cluster):  # noqa: F811
    gateway = found_with_a_witness_behind_a_gateway(cluster)
    assert "etcd is current" in cluster.run("recover")
    gateway.kill()
    assert "the nodes 2 are running, but have not confirmed" in cluster.run("recover", exits=2)
    assert cluster.generation() == 0


@pytest.mark.long
def test_a_backup_of_an_earlier_cluster_is_refused_with_steps_that_work(cluster):  # noqa: F811
    """That cluster was recovered once, so its backup has a later generation than the nodes have seen."""
    cluster.start_etcd(1)
    cluster.found(nodes=2)
    cluster.come_back(0, "second")
    cluster.recover()
    cluster.end_member(0)
    shutil.copytree(cluster.folder / "second", cluster.folder / "backup")
    cluster.come_back(0, "second")
    for process in *cluster.nodes.values(), cluster.janitor:
        process.kill()
        process.wait()
    cluster.run("down", "--give-up-data")

    cluster.found(nodes=2)
    cluster.come_back(0, "backup")
    before = cluster.etcdctl(0, "get", "--prefix", "/farlist/floor/nodes/").stdout
    refusal = cluster.run("recover", exits=2)
    assert "before the last `init`" in refusal and "Leave them running" in refusal and "Nothing changed" in refusal
    assert cluster.etcdctl(0, "get", "--prefix", "/farlist/floor/nodes/").stdout == before
    cluster.etcdctl(0, "del", "--prefix", "/farlist/floor/").check_returncode()
    cluster.recover()
    assert cluster.script(["walk a"]) == walk_lines(PRICES)
    assert [node.poll() for node in cluster.nodes.values()] == [None] * 2


@pytest.mark.long
def test_the_last_machine_gives_up_the_others_and_keeps_every_entry(cluster):  # noqa: F811
    cluster.start_etcd(1)
    cluster.found(nodes=2)
    witness = cluster.start("node", "--witness", "--id", 2, "--machine", "w", "--listen", free_address())
    others = [cluster.nodes[1], witness]
    cluster.await_status(lambda status: status["witnesses"] and status["survives_next_failure"])
    time.sleep(CHRONICLE_S)
    cluster.come_back(0, "empty")
    for process in others:
        process.send_signal(signal.SIGSTOP)
    refusal = cluster.run("recover", exits=2)
    assert "--give-up-data" in refusal and "Nothing changed" in refusal
    assert "lost" not in cluster.recover("--give-up-data")
    assert cluster.script(["walk a"]) == walk_lines(PRICES)
    for process in others:
        process.send_signal(signal.SIGCONT)
        assert process.wait() == 2


@pytest.mark.long
@pytest.mark.parametrize("disk", ["empty", "backup"])
def test_a_fallback_is_not_taken_for_current_though_no_node_saw_its_roll_call(cluster, disk):  # noqa: F811
    found_with_a_witness_behind_a_gateway(cluster).kill()
    if disk == "backup":
        cluster.keep_disk(disk)
    cluster.signal(signal.SIGSTOP, 1)
    eventually(lambda: cluster.fallbacks() == cluster.status()["homes"])
    assert cluster.script(["walk a"]) == walk_lines(PRICES)
    cluster.signal(signal.SIGKILL, 0)
    cluster.come_back(0, disk)
    cluster.signal(signal.SIGCONT, 1)
    said = cluster.start_recovering().stdout.read()
    assert "may be on machines that do not answer" in said and "If they have rebooted" in said


@pytest.mark.long
def test_a_survivor_that_has_followed_etcd_is_current_though_its_witness_has_not(cluster):  # noqa: F811
    found_with_a_witness_behind_a_gateway(cluster).kill()
    cluster.run("drain", "--node", 1, "--undo")  # A write that the witness misses.
    time.sleep(CHRONICLE_S)
    cluster.come_back(0, "empty")
    cluster.signal(signal.SIGKILL, 0)
    assert "have one copy" in cluster.recover()
    assert cluster.script(["walk a"]) == walk_lines(PRICES)
