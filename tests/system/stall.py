"""Holds a command up at a chosen step, as a slow disk or a suspended terminal might."""

import os
import signal
import subprocess
from pathlib import Path

import pytest

from harness import PATIENCE_S, eventually, thread_states


@pytest.fixture(scope="session")
def stall(tmp_path_factory):
    """Starts a command, and gives it once it has stopped `at` a call and a part of a path (stall.cc)."""
    library = tmp_path_factory.mktemp("stall") / "stall.so"
    subprocess.check_call(["g++", "-shared", "-fPIC", "-o", library, Path(__file__).with_suffix(".cc")])

    def start(cluster, *words, at, after="", skip=0):
        variables = {"LD_PRELOAD": str(library), "STALL_CALL": at[0], "STALL_FILE": at[1], "STALL_AFTER": after}
        variables["STALL_SKIP"] = str(skip)
        command = cluster.start(*words, env=os.environ | variables, stderr=subprocess.PIPE)
        eventually(lambda: command.poll() is not None or thread_states(command.pid) == {"T"})
        assert command.poll() is None, command.stderr.read()
        return command

    return start


def resume(command):
    """Lets it run to its end. Gives its exit status and its stderr."""
    command.send_signal(signal.SIGCONT)
    said = command.communicate(timeout=PATIENCE_S)[1]
    return command.returncode, said
