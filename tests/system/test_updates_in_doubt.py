"""The tools that load lists repeat no update whose reply was lost."""

import subprocess
import time

import pytest

from deployment import group_of, on_machine
from harness import DEADLINE_MS
from test_dump import forged

DEADLINE_S = 2


def dump_of(names, entries):
    return forged(*((name.encode(), entries, range(entries)) for name in names))


def trace_of(names, entries):
    rows = (f"0,0,{name},insert,{price},0,0,{price}\n" for price in range(entries) for name in names)
    return ("at_ns,gateway,list,op,price,time,id,value\n" + "".join(rows)).encode()


@pytest.mark.parametrize(
    "command, make_file, lists, entries",
    [("restore", dump_of, 64, 800), ("restore", dump_of, 400, 15), ("replay", trace_of, 200, 15)],
    ids=["runs", "single_inserts", "rows"],
)
def test_cancelled_orders_stay_gone_though_their_loader_heard_no_reply(
    nft, up, tmp_path, command, make_file, lists, entries
):
    cluster, names = up(memory_mib=32, transport="tcp", latency_us=1000), [f"book{n:03}" for n in range(lists)]
    (tmp_path / "file").write_bytes(make_file(names, entries))

    def script(lines):
        text = "".join(line + "\n" for line in lines).encode()
        return cluster.run("shell", "--deadline-ms", DEADLINE_MS, "--in-flight", 64, stdin=text).splitlines()

    def orders():
        found, name = set(), 0
        for line in script(f"walk {name}" for name in names):
            if line.startswith("entry"):
                found.add((name, line))
            else:
                assert line.startswith("end")
                name += 1
        return found

    script(f"create {name}" for name in names)
    nft("add table inet t; add chain inet t arriving { type filter hook input priority 0; }")
    nft("add chain inet t leaving { type filter hook output priority 0; }")
    nft(f"add rule inet t leaving meta skgid {group_of(0)} ct mark set 1")
    watcher = cluster.shell()
    loader = cluster.start(command, tmp_path / "file", through=on_machine(0), stdout=subprocess.DEVNULL)
    while loader.poll() is None and int(watcher.ask(f"count {names[0]}").split()[1]) < entries // 3:
        pass
    nft("add rule inet t arriving ct mark 1 ct direction reply drop")
    heal_at = time.monotonic() + DEADLINE_S + 0.7
    time.sleep(0.3)
    cancelled = orders()
    cleared = int(script(["clear *"])[0].removeprefix("ok"))
    time.sleep(max(0, heal_at - time.monotonic()))
    nft("flush chain inet t arriving")
    loader.wait()
    left = orders()
    assert cancelled and not cancelled & left
    # On a crowded machine the cut may outlast the loader's patience.
    assert loader.returncode == 2 or (loader.returncode == 0 and cleared + len(left) == lists * entries)
