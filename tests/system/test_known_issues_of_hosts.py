"""Known issues of what shares a host with farlist: forks, full memory and floods. See test_known_issues.py."""

import contextlib
import multiprocessing
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest

from apart import OWN_PIDS, fail_if_namespaces_are_required
from harness import PATIENCE_S, PROGRAM, eventually, free_address
from test_hosts import shared_files
from test_known_issues import StillThere, known_issue
from test_known_issues_of_commands import timed_known_issue
from test_metrics import flood

pytestmark = pytest.mark.long


def run_beside_children(farlist, steps, *arguments):
    """Gives what the steps print. Each `fork()` leaves a child that only waits for the program's end."""
    program = f"""if True:
        import farlist, os, sys
        end, keeper = os.pipe()
        def fork():
            if os.fork() == 0:
                os.close(keeper)
                os.read(end, 1)
                os._exit(0)
        def connect(**options):
            return farlist.connect(sys.argv[1], deadline_s={PATIENCE_S}, **options)
        {steps}"""
    line = [sys.executable, "-c", program, *arguments]
    return subprocess.check_output(line, cwd=Path(farlist.__file__).parents[1], text=True).strip()


@known_issue
def test_a_forked_child_does_not_keep_its_parents_port_for_metrics(farlist, up):
    steps = """
        connect(metrics_listen=sys.argv[2]).close()
        with connect(metrics_listen=sys.argv[2]):
            fork()
        try:
            connect(metrics_listen=sys.argv[2]).close()
        except Exception as error:
            print(error)"""
    if complaint := run_beside_children(farlist, steps, up().address, free_address()):
        assert "cannot serve metrics" in complaint
        raise StillThere(complaint)


@known_issue
def test_a_forked_child_does_not_keep_its_parents_shared_memory(farlist, up):
    cluster, clients = up(), 20

    def mib_taken_by_clients_that(step):
        before = sum(file.stat().st_blocks for file in shared_files(cluster))
        steps = f"""
        for _ in range({clients}):
            with connect() as client:
                client.names()
                {step}"""
        run_beside_children(farlist, steps, cluster.address)
        return (sum(file.stat().st_blocks for file in shared_files(cluster)) - before) // 2048

    usual, with_children = mib_taken_by_clients_that("pass"), mib_taken_by_clients_that("fork()")
    if with_children > usual + clients:
        raise StillThere(f"{clients} clients that came and went took {with_children} MiB, and not {usual}")


@known_issue
def test_homes_get_their_mirrors_back_while_dev_shm_is_full(tmp_path):
    """The cluster has a small /dev/shm of its own, and ends with its pid namespace."""
    apart = ["unshare", *OWN_PIDS, "sh", "-ec"]
    mount = "mount -t tmpfs -o size=256m tmpfs /dev/shm"
    if subprocess.run([*apart, mount], capture_output=True).returncode != 0:
        fail_if_namespaces_are_required("this host allows no mount namespace")
        pytest.skip("making a mount namespace needs root")
    read = "import json, sys; s = json.load(sys.stdin)"
    script = f"""{mount}
        show() {{ "$0" status --cluster cluster --json | {sys.executable} -c "{read}; print($1)"; }}
        is_mended() {{ [ "$(show "s['nodes'][0]['homes'] + s['homes_without_mirror']")" = 0 ]; }}
        "$0" up --cluster cluster --nodes 4 --memory-mib 16 >&2
        node=$(show "s['nodes'][0]['pid']")
        head -c 256M /dev/zero >/dev/shm/filler || echo full
        kill -KILL $node
        sleep 8
        is_mended && echo mended || echo waiting
        rm /dev/shm/filler
        until is_mended; do sleep 0.2; done"""
    said = subprocess.check_output([*apart, script, PROGRAM], cwd=tmp_path, text=True, timeout=2 * PATIENCE_S)
    filled, meanwhile = said.split()
    assert filled == "full"
    if meanwhile != "mended":
        raise StillThere("the repairs waited for room")


@contextlib.contextmanager
def flooded(address, core):
    attempts = multiprocessing.RawValue("q")
    stranger = multiprocessing.get_context("fork").Process(target=flood, args=(address, b"", attempts))
    stranger.start()
    try:
        os.sched_setaffinity(stranger.pid, [core])
        eventually(lambda: attempts.value > 1000)
        yield
    finally:
        stranger.kill()
        stranger.join()


@timed_known_issue
def test_a_flood_of_connections_leaves_a_client_on_the_nodes_core_half_of_its_rate(up):
    cluster = up(transport="tcp")
    cluster.perform(["create a"])
    shell, nodes = cluster.shell(), cluster.status()["nodes"]
    cores = sorted(os.sched_getaffinity(0))
    for pid in shell.process.pid, *(node["pid"] for node in nodes):
        subprocess.run(["taskset", "--all-tasks", "-pc", str(cores[0]), str(pid)], stdout=subprocess.DEVNULL)

    def calls_in_two_seconds():
        calls, until = 0, time.monotonic() + 2
        while time.monotonic() < until:
            assert [shell.ask("insert a 1 0 0 0"), shell.ask("cancel a 1 0 0")] == ["ok", "ok"]
            calls += 2
        return calls

    host, port = nodes[0]["endpoint"].rsplit(":", 1)
    before = calls_in_two_seconds()
    with flooded((host, int(port)), cores[-1]):
        meanwhile = calls_in_two_seconds()
    if meanwhile < before / 2:
        raise StillThere(f"it made {meanwhile} calls, and not {before}")
