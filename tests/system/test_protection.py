"""A cluster with room and one healthy janitor ends with two copies and a standby for every home.

tests/sim/protection_test.cc has many more cases. These check that real processes behave alike.
"""

import signal
from pathlib import Path

import pytest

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
    status = await_standbys(cluster, homes=before * 4 // 3 - 1)

    send(signal.SIGKILL, status["nodes"][:1])
    cluster.await_mirrors()
    cluster.restart(0)
    await_standbys(cluster)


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
