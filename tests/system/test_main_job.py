"""A floor on five machines trades through all that operators do, and no acknowledged order is lost."""

import json
import signal
import subprocess
import time

import pytest

from deployment import deploy  # noqa: F401
from harness import eventually
from test_floor import await_trading, workload  # noqa: F401
from test_shutdown import BACK, assert_all_acknowledged_is_there, save_under_load

MACHINES = 5
BOOKS = [f"floor.{instrument}.{side}" for instrument in range(1, 6) for side in ("bid", "ask")]
SECONDS = 75
SECONDS_FOR_A_STEP = 25


def await_rest(cluster):
    def is_at_rest(status):
        all_serve = all(node["state"] == "up" and node["homes"] for node in status["nodes"])
        return all_serve and status["survives_next_failure"] and not status["homes_without_standby"]

    cluster.await_status(is_at_rest)


def bring_back(cluster, node):
    cluster.start_node(node)
    eventually(lambda: cluster.has_served(node))


def operate(cluster, dump):
    """Yields before each step."""
    yield
    cluster.run("dump", dump)
    cluster.back_up_etcd("backup")
    cluster.kill(1)
    cluster.await_mirrors()
    cluster.run("dump", dump)
    bring_back(cluster, 1)
    await_rest(cluster)

    for node in range(MACHINES):
        yield
        cluster.run("drain", "--node", node)
        cluster.nodes[node].send_signal(signal.SIGTERM)
        cluster.nodes[node].wait()
        bring_back(cluster, node)
        cluster.run("drain", "--node", node, "--undo")
        await_rest(cluster)

    yield
    cluster.start_etcd("backup")  # It knows none of the processes that run now.
    assert "is rebuilt" in cluster.run("recover")
    await_rest(cluster)
    cluster.run("dump", dump)


class Floor:
    def __init__(self, cluster, file):
        self.report = cluster.folder / "report.json"
        options = [file, f"--set=seconds={SECONDS}", "--report", self.report]
        self.process = cluster.start("floor", *options, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        await_trading(self.process)
        self.end = time.monotonic() + SECONDS

    def assert_sound(self):
        said = self.process.communicate()
        assert self.process.returncode == 0, "".join(said)
        report = json.loads(self.report.read_text())
        assert (report["check"]["violations"], report["check"]["final_lists"]) == (0, len(BOOKS))
        assert report["check"]["walks_against_history"] and not report["check"]["history_was_cut"]
        assert report["answers"]["lost"] == 0
        assert any(row["acked_per_s"] for row in report["timeline"][-30:]), "the gateways have stopped trading"


@pytest.mark.long
def test_no_order_is_lost_through_dumps_deaths_restarts_and_restores(deploy, workload, tmp_path):  # noqa: F811
    cluster = deploy(MACHINES)
    await_rest(cluster)
    floor = Floor(cluster, workload())
    for _ in operate(cluster, tmp_path / "regular.dump"):
        if time.monotonic() + SECONDS_FOR_A_STEP > floor.end:  # On a crowded host one floor does not last.
            floor.assert_sound()
            floor = Floor(cluster, workload())
        cluster.trade()
    floor.assert_sound()
    cluster.run("check")

    # The floor has just found that these are the orders which were acknowledged.
    orders = cluster.script(f"walk {book}" for book in BOOKS)
    assert {line.split()[0] for line in orders} == {"entry", "end"}
    gateways = save_under_load(cluster, tmp_path / "last.dump")
    cluster.run("init", "--nodes", MACHINES, *BACK, tmp_path / "last.dump")
    assert cluster.script(f"walk {book}" for book in BOOKS) == orders
    assert_all_acknowledged_is_there(cluster, gateways)
    cluster.assert_whole()
