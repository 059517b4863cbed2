"""What `replay` makes of rows whose outcome the cluster has not told."""

import re
import signal
import subprocess
import time

import pytest

from harness import send
from test_dump import forged

UNTIL_RESOLVES_GIVE_UP_S = 19  # A deadline, 15 s of resolves, and the rest of the last.


@pytest.mark.long
def test_a_row_that_is_in_effect_does_not_count_as_failed(up, tmp_path):
    cluster, entries = up(memory_mib=32, transport="tcp", latency_us=5000), 100
    names = [f"book{n:03}" for n in range(100)]
    (tmp_path / "dump").write_bytes(forged(*((name.encode(), entries, range(entries)) for name in names)))
    cluster.run("restore", tmp_path / "dump")
    keys = [(name, price) for price in range(entries) for name in names]
    rows = (f"{n * 200_000},0,{name},cancel,{price},0,0,\n" for n, (name, price) in enumerate(keys))
    (tmp_path / "trace").write_text("at_ns,gateway,list,op,price,time,id,value\n" + "".join(rows))
    nodes, watcher = cluster.status()["nodes"], cluster.shell()
    replay = cluster.start("replay", tmp_path / "trace", "--speed", 1, "--gateways", 1, stderr=subprocess.PIPE)
    while replay.poll() is None and watcher.ask(f"find {names[0]} {entries // 3} 0 0") != "absent":
        pass
    send(signal.SIGSTOP, nodes)
    time.sleep(UNTIL_RESOLVES_GIVE_UP_S)
    send(signal.SIGCONT, nodes)
    failed = re.search(r"(\d+) rows? failed", replay.communicate()[1])
    left = sum(int(line.removeprefix("ok")) for line in cluster.script([f"count {name}" for name in names]))
    assert left == (int(failed[1]) if failed else 0)
