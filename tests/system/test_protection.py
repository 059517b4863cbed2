"""A cluster with room and one healthy janitor ends with two copies and a standby for every home.

tests/sim/protection_test.cc has many more cases. These check that real processes behave alike.
"""

import os
import signal
import subprocess
from pathlib import Path

import pytest

from apart import child_of, fail_if_namespaces_are_required, unshare_command
from harness import eventually, inserts, send, walk_lines

GROUP = 54321  # The firewall knows the unlucky janitor by its group.
PRICES = range(200)


def await_standbys(cluster, homes=1):
    return cluster.await_status(
        lambda status: status["homes"] >= homes
        and all(node["homes"] > 0 for node in status["nodes"] if node["state"] == "up")
        and status["homes_without_standby"] == 0
    )


def test_every_home_gets_a_standby_after_a_machine_joins_and_after_one_returns(up):
    cluster = up(memory_mib=32)
    before = await_standbys(cluster)["homes"]
    cluster.start("node", "--machine", "new", "--memory-mib", 32)
    cluster.await_status(lambda status: len(status["nodes"]) == 4)
    assert await_standbys(cluster)["homes"] == before
    cluster.run("grow")
    status = await_standbys(cluster, homes=before * 4 // 3 - 1)

    send(signal.SIGKILL, status["nodes"][:1])
    cluster.await_mirrors()
    cluster.restart(0)
    await_standbys(cluster)


def test_a_machine_that_is_added_before_the_old_one_is_drained_leaves_room_for_a_death(up):
    cluster = up()
    cluster.perform(["create book", *inserts("book", PRICES)])
    cluster.start("node", "--id", 3, "--machine", "new", "--memory-mib", 4)
    nodes = cluster.await_status(lambda status: len(status["nodes"]) == 4 and status["nodes"][3]["homes"])["nodes"]
    cluster.run("drain", "--node", 0)
    send(signal.SIGKILL, nodes[:1])
    await_standbys(cluster)

    send(signal.SIGKILL, nodes[1:2])
    cluster.await_mirrors()
    assert cluster.script(["walk book"]) == walk_lines(PRICES)
    assert "room for only 14 of the 28 copies" in cluster.run("drain", "--node", 2, "--wait-s", 0, exits=2)


def test_a_drain_that_is_called_off_does_not_say_that_the_node_may_be_stopped(up):
    cluster = up(nodes=4)
    send(signal.SIGSTOP, cluster.status()["janitors"])
    drain = cluster.start("drain", "--node", 3, stderr=subprocess.PIPE)
    cluster.await_status(lambda status: status["nodes"][3]["draining"])
    cluster.run("drain", "--node", 3, "--undo")
    assert "called off meanwhile" in drain.communicate()[1] and drain.returncode == 2


def test_a_removed_machine_whose_node_is_restarted_stays_drained(up):
    """The operator may switch it off at any time."""
    cluster = up(nodes=4, transport="tcp")
    cluster.run("drain", "--node", 3)
    send(signal.SIGKILL, cluster.status()["nodes"][3:])
    cluster.run("retire", "--node", 3, "--for-good")
    cluster.restart(3)
    assert cluster.await_status(lambda status: not status["nodes"][3]["retired"])["nodes"][3]["draining"]
    eventually(lambda: "drain --node 3 --undo" in Path(cluster.address, "logs/node-3.log").read_text())
    cluster.run("drain", "--node", 3, "--undo")
    cluster.await_share(3)


@pytest.mark.long
@pytest.mark.parametrize("machine_id, is_drained", [("old", True), ("new", False), ("transient", True)])
def test_after_another_boot_only_the_removed_machine_itself_stays_drained(up, tmp_path, machine_id, is_drained):
    if os.geteuid() != 0 or not unshare_command():
        fail_if_namespaces_are_required("this user can have no mounts of its own")
        pytest.skip("this user can have no mounts of its own")
    if subprocess.check_output(["stat", "-f", "-c", "%T", tmp_path], text=True).strip() in ("tmpfs", "overlayfs"):
        pytest.skip("a machine-id in this folder would not outlast a reboot")
    cluster = up(transport="tcp")

    def boot(boot_id, machine_id):
        etc = tmp_path / boot_id
        etc.mkdir()
        (etc / "boot_id").write_text(boot_id)
        (etc / "machine-id").write_text(machine_id)
        own_etc = 'mount -t tmpfs none /etc && cp "$0"/* /etc' if machine_id == "transient" else 'mount --bind "$0" /etc'
        script = f'mount --bind "$0/boot_id" /proc/sys/kernel/random/boot_id && {own_etc} && exec "$@"'
        through = [*unshare_command(), "sh", "-c", script, etc]
        process = cluster.start("node", "--id", 3, "--machine", "m3", "--memory-mib", 4, through=through)
        cluster.await_status(lambda status: [node["state"] for node in status["nodes"][3:]] == ["up"])
        return process

    first = boot("first", "old")
    cluster.run("drain", "--node", 3)
    send(signal.SIGKILL, [{"pid": child_of(first)}])
    cluster.run("retire", "--node", 3, "--for-good")
    boot("second", machine_id)
    assert cluster.status()["nodes"][3]["draining"] == is_drained
    if not is_drained:
        cluster.await_share(3)


def test_the_memory_of_added_machines_counts_at_once_and_takes_inserts(up):
    cluster = up()
    before = cluster.status()
    for node in 3, 4:
        cluster.start("node", "--id", node, "--machine", f"m{node}", "--memory-mib", 4)
    cluster.await_status(lambda status: status["slots"]["total"] > before["slots"]["total"] * 3 // 2)
    prices = range(before["slots"]["total"] * 5 // 4)
    cluster.perform(["create book", *inserts("book", prices)])
    assert await_standbys(cluster)["homes"] > before["homes"]
    assert cluster.script(["walk book"]) == walk_lines(prices)


@pytest.mark.long
def test_a_janitor_that_loses_etcd_leaves_the_upkeep_to_another(nft, up, tmp_path):
    cluster = up(nodes=4, apart=True, transport="tcp", directory="etcd")
    cluster.perform(["create book", *inserts("book", PRICES)])
    status = await_standbys(cluster)
    send(signal.SIGKILL, status["janitors"])
    with open(tmp_path / "unlucky.log", "w") as log:
        cluster.start("janitor", through=["setpriv", f"--regid={GROUP}", "--clear-groups"], stderr=log)
    eventually(lambda: "takes over" in (tmp_path / "unlucky.log").read_text())
    cluster.run("restart", "--janitor", 0)

    members = Path(cluster.address, "directory").read_text().split("/")[2].split(",")
    ports = ", ".join(member.rpartition(":")[2] for member in members)
    nft("add table inet t; add chain inet t leaving { type filter hook output priority 0; }")
    nft(f"add rule inet t leaving meta skgid {GROUP} tcp dport {{ {ports} }} drop")
    for node in 3, 2:
        send(signal.SIGKILL, [status["nodes"][node]])
        cluster.await_mirrors()
        cluster.restart(node)
        await_standbys(cluster)
    assert cluster.script(["walk book"]) == walk_lines(PRICES)
