"""`status` and `check` raise no false alarm, and miss no true one."""

import itertools
import signal
import subprocess

import pytest

from deployment import deploy, group_of  # noqa: F401
from harness import DEADLINE_MS, free_address, inserts, send
from test_etcd_disks import floor  # noqa: F401
from test_known_issues import StillThere


def codes(status):
    return {problem["code"] for problem in status["problems"]}


def await_healthy(cluster):
    return cluster.await_status(lambda status: status["health"] == "healthy")


def test_a_copy_of_etcd_that_lacks_no_write_is_refused_until_it_is_recovered(floor, tmp_path):  # noqa: F811
    cluster = floor(listed=1, running=1)
    await_healthy(cluster)
    # The snapshot is taken at another address, so that nobody can write after it.
    address, cluster.members[0] = cluster.members[0], free_address()
    cluster.come_back(0, "disk0")
    cluster.etcdctl(0, "snapshot", "save", tmp_path / "snapshot").check_returncode()
    cluster.restore_snapshot(tmp_path / "snapshot", f"--data-dir={tmp_path}/copy", "--initial-cluster-token=other")
    cluster.members[0] = address
    cluster.come_back(0, "copy")

    assert "farlist recover" in cluster.run("status", "--health", exits=2)
    assert "is rebuilt" in cluster.run("recover")
    await_healthy(cluster)


def test_nodes_that_cannot_reach_etcd_are_a_risk(nft, deploy):  # noqa: F811
    cluster = deploy(3)
    nft("add table inet t; add chain inet t out { type filter hook output priority 0; }")
    port = cluster.member.rpartition(":")[2]
    nft(f"add rule inet t out meta skgid {group_of(1)} tcp dport {port} reject with tcp reset")
    status = cluster.await_status(lambda status: "etcd_out_of_reach" in codes(status))
    assert not status["survives_next_failure"]
    nft("delete table inet t")
    await_healthy(cluster)


def test_a_backup_that_knows_no_running_node_leads_to_recover_and_not_to_retire(floor):  # noqa: F811
    cluster = floor(listed=1, running=1)
    await_healthy(cluster)
    cluster.keep_disk("old")
    cluster.renew_nodes()
    cluster.come_back(0, "old")
    status = cluster.start("status", "--health", stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    said = status.communicate()[0]
    assert status.returncode != 0 and "farlist recover" in said and "farlist retire" not in said
    assert "--give-up-data" not in said


def test_a_member_that_has_founded_an_etcd_of_its_own_is_down(floor):  # noqa: F811
    cluster = floor(listed=2, running=1)
    cluster.come_back(1, "empty")
    status = cluster.status()
    assert [member["state"] for member in status["etcd"]["members"]] == ["up", "down"]
    assert "etcd_member_down" in codes(status)


def test_a_janitor_that_is_restarted_at_once_takes_its_own_place(floor):  # noqa: F811
    cluster = floor(listed=1, running=1)
    await_healthy(cluster)
    cluster.janitor.kill()
    cluster.janitor.wait()
    successor = cluster.start("janitor")
    status = cluster.await_status(lambda status: any(one["pid"] == successor.pid for one in status["janitors"]))
    assert len(status["janitors"]) == 1


def test_memory_that_is_full_of_empty_lists_is_low(up):
    cluster = up(nodes=2)
    lists = cluster.status()["slots"]["total"] * 46 // 100  # Each takes two slots.
    lines = "".join(f"create list{n}\n" for n in range(lists))
    cluster.run("shell", "--in-flight", 32, "--deadline-ms", DEADLINE_MS, stdin=lines.encode())
    cluster.await_status(lambda status: not status["slots"]["awaiting_reuse"])
    assert "memory_low" in codes(cluster.status())


@pytest.mark.long
def test_a_few_entries_among_millions_of_slots_are_counted_after_their_homes_have_moved(up):
    cluster = up(memory_mib=384)
    cluster.perform(["create book", *inserts("book", range(300))])
    for node in 0, 1:
        cluster.run("drain", "--node", node)
        cluster.run("drain", "--node", node, "--undo")
    status = await_healthy(cluster)
    assert (status["slots"]["live"], status["counts_estimated"]) == (300, False)


@pytest.mark.xfail(strict=False, raises=StillThere, reason="a known issue, which depends on where entries fall")
@pytest.mark.long
def test_entries_that_are_scattered_over_millions_of_slots_are_counted_exactly(up):
    cluster = up(nodes=3, memory_mib=400)
    for name in (f"list{n}" for n in range(60)):
        lines = [f"create {name}", *inserts(name, (n * 7919 % 10007 for n in range(10000)))]
        cluster.run("shell", "--in-flight", 128, "--deadline-ms", DEADLINE_MS, stdin="\n".join([*lines, ""]).encode())
    status = cluster.status()
    if status["counts_estimated"]:
        raise StillThere(status["slots"])
    assert status["slots"]["live"] == 600_000


def test_what_a_dead_client_has_left_is_no_leak_before_anybody_has_swept(up):
    cluster = up(janitors=0)
    shell = cluster.shell()
    assert shell.ask("create book") == "ok"
    for first in itertools.count(0, 201):  # Until it is caught with slots that it has claimed and not used.
        assert {shell.ask(line) for line in inserts("book", range(first, first + 201))} == {"ok"}
        send(signal.SIGSTOP, [{"pid": shell.process.pid}])
        check = cluster.start("check", "--patience-s", 1, stdout=subprocess.PIPE)
        said = check.communicate()[0]
        if check.returncode != 0:
            break
        send(signal.SIGCONT, [{"pid": shell.process.pid}])
    assert check.returncode == 3 and "await an upkeep" in said
    shell.process.kill()
    cluster.start("janitor")
    cluster.await_status(lambda status: not status["slots"]["awaiting_reuse"])
    cluster.run("check")
