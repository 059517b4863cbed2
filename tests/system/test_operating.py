"""Starting, watching and stopping a cluster on one machine."""

import json
import os
import re
import signal
import subprocess
import time
from pathlib import Path

import pytest

import harness
from harness import Cluster, command_line, eventually, farlist, inserts, is_running, process_fields, send


def processes_of(status):
    return status["nodes"] + status["janitors"] + status["etcd_members"]


def shared_memory_of(cluster):
    return Path(cluster.address, "shm-name").read_text() + "*"


def processes_that_name(folder):
    def names_it(file):
        try:
            return os.fsencode(folder) in file.read_bytes()
        except OSError:
            return False

    return [file for file in Path("/proc").glob("[0-9]*/cmdline") if names_it(file)]


def test_every_command_has_help_with_an_example():
    assert re.fullmatch(r"farlist \d+\.\d+\.\d+\n", farlist("--version"))
    commands = re.findall(r"^  (\w+) ", farlist("--help").partition("Subcommands:")[2], re.M)
    assert {"up", "status", "shell", "down"} <= set(commands)
    for command in commands:
        assert f"  farlist {command} " in farlist(command, "--help")


@pytest.mark.parametrize(
    "arguments, complaint",
    [
        ("up", "--nodes"),
        ("up --nodes 1", "2 machines"),
        ("up --nodes 4 --machines 1", "2 machines"),
        ("up --nodes 3 --machines 4", "machines"),
        ("up --nodes -3", "whole number"),
        ("up --nodes 3 --memory-mib 0", "--memory-mib"),
        ("up --nodes 3 --latency-us -1", "latency"),
        ("up --nodes 3 --latency-us nan", "latency"),
        ("up --nodes 3 --transport rdma", "--transport"),
        ("up --nodes 4000 --memory-mib 16000", "this needs"),
        ("status", "no cluster"),
        ("shell", "no cluster"),
        ("restart --node 0", "no cluster"),
    ],
)
def test_bad_input_is_refused_in_words(tmp_path, arguments, complaint):
    assert complaint in Cluster(tmp_path).run(*arguments.split(), exits=2)
    assert not any(tmp_path.iterdir())


@pytest.mark.sanitized
def test_status_counts_entries_and_spreads_one_list_over_the_nodes(up, transport):
    cluster = up(nodes=6, machines=3, transport=transport)
    cluster.perform(["create a", *inserts("a", range(20_000))])
    cluster.await_tidy(live=20_000)
    status = cluster.status()
    nodes, slots = status["nodes"], status["slots"]
    assert [(n["id"], n["machine"], n["state"]) for n in nodes] == [(i, f"m{i % 3}", "up") for i in range(6)]
    assert all(is_running(process["pid"]) for process in processes_of(status))
    assert sum(node["live_entries"] for node in nodes) == 20_000
    assert sum(node["live_entries"] > 0 for node in nodes) >= 3
    assert all(node["verbs"] > 0 for node in nodes)
    assert slots["total"] == slots["live"] + slots["awaiting_reuse"] + slots["free"]
    assert "20000" in cluster.run("status")


def test_status_of_a_large_cluster_counts_exactly_without_reading_every_claim(up):
    cluster = up(nodes=4, memory_mib=128)
    cluster.perform(["create a", *inserts("a", range(1000))])
    cluster.await_tidy(live=1000)
    before, after = cluster.status(), cluster.status()
    exact = json.loads(cluster.run("status", "--json", "--exact"))
    assert not after["counts_estimated"]
    assert (after["slots"], after["index_pages"]["total"]) == (exact["slots"], exact["index_pages"]["total"])
    verbs = [sum(node["verbs"] for node in status["nodes"]) for status in (before, after, exact)]
    assert verbs[1] - verbs[0] < (verbs[2] - verbs[1]) / 2


@pytest.mark.parametrize("directory", ["embedded", "etcd"])
def test_files_are_private_and_down_leaves_nothing_even_of_stopped_processes(up, directory):
    cluster = up(directory=directory)
    shared = shared_memory_of(cluster)
    for file in [Path(cluster.address), *Path(cluster.address).iterdir(), *Path("/dev/shm").glob(shared)]:
        assert file.stat().st_mode & 0o077 == 0, file
    processes = processes_of(cluster.status())
    send(signal.SIGSTOP, processes)
    cluster.run("down")
    assert not any(is_running(process["pid"]) for process in processes)
    assert not any(Path("/dev/shm").glob(shared))


def test_a_cluster_outlives_a_logout_that_deletes_its_shared_memory(up, transport, tmp_path):
    cluster = up(transport=transport, janitors=0)
    assert cluster.script(["create a", "insert a 1 0 0 7"]) == ["ok", "ok"]
    files = list(Path("/dev/shm").glob(shared_memory_of(cluster)))
    assert len(files) >= 3
    for file in files:
        file.unlink()
    assert cluster.script(["insert a 1 0 0 7", "insert a 2 0 0 8"]) == ["exists", "ok"]
    cluster.run("dump", tmp_path / "dump")
    send(signal.SIGKILL, cluster.status()["nodes"][:1])
    cluster.run("restart", "--node", 0)
    assert cluster.script(["insert a 2 0 0 8"]) == ["exists"]


def test_down_spares_a_process_that_has_inherited_a_pid(up):
    cluster = up()
    send(signal.SIGKILL, cluster.status()["janitors"])
    stranger = subprocess.Popen(["sleep", "600"])
    cluster.children.append(stranger)
    record = Path(cluster.address, "processes/janitor-0")
    host, _, started = record.read_text().split()
    record.write_text(f"{host} {stranger.pid} {started}")
    cluster.run("down")
    assert stranger.poll() is None


def test_a_running_cluster_keeps_its_folder_and_a_dead_one_does_not(up):
    cluster, neighbour = up(), up()
    for each in cluster, neighbour:
        each.perform(["create a"])
    assert "is running" in cluster.run("up", "--nodes", 3, exits=2)
    assert "still running" in cluster.run("restart", "--node", 1, exits=2)
    assert "no node 7" in cluster.run("restart", "--node", 7, exits=2)
    assert cluster.script(["create a"]) == ["exists"]
    send(signal.SIGKILL, processes_of(cluster.status()))
    cluster.run("up", "--nodes", 2, "--memory-mib", 4)
    cluster.perform(["create a"])


@pytest.mark.parametrize(
    "limit, remedy",
    [("nofile=20", "-Hn"), ("nproc=20", "-Hu"), ("fsize=1000000", "-Hf"), ("as=1000000000", "-Hv")],
)
def test_a_soft_limit_is_raised_and_a_hard_one_reported(up, tmp_path, monkeypatch, limit, remedy):
    monkeypatch.setattr(harness, "WRAPPER", ["prlimit", f"--{limit}"])
    assert f"ulimit {remedy}" in Cluster(tmp_path).run("up", "--nodes=3", exits=2)
    assert not any(tmp_path.iterdir())
    monkeypatch.setattr(harness, "WRAPPER", ["prlimit", f"--{limit}:"])
    up(nodes=24, transport="tcp").perform(["create a"])


@pytest.mark.parametrize("limit", ["nofile", "fsize", "as"])  # nproc counts the user's other work too.
def test_what_a_refusal_asks_for_is_enough(up, tmp_path, monkeypatch, transport, limit):
    too_little = 20 if limit == "nofile" else 10**9
    monkeypatch.setattr(harness, "WRAPPER", ["prlimit", f"--{limit}={too_little}"])
    options = ["--nodes=3", "--memory-mib=4", f"--transport={transport}"]
    needed = re.search(r"needs (\d+)", Cluster(tmp_path).run("up", *options, exits=2))[1]
    monkeypatch.setattr(harness, "WRAPPER", ["prlimit", f"--{limit}={needed}"])
    up(transport=transport).perform(["create a"])


def test_a_start_that_fails_says_why_and_leaves_nothing(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))
    assert "cannot run etcd" in Cluster(tmp_path).run("up", "--nodes=3", "--directory=etcd", exits=2)
    assert [file.name for file in tmp_path.iterdir()] == ["logs"]


def test_a_start_that_is_interrupted_leaves_nothing(tmp_path):
    line = command_line("up", "--cluster", tmp_path, "--nodes=3", "--directory=etcd")
    with subprocess.Popen(line) as starting:
        eventually((tmp_path / "processes/etcd-0").exists)
        starting.terminate()
    if starting.returncode == 0:  # It was too quick for us.
        Cluster(tmp_path).run("down")
    assert not processes_that_name(tmp_path)


def test_an_idle_cluster_reports_its_use_of_the_processor(up, transport, capsys):
    """The aim is under 5% of a core. That is speed, so it is shown and not asserted."""
    seconds = 3
    cluster = up(nodes=8, memory_mib=None, transport=transport)
    cluster.perform(["create a", *inserts("a", range(1000))])
    cluster.await_tidy(live=1000)
    processes = processes_of(cluster.status())

    def ticks():  # In user and in kernel mode.
        return sum(int(n) for process in processes for n in process_fields(process["pid"])[11:13])

    time.sleep(seconds)  # Janitors slow down only once nothing has changed for a while.
    before = ticks()
    time.sleep(seconds)
    share = (ticks() - before) / os.sysconf("SC_CLK_TCK") / seconds
    with capsys.disabled():
        print(f" [8 idle nodes on {transport} and their janitors: {share:.1%} of a core] ", end="")


@pytest.mark.long
def test_a_thousand_nodes_start_and_serve(up):
    cluster = up(nodes=1000, machines=200)
    cluster.perform(["create a", *inserts("a", range(1000))])
    cluster.await_status(lambda status: [node["state"] for node in status["nodes"]] == ["up"] * 1000)
