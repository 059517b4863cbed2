"""The network parts and the wall clock jumps, while shells trade."""

import glob
import os
import subprocess
import time
from pathlib import Path

import pytest

import harness
from traffic import Traffic

pytestmark = pytest.mark.long


@pytest.mark.parametrize("directory", ["embedded", "etcd"])
@pytest.mark.parametrize(
    "dropped", [["dport", "sport"], ["dport"], ["sport"]], ids=["both ways", "deaf", "dumb"]
)
def test_every_machine_is_cut_off_and_healed_in_turn(nft, up, dropped, directory):
    cluster = up(apart=True, transport="tcp", directory=directory)
    nft("add table inet t; add chain inet t c { type filter hook input priority 0; }")
    with Traffic(cluster) as traffic:
        for node in cluster.status()["nodes"]:
            port = node["endpoint"].rpartition(":")[2]
            nft("; ".join(f"add rule inet t c tcp {end} {port} drop" for end in dropped))
            traffic.await_progress()
            assert cluster.await_mirrors()["nodes"][node["id"]]["state"] == "down"
            nft("flush chain inet t c")
            traffic.await_progress()
            cluster.await_share(node["id"])


def remove_faketime_files(cluster):
    """libfaketime leaves two behind each process that is killed. A running one does not miss them."""
    status = cluster.status()
    servers = [process["pid"] for process in status["nodes"] + status["janitors"]]
    for pid in servers + [child.pid for child in cluster.children]:
        for name in "faketime_shm", "sem.faketime_sem":
            Path(f"/dev/shm/{name}_{pid}").unlink(missing_ok=True)


def test_the_wall_clock_jumps_a_year_each_way(up, transport, tmp_path, monkeypatch, request):
    offset, draft = tmp_path / "offset", tmp_path / "draft"

    def jump(days):
        draft.write_text(f"{days:+}d\n")
        os.replace(draft, offset)
        seen = int(subprocess.check_output([*harness.WRAPPER, "date", "+%s"]))
        assert round((seen - time.time()) / 86400) == days

    settings = [f"FAKETIME_TIMESTAMP_FILE={offset}", "FAKETIME_NO_CACHE=1", "DONT_FAKE_MONOTONIC=1"]
    [library] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    monkeypatch.setattr(harness, "WRAPPER", ["env", f"LD_PRELOAD={library}", *settings])
    jump(0)
    cluster = up(transport=transport)
    request.addfinalizer(lambda: remove_faketime_files(cluster))
    with Traffic(cluster) as traffic:
        for days in 365, -365, 0:
            jump(days)
            traffic.await_progress(calls=1000)
