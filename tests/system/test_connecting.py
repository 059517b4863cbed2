"""`connect` beside slow machines, in a forked child, and with too few files."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from apart import fail_if_namespaces_are_required, unshare_command
from deployment import deploy  # noqa: F401
from harness import PATIENCE_S
from test_known_issues import within_ten_seconds


@pytest.mark.long
def test_a_client_connects_if_the_council_answers_within_its_deadline(deploy):  # noqa: F811
    trio = deploy(3)
    trio.freeze(0, 1)
    shell = trio.start("shell", "--deadline-ms", 60_000, stdin=subprocess.DEVNULL, stderr=subprocess.PIPE)
    within_ten_seconds(lambda: shell.poll() is not None)
    trio.thaw(0, 1)
    assert (shell.communicate()[1], shell.returncode) == ("", 0)


@pytest.mark.long
def test_a_child_can_connect_though_a_thread_was_resolving_a_name(farlist, tmp_path):
    """A pipe in the place of resolv.conf keeps that thread inside the resolver's lock."""
    if os.geteuid() != 0 or not unshare_command():
        fail_if_namespaces_are_required("this user can have no mounts of its own")
        pytest.skip("this user can have no mounts of its own")
    program = """if True:
        import contextlib, farlist, os, signal, socket, subprocess, sys, threading
        def connect():
            with contextlib.suppress(farlist.CannotConnect):
                farlist.connect("etcd://localhost:1/a")
        subprocess.run(["mount", "--bind", sys.argv[1], "/etc"], check=True)
        threading.Thread(target=connect, daemon=True).start()
        with open("/etc/resolv.conf", "w"):
            os.unlink("/etc/resolv.conf")
            if os.fork() == 0:
                signal.alarm(15)
                with socket.create_server(("127.0.0.1", 0)) as server:
                    url = f"etcd://localhost:{server.getsockname()[1]}/a"
                    threading.Thread(target=farlist.connect, args=[url], daemon=True).start()
                    server.accept()
                    os._exit(0)
            print(os.waitstatus_to_exitcode(os.wait()[1]), flush=True)
            os._exit(0)"""
    (tmp_path / "hosts").write_text("127.0.0.1 localhost\n")
    os.mkfifo(tmp_path / "resolv.conf")
    command = [*unshare_command(), sys.executable, "-c", program, tmp_path]
    ended = int(subprocess.check_output(command, cwd=Path(farlist.__file__).parents[1], timeout=PATIENCE_S))
    assert ended == 0


def test_a_client_that_is_out_of_files_blames_no_machine(deploy):  # noqa: F811
    cluster, pipes = deploy(5), {name: subprocess.PIPE for name in ("stdin", "stdout", "stderr")}
    for files in range(5, 40):
        shell = cluster.start("shell", through=["prlimit", f"--nofile={files}"], **pipes)
        said = shell.communicate()[1]
        assert shell.returncode == 0 or "open files" in said.splitlines()[-1], (files, said)
    assert shell.returncode == 0
