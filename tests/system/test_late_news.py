"""What a node must not miss though its main thread is late, and how `vouch` and `recover` work together."""

import contextlib
import ctypes
import os
import shutil
import signal
import time
from pathlib import Path

import pytest

from deployment import pids
from harness import eventually, send
from stall import stall  # noqa: F401
from test_disks import drive, site  # noqa: F401
from test_ledgers import record
from test_reloads import await_pleas, reload, write_vmclock

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
FUTEX = "202"


def ptrace(request, pid):
    return ctypes.CDLL(None).ptrace(request, pid, None, None)


def hold_in_its_nap(pid):
    """There the main thread has no lock."""
    if ptrace(PTRACE_SEIZE, pid) != 0:
        pytest.skip("this host allows no ptrace")
    ptrace(PTRACE_INTERRUPT, pid)
    os.waitpid(pid, 0)
    is_napping = Path(f"/proc/{pid}/syscall").read_text().split()[0] == FUTEX
    if not is_napping:
        ptrace(PTRACE_DETACH, pid)
    return is_napping


@contextlib.contextmanager
def main_threads_held(cluster):
    """As by an etcd that does not answer them. The nodes serve on."""
    held = [node.pid for node in cluster.nodes.values()]
    try:
        for pid in held:
            eventually(lambda: hold_in_its_nap(pid))
        yield
    finally:
        for pid in held:
            ptrace(PTRACE_DETACH, pid)


def count_anew(cluster, generation=7):
    """To a node that is what a reboot does: its generation then tells nothing of a load."""
    cluster.has_vmclocks = True
    for node in range(3):
        write_vmclock(cluster.folder / f"vmclock{node}", generation)


@pytest.fixture
def machines(site):  # noqa: F811
    count_anew(site)
    site.found(3)
    return site


def vouch_for_all(cluster):
    """A word that is given to the plea of a killed process does not count for the next, so it is repeated."""

    def are_all_closed():
        cluster.start("vouch", "--nothing-was-undone").wait()
        return record(cluster, "pleas/", "--prefix").count("closed") == 3

    eventually(are_all_closed)


def assert_a_reboot_does_not_end_the_wait(cluster):
    count_anew(cluster)
    for node in range(3):
        cluster.start_node(node)
    for node in range(3):
        said = eventually(lambda: cluster.log_of(node), lambda log: "from a snapshot" in log or "resumes" in log)
        assert "from a snapshot" in said
    vouch_for_all(cluster)
    cluster.await_serving()
    cluster.await_protection()
    cluster.assert_whole()


def test_a_load_outlasts_a_power_cut_though_the_node_was_waiting_for_etcd(machines):
    with main_threads_held(machines):
        count_anew(machines, 8)
        time.sleep(3)
        for node in machines.nodes.values():
            node.kill()
            node.wait()
    assert_a_reboot_does_not_end_the_wait(machines)


def test_a_load_outlasts_a_shutdown_that_follows_at_once(machines):
    machines.freeze(*machines.nodes)
    count_anew(machines, 8)
    send(signal.SIGTERM, pids(machines.nodes.values()))
    machines.thaw(*machines.nodes)
    for node in machines.nodes.values():
        node.wait()
    assert_a_reboot_does_not_end_the_wait(machines)


def test_a_load_that_only_the_next_process_has_noticed_outlasts_a_power_cut(machines):
    machines.kill(*machines.nodes)
    count_anew(machines, 8)
    for node in range(3):
        machines.start_node(node)
    await_pleas(machines, 3)
    machines.kill(*machines.nodes)
    assert_a_reboot_does_not_end_the_wait(machines)
    eventually(lambda: not list(machines.folder.glob("m*/data/reloaded")))


@pytest.mark.long
@pytest.mark.parametrize("disk, are_restarted", [("empty", False), ("empty", True), ("backup", False)])
def test_vouch_comes_before_recover_if_etcd_was_lost_too(machines, disk, are_restarted):
    machines.back_up_etcd("backup")
    machines.kill(2)
    shutil.rmtree(machines.data_of(2))  # So the backup names an earlier process.
    machines.start_node(2)
    machines.await_rejoin(2)
    machines.end_janitor_at_rest()
    time.sleep(2)  # For the chronicles.
    reload(machines, range(3), 8)
    machines.start_etcd(disk)
    if are_restarted:
        machines.kill(*machines.nodes)
        for node in range(3):
            machines.start_node(node)
    await_pleas(machines, 3)
    if not are_restarted:
        assert "Run `farlist vouch` first" in machines.run("recover", exits=2)
    vouch_for_all(machines)
    machines.run("recover")
    machines.start_janitor()
    machines.await_protection()
    machines.assert_whole()


def test_vouch_lists_a_witness(site):  # noqa: F811
    count_anew(site)
    site.found(2)
    site.start_node(2, more=["--witness"])
    site.await_serving(2)
    reload(site, range(3), 8)
    await_pleas(site, 3)
    assert "Node 2 may go on" in site.run("vouch", "--node", 2, "--nothing-was-undone")


@pytest.mark.long
def test_recover_finds_a_closure_that_the_nodes_have_not_heard_of(site, stall, tmp_path):  # noqa: F811
    site.found(3)
    site.end_janitor_at_rest()
    with main_threads_held(site):
        stall(site, "down", "--save", tmp_path / "orders", at=("rename", "orders$")).kill()
        site.start_etcd("empty")
    assert "farlist down --undo" in site.run("recover")
    site.run("down", "--undo")
    site.assert_whole()


@pytest.mark.long
def test_recover_finds_a_durable_founding_that_the_nodes_have_not_heard_of(site):  # noqa: F811
    site.start_etcd()
    init = site.start("init", "--nodes", 3, "--memory-mib", 4, "--relay-columns", 0)
    for node in range(2):
        site.start_node(node)
    site.await_serving()
    send(signal.SIGSTOP, pids([init]))
    site.start_node(2)
    site.await_serving()
    time.sleep(4)  # For the seats, and for the chronicles.
    with main_threads_held(site):
        send(signal.SIGCONT, pids([init]))
        assert init.wait() == 0
        site.perform(["create book"])
        site.start_etcd("empty")
    site.run("recover")
    assert site.status()["durable"] is True
    site.perform(["insert book 1 1 1 1"])
