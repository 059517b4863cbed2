"""`down --save`, and the way back under the same name."""

import concurrent.futures
import itertools
import signal
import subprocess
import time

import pytest

from deployment import NAMES, deploy, pids  # noqa: F401
from harness import eventually, inserts, is_running, send, walk_lines
from stall import stall  # noqa: F401
from test_dump import forged
from test_twins import lock_of

BACK = ("--memory-mib", 4, "--relay-columns", 0, "--restore")


class Gateway:
    """Inserts, and cancels every other entry again, until a call fails."""

    def __init__(self, cluster, name):
        self.shell, self.name = cluster.shell(deadline_ms=3000), name
        self.resting, self.in_doubt = set(), None
        assert self.shell.ask(f"create {name}") == "ok"

    def trade(self):
        for price in itertools.count():
            cancels = price % 2 and len(self.resting) > 300
            self.in_doubt = min(self.resting) if cancels else price
            line = f"cancel {self.name} {self.in_doubt} 0 0" if cancels else inserts(self.name, [price])[0]
            if (answer := self.shell.ask(line)) != "ok":
                return answer.split()[1]
            self.resting ^= {self.in_doubt}


def save_under_load(cluster, file):
    gateways = [Gateway(cluster, f"busy{number}") for number in range(3)]
    with concurrent.futures.ThreadPoolExecutor() as pool:
        ends = [pool.submit(gateway.trade) for gateway in gateways]
        try:
            eventually(lambda: all(len(gateway.resting) > 300 for gateway in gateways))
            assert not any(end.done() for end in ends)
            cluster.run("down", "--save", file)
            assert {end.result() for end in ends} <= {"unavailable", "unknown", "lost", "disconnected"}
        finally:
            for gateway in gateways:
                gateway.shell.process.kill()
    return gateways


def assert_all_acknowledged_is_there(cluster, gateways):
    for gateway in gateways:
        entries, _ = cluster.shell().walk(gateway.name)
        assert {entry[0] for entry in entries} ^ gateway.resting <= {gateway.in_doubt}


@pytest.mark.sanitized
def test_a_cluster_in_a_folder_is_saved_while_gateways_trade(up, transport, tmp_path):
    cluster = up(transport=transport)
    nodes = cluster.status()["nodes"]
    gateways = save_under_load(cluster, tmp_path / "dump")
    assert not any(is_running(node["pid"]) for node in nodes)
    cluster.run("up", "--nodes", 3, *BACK, tmp_path / "dump")
    assert_all_acknowledged_is_there(cluster, gateways)


def test_a_deployment_comes_back_though_a_machine_slept_through_its_shutdown(deploy, tmp_path):  # noqa: F811
    cluster = deploy(4)
    sleeper = cluster.gateway(deadline_ms=500)
    asleep = pids([sleeper.process, cluster.start("janitor", stderr=subprocess.DEVNULL)])
    cluster.await_status(lambda status: len(status["janitors"]) == 2)
    send(signal.SIGSTOP, asleep)
    cluster.freeze(3)
    cluster.await_protection()
    gateways = save_under_load(cluster, tmp_path / "dump")
    assert "no such cluster" in cluster.run("status", exits=2)

    cluster.run("init", "--nodes", 3, *BACK, tmp_path / "dump")
    cluster.thaw(3)
    send(signal.SIGCONT, asleep)
    assert all(sleeper.ask(f"cancel {name} 0 0 0").startswith("error") for name in NAMES[:3])
    cluster.await_status(lambda s: len(s["nodes"]) == 4 and len(s["janitors"]) == 2 and s["health"] == "healthy")
    assert_all_acknowledged_is_there(cluster, gateways)
    cluster.trade()
    cluster.assert_whole()


def test_after_a_power_cut_the_last_dump_is_restored_under_the_old_name(deploy, tmp_path):  # noqa: F811
    cluster = deploy(3)
    cluster.run("dump", tmp_path / "dump")
    for node in cluster.nodes.values():
        lock_of(node).unlink()
    cluster.kill(0, 1, 2)
    cluster.start_etcd()
    for node in range(3):
        cluster.start_node(node)
    eventually(lambda: all("Waiting" in cluster.log_of(node) for node in range(3)))
    assert "farlist down" in cluster.run("init", "--nodes", 3, *BACK, tmp_path / "dump", exits=2)
    assert "--give-up-data" in cluster.run("down", exits=2)
    cluster.run("down", "--give-up-data")
    cluster.run("init", "--nodes", 3, *BACK, tmp_path / "dump")
    cluster.assert_whole()
    cluster.await_status(lambda status: status["health"] == "healthy")


def test_nodes_that_are_told_to_stop_end_once_the_cluster_is_saved(deploy, tmp_path):  # noqa: F811
    cluster = deploy(3)
    cluster.run("down", "--save", tmp_path / "dump")
    for node in cluster.nodes.values():
        node.send_signal(signal.SIGTERM)
    eventually(lambda: all(node.poll() is not None for node in cluster.nodes.values()))


def fill(cluster):
    cluster.perform(["create a", *inserts("a", range(2000))])


def kill_a_save(stall, cluster, file):  # noqa: F811
    """At its first write of entries, when every home is closed."""
    down = stall(cluster, "down", "--save", file, at=("write", ".draft"))
    down.kill()
    assert down.wait() == -signal.SIGKILL and "Trading stops" in down.stderr.read()


def save_to_a_small_disk(cluster, file, on_overflow):
    """The trial file fits, and the dump does not."""
    through = ["env", f"--{on_overflow}-signal=XFSZ", "prlimit", "--fsize=1000", "--core=0"]
    down = cluster.start("down", "--save", file, through=through, stderr=subprocess.PIPE)
    return down.communicate()[1], down.returncode


@pytest.mark.parametrize("on_overflow", ["ignore", "default"])
def test_a_save_that_fails_leaves_the_cluster_serving(up, tmp_path, on_overflow):
    cluster = up(transport="tcp", directory="etcd")
    fill(cluster)
    for file in tmp_path / "missing/dump", tmp_path, "", f"{cluster.address}/etcd/dump":
        assert "Nothing changed" in cluster.run("down", "--save", file, exits=2)
    said, code = save_to_a_small_disk(cluster, tmp_path / "dump", on_overflow)
    assert code == 2 and "serves again" in said
    cluster.perform(["cancel a 0 0 0"])
    cluster.await_tidy(1999)


def test_a_save_that_is_cut_short_keeps_all_out_through_a_failover_until_it_is_undone(
    up, stall, tmp_path  # noqa: F811
):
    cluster = up(nodes=4, transport="tcp", directory="etcd")
    fill(cluster)
    gateway = cluster.shell(deadline_ms=200)
    eventually(lambda: gateway.walk("a")[1] == "end 2000")
    kill_a_save(stall, cluster, tmp_path / "dump")
    send(signal.SIGKILL, cluster.status()["nodes"][:1])
    cluster.await_mirrors()
    assert all(gateway.ask(f"cancel a {price} 0 0").startswith("error unavailable") for price in range(0, 2000, 400))
    assert "being shut down" in cluster.run("shell", exits=2)
    assert "--undo" in cluster.run("status", "--health", exits=1)

    cluster.run("down", "--undo")
    eventually(lambda: gateway.ask("cancel a 0 0 0") in ("ok", "absent"))
    assert cluster.script(["walk a"]) == walk_lines(range(1, 2000))
    cluster.await_tidy(1999)


def test_a_cluster_that_cannot_take_the_lists_does_not_stay_up(up, tmp_path):
    cluster = up(memory_mib=16)
    cluster.perform(["create a", *inserts("a", range(50_000))])
    cluster.run("down", "--save", tmp_path / "dump")
    assert "stopped again" in cluster.run("up", "--nodes", 3, *BACK, tmp_path / "dump", exits=2)
    assert "missing" in cluster.run("up", "--nodes", 3, *BACK, tmp_path / "missing", exits=2)
    assert "no cluster" in cluster.run("status", exits=2)


def test_the_last_machine_is_saved(deploy, tmp_path):  # noqa: F811
    cluster = deploy(2)
    cluster.add_witness()
    cluster.freeze(1)
    cluster.assert_whole()
    cluster.run("down", "--save", tmp_path / "dump")
    cluster.thaw(1)
    cluster.run("init", "--nodes", 2, *BACK, tmp_path / "dump")
    cluster.assert_whole()


def test_no_client_gets_into_a_cluster_whose_restore_was_cut_short(up, tmp_path):
    cluster = up()
    cluster.perform(["create a", *inserts("a", range(20_000))])
    cluster.run("down", "--save", tmp_path / "dump")
    starter = cluster.start("up", "--nodes", 3, "--latency-us", 20_000, *BACK, tmp_path / "dump")

    def take_a_step():
        starter.send_signal(signal.SIGCONT)
        time.sleep(0.1)
        send(signal.SIGSTOP, pids([starter]))
        return cluster.run("shell", exits=2)

    eventually(take_a_step, lambda said: "being restored" in said)
    starter.kill()
    assert "being restored" in cluster.run("down", "--save", tmp_path / "dump", exits=2)
    cluster.run("down", "--give-up-data")
    cluster.run("up", "--nodes", 3, *BACK, tmp_path / "dump")
    assert cluster.script(["count a"]) == ["ok 20000"]


def test_an_undo_that_was_suspended_does_not_open_what_a_later_save_has_closed(up, stall, tmp_path):  # noqa: F811
    cluster = up(latency_us=20_000)
    (tmp_path / "first").write_bytes(forged((b"a", 100, range(100))))
    cluster.run("restore", tmp_path / "first")
    gateway = cluster.shell(deadline_ms=2000)
    eventually(lambda: gateway.walk("a")[1] == "end 100")

    def close():
        kill_a_save(stall, cluster, tmp_path / "dump")

    def suspend_an_undo():
        """Gives nothing if it has ended between two looks."""
        close()
        undo = cluster.start("down", "--undo")
        while undo.poll() is None:
            send(signal.SIGSTOP, pids([undo]))
            if "being reopened" in cluster.run("status", "--json"):
                return undo
            undo.send_signal(signal.SIGCONT)
            time.sleep(0.005)
        return None

    undo = eventually(suspend_an_undo)
    cluster.run("down", "--undo")
    close()
    undo.send_signal(signal.SIGCONT)
    assert undo.wait() == 2
    assert gateway.ask("cancel a 0 0 0").startswith("error unavailable")
    cluster.run("down", "--save", tmp_path / "dump")
    assert (tmp_path / "dump").read_bytes() == (tmp_path / "first").read_bytes()


@pytest.mark.long
def test_a_fallback_that_slept_through_the_closing_takes_no_update(up, stall, tmp_path):  # noqa: F811
    cluster = up(nodes=2)
    fill(cluster)
    gateway = cluster.shell(deadline_ms=1000)
    eventually(lambda: gateway.walk("a")[1] == "end 2000")
    survivor, sleeper = cluster.status()["nodes"]
    send(signal.SIGSTOP, [sleeper])
    eventually(lambda: cluster.start("dump", tmp_path / "dump").wait() == 0)
    kill_a_save(stall, cluster, tmp_path / "dump")
    send(signal.SIGKILL, [survivor])
    send(signal.SIGCONT, [sleeper])
    cluster.restart(survivor["id"])
    for _ in range(6):
        assert gateway.ask("cancel a 0 0 0").startswith("error unavailable")
    cluster.run("down", "--undo")
    assert cluster.script(["walk a"]) == walk_lines(range(2000))
