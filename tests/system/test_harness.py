"""What the fault tests rely on in their own tools."""

import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from harness import send, thread_states

# Its threads share one processor, and the first, which takes the signals, has the least claim to it.
SLOW_TO_TAKE_SIGNALS = """
import os, threading, time
os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
for _ in range(20):
    threading.Thread(target=time.sleep, args=(600,)).start()
os.nice(19)
print(flush=True)
time.sleep(600)
"""


@pytest.mark.parametrize(("fate", "halted"), [(signal.SIGSTOP, "T"), (signal.SIGKILL, "ZX")], ids=["frozen", "killed"])
def test_no_thread_is_left_running_once_a_signal_has_been_sent(fate, halted):
    for _ in range(5):
        with subprocess.Popen([sys.executable, "-c", SLOW_TO_TAKE_SIGNALS], stdout=subprocess.PIPE) as process:
            try:
                process.stdout.readline()
                send(fate, [{"pid": process.pid}])
                assert set() < thread_states(process.pid) <= set(halted)
            finally:
                process.kill()


def test_nobody_else_is_given_the_port_of_a_node_that_runs_apart(up):
    lowest, highest = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    for node in up(apart=True, transport="tcp").status()["nodes"]:
        port = int(node["endpoint"].rpartition(":")[2])
        assert not lowest <= port <= highest
        with socket.socket(type=socket.SOCK_DGRAM) as rival, pytest.raises(OSError):
            rival.bind(("127.0.0.1", port))


def test_only_a_test_that_fails_keeps_its_logs(tmp_path):
    tests = """if True:
        import pytest
        @pytest.mark.parametrize("passes", [True, False])
        def test_it(tmp_path, passes):
            (tmp_path / "e0/member/wal").mkdir(parents=True)
            (tmp_path / "e0/member/wal/0.wal").touch()
            (tmp_path / f"{passes}.log").touch()
            assert passes"""
    (tmp_path / "test_it.py").write_text(tests)
    line = [sys.executable, "-m", "pytest", "-p", "conftest", f"--basetemp={tmp_path}/kept", tmp_path / "test_it.py"]
    assert subprocess.run(line, cwd=Path(__file__).parent).returncode == 1
    assert [file.name for file in (tmp_path / "kept").rglob("*.*")] == ["False.log"]
