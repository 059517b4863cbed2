"""A known issue of the calls that go in steps. See test_known_issues.py."""

import select
import signal
import time

import pytest

from harness import eventually, send
from test_dump import forged
from test_known_issues import StillThere, known_issue


def has_answered(shell):
    return select.select([shell.process.stdout], [], [], 0)[0]


@known_issue
@pytest.mark.long
@pytest.mark.parametrize("call", ["clear", "drop"])
def test_a_long_call_that_ended_unknown_can_be_resolved(up, tmp_path, call):
    """All nodes pause once it has begun to take effect."""
    cluster, entries = up(memory_mib=16, latency_us=10_000), 10_000
    (tmp_path / "dump").write_bytes(forged((b"a", entries, range(entries))))
    cluster.run("restore", tmp_path / "dump")
    nodes, watcher, caller = cluster.status()["nodes"], cluster.shell(), cluster.shell(deadline_ms=2000)
    eventually(lambda: caller.ask("find a 0 0 0").startswith("ok"))
    caller.tell(f"{call} a")
    if call == "clear":
        time.sleep(0.7)  # A find among its cancelled entries would outlast it.
    else:
        eventually(lambda: has_answered(caller) or not watcher.ask("find a 0 0 0").startswith("ok"))
    send(signal.SIGSTOP, nodes)
    answer = caller.hear()
    send(signal.SIGCONT, nodes)
    if not answer.startswith("error unknown"):
        pytest.skip(f"the pause did not come in the midst of the call: {answer}")
    verdict = eventually(lambda: caller.ask("resolve"), lambda said: not said.startswith("error unavailable"))
    if not verdict.startswith("ok"):
        raise StillThere(verdict)
