"""`status` tells of processes that run, and yet do not do their work."""

import contextlib
import ctypes
import os
import time
from pathlib import Path

import pytest

from deployment import deploy, group_of  # noqa: F401
from harness import Cluster
from test_known_issues import StillThere, known_issue

pytestmark = pytest.mark.long
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207


@contextlib.contextmanager
def main_thread_held(pid):
    ptrace = ctypes.CDLL(None).ptrace
    if ptrace(PTRACE_SEIZE, pid, None, None) != 0:
        pytest.skip("holding a thread needs root")
    ptrace(PTRACE_INTERRUPT, pid, None, None)
    os.waitpid(pid, 0)
    try:
        yield
    finally:
        ptrace(PTRACE_DETACH, pid, None, None)


@pytest.mark.parametrize("kind", ["local", "deployed"])
def test_a_janitor_whose_main_thread_hangs_shows_as_down(up, deploy, kind):  # noqa: F811
    cluster = up(janitors=1) if kind == "local" else deploy(3)

    def await_state(state):
        return cluster.await_status(lambda status: [one["state"] for one in status["janitors"]] == [state])

    cluster.perform(["create a", "insert a 1 0 0 1", "cancel a 1 0 0"])
    cluster.await_status(lambda status: not status["slots"]["awaiting_reuse"])  # So it has begun its work.
    with main_thread_held(await_state("up")["janitors"][0]["pid"]):
        await_state("down")
    await_state("up")


@known_issue
def test_so_does_one_that_was_started_by_hand_on_shared_memory(up):
    cluster = up(janitors=0)
    janitor = cluster.start("janitor")
    cluster.await_status(lambda status: status["janitors"])
    with main_thread_held(janitor.pid):
        time.sleep(15)
        if cluster.status()["janitors"][0]["state"] == "up":
            raise StillThere("it shows as up")


def forbid_dialling(nft, machine, ports):
    nft("add table inet t; add chain inet t c { type filter hook output priority 0; }")
    for address in ports:
        nft(f"add rule inet t c meta skgid {group_of(machine)} tcp dport {address.split(':')[1]} drop")


def test_a_node_outside_the_council_that_lacks_etcd_is_named(nft, deploy):  # noqa: F811
    cluster = deploy(6)
    (node,) = set(range(6)) - set(
        cluster.await_status(lambda s: len(s["quorums"]["council"]) == 5)["quorums"]["council"]
    )
    forbid_dialling(nft, node, [cluster.member])
    cluster.await_status(lambda status: f"Nodes {node} get no answer from etcd" in str(status))


def test_a_node_that_cannot_dial_out_is_down_for_that_reason(nft, deploy):  # noqa: F811
    cluster = deploy(4)
    forbid_dialling(nft, 3, [cluster.member, *cluster.listen.values()])
    cluster.await_status(lambda s: s["nodes"][3]["state"] == "down" and "cannot dial its witnesses" in str(s))
    cluster.kill(3)
    assert "cannot dial" not in cluster.run("status")


@known_issue
def test_a_node_that_knows_only_one_member_of_etcd_is_a_risk(up):
    cluster = up(transport="tcp", directory="etcd")
    narrow = Cluster(Path(cluster.address, "directory").read_text().split(",")[0] + "/local")
    options = ["--id=3", "--machine=m3", "--memory-mib=4", f"--secret-file={cluster.address}/secret"]
    cluster.children.append(narrow.start("node", *options))
    status = cluster.await_status(
        lambda s: len(s["nodes"]) == 4 and all("etcd" in one["code"] for one in s["problems"])
    )
    if status["health"] == "healthy":
        raise StillThere("the cluster counts as healthy")
