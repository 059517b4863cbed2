"""Known issues in which something comes late, or not at all. See test_known_issues.py."""

import asyncio
import subprocess
import time

import pytest

from apart import OWN_PIDS, fail_if_namespaces_are_required
from harness import PATIENCE_S, PROGRAM, eventually
from test_asyncio_waits import aio, run  # noqa: F401
from test_etcd_disks import floor  # noqa: F401
from test_known_issues import StillThere, known_issue

pytestmark = pytest.mark.long


@known_issue
def test_a_parted_member_of_etcd_shows_before_the_next_write(floor):  # noqa: F811
    def states():
        return sorted(member["state"] for member in cluster.status()["etcd"]["members"])

    cluster = floor(listed=2, running=1)
    cluster.janitor.kill()  # It would write.
    cluster.janitor.wait()
    cluster.keep_disk("copy")
    cluster.come_back(1, "copy")
    before = states()
    cluster.write_unheard(0, node=0)
    eventually(lambda: states() == ["down", "up"])
    if before == ["up", "up"]:
        raise StillThere("both members showed as up until one had a write")


@known_issue
def test_a_call_behind_a_long_batch_ends_by_its_deadline(farlist, aio, up):  # noqa: F811
    cluster, key, deadline_s = up(latency_us=20_000), (995, 1, 7), 2
    allowed_s = deadline_s + 4 * 0.6  # The promises allow four timeouts more.
    cluster.perform(["create a", "insert a 995 1 7 100", "insert a 1 0 0 100"])
    keys = [(996, n, n) for n in range(64 * 200)]  # They take 200 round trips or more.

    async def time_of(call):
        began = time.monotonic()
        try:
            await call
        except farlist.Unavailable:
            pass
        return time.monotonic() - began

    async def story():
        async with await aio.connect(cluster.address, deadline_s=deadline_s) as client:
            book = await client.open("a")
            calls = book.find_many([*keys, key]), book.find(key), book.find((1, 0, 0))
            _, behind_s, beside_s = await asyncio.gather(*map(time_of, calls))
        if behind_s > allowed_s:
            assert beside_s < behind_s
            raise StillThere(f"the call took {behind_s:.1f} s, and one for another key {beside_s:.1f} s")

    run(story())


@known_issue
def test_a_new_client_is_served_while_dev_shm_is_full(tmp_path):
    """The cluster has a small /dev/shm of its own, and ends with its pid namespace.

    Several clients stay connected at once, since one could get the memory of a client that has left.
    """
    apart = ["unshare", *OWN_PIDS, "sh", "-ec"]
    mount = "mount -t tmpfs -o size=128m tmpfs /dev/shm"
    if subprocess.run([*apart, mount], capture_output=True).returncode != 0:
        fail_if_namespaces_are_required("this host allows no mount namespace")
        pytest.skip("making a mount namespace needs root")
    script = f"""{mount}
        ask() {{ (echo "$1"; sleep ${{3-0}}) | "$0" shell --cluster cluster --deadline-ms $2 2>&1 | tail -1; }}
        "$0" up --cluster cluster --nodes 3 --memory-mib 4 >&2
        ask "create a" 30000
        head -c 128M /dev/zero >/dev/shm/filler || echo full
        for client in $(seq 8); do ask "count a" 2000 5 & done | sort | head -1  # An error sorts before "ok".
        rm /dev/shm/filler
        ask "count a" 30000"""
    said = subprocess.check_output([*apart, script, PROGRAM], cwd=tmp_path, text=True, timeout=PATIENCE_S)
    created, filled, meanwhile, afterwards = said.splitlines()
    assert (created, filled, afterwards) == ("ok", "full", "ok 0")
    if meanwhile != "ok 0":
        raise StillThere(meanwhile)
