"""The known issues that take real processes. Only `StillThere` counts as the expected failure."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from apart import fail_if_namespaces_are_required, unshare_command
from harness import PATIENCE_S, eventually
from test_founding import cluster  # noqa: F401
from test_succession import Newcomer, found_and_kill_node_0, reboot_node_0


class StillThere(Exception):
    pass


known_issue = pytest.mark.xfail(strict=True, raises=StillThere, reason="a known issue")


def within_ten_seconds(holds):
    """A janitor needs a fraction of that, unless it has to call the roll, which takes four."""
    give_up = time.monotonic() + 10
    while not (held := holds()) and time.monotonic() < give_up:
        time.sleep(0.2)
    return held


@known_issue
@pytest.mark.long
def test_without_a_janitor_a_node_comes_back_after_a_reboot(cluster, tmp_path):  # noqa: F811
    reboot_node_0(cluster)
    newcomer = Newcomer(cluster, tmp_path, 0)
    if newcomer.waits() and not within_ten_seconds(newcomer.has_served):
        cluster.start("janitor")
        eventually(newcomer.has_served)
        raise StillThere("the node served only once a janitor had come")


@known_issue
@pytest.mark.long
def test_without_a_janitor_homes_get_their_mirrors_back(cluster, tmp_path):  # noqa: F811
    found_and_kill_node_0(cluster)
    eventually(Newcomer(cluster, tmp_path, 0).has_served)
    if not within_ten_seconds(lambda: cluster.status()["homes_without_mirror"] == 0):
        cluster.start("janitor")
        cluster.await_mirrors()
        raise StillThere("the mirrors came back only once a janitor had come")


@known_issue
@pytest.mark.long
def test_a_child_can_connect_though_a_thread_was_resolving_a_name(farlist, tmp_path):
    """A pipe in the place of resolv.conf keeps that thread inside the resolver's lock."""
    if os.geteuid() != 0 or not unshare_command():
        fail_if_namespaces_are_required("this user can have no mounts of its own")
        pytest.skip("this user can have no mounts of its own")
    program = """if True:
        import contextlib, farlist, os, signal, subprocess, sys, threading
        def connect():
            with contextlib.suppress(farlist.CannotConnect):
                farlist.connect("etcd://localhost:1/a")
        subprocess.run(["mount", "--bind", sys.argv[1], "/etc"], check=True)
        threading.Thread(target=connect, daemon=True).start()
        with open("/etc/resolv.conf", "w"):
            os.unlink("/etc/resolv.conf")
            if os.fork() == 0:
                signal.alarm(15)
                connect()
                os._exit(0)
            print(os.waitstatus_to_exitcode(os.wait()[1]), flush=True)
            os._exit(0)"""
    (tmp_path / "hosts").write_text("127.0.0.1 localhost\n")
    os.mkfifo(tmp_path / "resolv.conf")
    command = [*unshare_command(), sys.executable, "-c", program, tmp_path]
    ended = int(subprocess.check_output(command, cwd=Path(farlist.__file__).parents[1], timeout=PATIENCE_S))
    if ended == -signal.SIGALRM:
        raise StillThere("the child hangs")
    assert ended == 0
