"""A node acknowledges nothing into a log that its next start would not find (W19), and names what ails its disk."""

# flake8: noqa: F811

import contextlib
import os
import shutil
import signal
import tarfile
from pathlib import Path

import pytest

from deployment import pids
from harness import eventually, free_address, long, send
from test_disks import drive, start_and_await_doubt  # noqa: F401
from unit_site import site  # noqa: F401


def await_exit(site, node):
    return eventually(site.nodes[node].poll, lambda status: status is not None)


def has_open(process, file):
    with contextlib.suppress(FileNotFoundError):  # It has just closed another.
        return any(link.readlink() == file.resolve() for link in Path(f"/proc/{process.pid}/fd").iterdir())


def mount(site, node, folder):
    """To a process that has opened the data folder, this is as a mount on top of it."""
    site.data_of(node).rename(site.folder / f"beneath{node}")
    folder.rename(site.data_of(node))


@pytest.mark.parametrize("moves", [False, long(True)])
def test_nodes_that_have_started_beneath_a_late_mount_start_again(site, moves):
    site.found(3)
    site.cut_power()
    if moves:
        site.listen = {node: free_address() for node in site.nodes}
    drives = {node: site.data_of(node).rename(site.folder / f"drive{node}") for node in (0, 1)}
    site.switch_on()
    for node, folder in drives.items():
        site.await_saying(node, "its drive is not mounted")
        mount(site, node, folder)
        assert await_exit(site, node) == 2
    for node in drives:
        site.start_node(node)
    site.assert_whole_after_resuming()


@pytest.mark.long
def test_a_node_that_writes_nothing_notices_a_mount_above_its_relative_folder(site, monkeypatch):
    site.found(3)
    site.cut_power()
    site.start_etcd()
    monkeypatch.chdir(site.data_of(3).parent)
    site.start_node(3, data_dir="data")
    site.await_serving(3)  # It has joined, and gets no lease while the others are off.
    site.data_of(3).parent.rename(site.folder / "beneath")
    assert await_exit(site, 3) == 2 and "hidden" in site.log_of(3)


@pytest.mark.long
def test_a_start_after_a_stop_needs_no_new_file(site):
    site.found(3)
    eventually(lambda: site.chronicle_of(1))
    site.nodes[1].terminate()
    await_exit(site, 1)
    before = set(os.listdir(site.data_of(1)))
    site.start_node(1)
    site.await_serving(1)
    assert set(os.listdir(site.data_of(1))) <= before


def test_nothing_is_acknowledged_into_logs_that_are_hidden(site):
    site.found(3)
    gateway = site.gateway(deadline_ms=1000)
    site.freeze(*site.nodes)
    for node in site.nodes:
        mount(site, node, shutil.copytree(site.data_of(node), site.folder / f"drive{node}"))
    site.thaw(*site.nodes)
    assert gateway.ask("insert list0 7 0 0 7").startswith("error")
    gateway.process.kill()
    for node in site.nodes:
        assert await_exit(site, node) == 2 and "has been replaced or hidden" in site.log_of(node)
    for node in site.nodes:
        site.start_node(node)
    site.assert_whole_after_resuming()


def test_logs_that_are_removed_under_running_nodes_are_put_back(site):
    site.found(3)
    site.freeze(*site.nodes)
    (site.data_of(0) / "log").unlink()
    for node in 1, 2:
        shutil.rmtree(site.data_of(node))
    site.thaw(*site.nodes)
    for node in site.nodes:
        assert await_exit(site, node) == 2
        site.await_trouble(node, "its log was removed")
    for node in site.nodes:
        site.start_node(node)
    site.assert_whole_after_resuming()


@pytest.mark.long
@pytest.mark.parametrize("part", ["anchors", "ring"])
def test_a_failed_read_is_not_taken_for_damage(site, part):
    site.found(3)
    site.kill(1)
    before = site.files_of(1)["log"]
    site.data_of(1).with_name("unreadable").write_text("anchors too" if part == "anchors" else "")
    site.start_node(1)
    eventually(lambda: site.nodes[1].poll() is not None or "starts empty" in site.log_of(1))
    assert site.nodes[1].poll() == 2 and "Input/output error" in site.log_of(1)
    assert site.files_of(1)["log"] == before
    site.set_fault(1, "unreadable", False)
    site.start_node(1)
    site.assert_whole_after_resuming(1)


def test_a_full_disk_is_a_risk_for_as_long_as_it_lasts(site):
    site.found(3)
    site.set_fault(1, "full")
    assert "Node 1 of machine m1 needs room" in site.await_problem("disk_full")
    site.trade()
    site.kill(1)
    site.set_fault(1, "full", False)
    site.start_node(1)
    site.await_status(lambda status: status["health"] == "healthy")


@pytest.mark.long
def test_a_stalled_sync_and_a_frozen_etcd_hold_up_no_stop(site):
    site.found(3)
    site.set_fault(1, "stalls")
    site.await_trouble(1, "a sync has stalled")
    send(signal.SIGSTOP, pids([site.etcd]))
    site.nodes[1].terminate()
    assert await_exit(site, 1) == 0

    send(signal.SIGCONT, pids([site.etcd]))
    site.start_node(1)  # It stalls at its first sync, before it has joined.
    eventually(lambda: has_open(site.nodes[1], site.data_of(1) / ".farlist-lock"))
    site.nodes[1].terminate()
    await_exit(site, 1)
    site.set_fault(1, "stalls", False)
    site.start_node(1)
    site.assert_whole_after_resuming(1)


@pytest.mark.parametrize("etcd", ["disk", pytest.param("empty", marks=pytest.mark.long)])
def test_the_folders_and_records_of_0_3_0_open_with_all_their_lists(site, etcd):
    """folders/README.md says how the sample was made."""
    with tarfile.open(Path(__file__).with_name("folders") / "0.3.0.tar.xz") as sample:
        for member in sample:
            member.uid, member.gid, member.uname, member.gname = os.getuid(), os.getgid(), "", ""
            sample.extract(member, site.folder)
    site.start_etcd(etcd)
    start_and_await_doubt(site, range(3))
    if etcd == "empty":
        site.run("recover")
    site.start_janitor()
    site.prices = list(range(5))
    site.assert_whole_after_resuming()
    site.trade()
    site.cut_power()
    site.start_etcd(etcd)
    start_and_await_doubt(site, range(3))
    site.start_janitor()
    site.assert_whole_after_resuming()
    site.run("check")
