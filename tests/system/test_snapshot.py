"""A node whose machine is put back to a snapshot of itself answers nothing from that old memory.

No machine is restored. The test gives a real node what a restore leaves it with: old regions, a lease that has not run
out, idle connections that still work, and a beat that its witnesses have long passed.
"""

import os
from pathlib import Path

from deployment import NAMES, ask_all, deploy  # noqa: F401
from test_twins import lock_of, outrun

MIB = 1 << 20


def regions_of(node):
    """The address and size of the one mapping that holds them."""
    found = []
    for line in Path(f"/proc/{node.pid}/maps").read_text().splitlines():
        span, rights, _, _, _, *name = line.split()
        begin, end = (int(edge, 16) for edge in span.split("-"))
        if rights == "rw-p" and not name and 4 * MIB < end - begin <= 4 * MIB + os.sysconf("SC_PAGESIZE"):
            found.append((begin, end - begin))
    [regions] = found
    return regions


def test_a_node_that_is_put_back_gives_no_stale_answer_and_exits(deploy):  # noqa: F811
    cluster = deploy(3)
    node = cluster.nodes[0]
    gateways = [cluster.gateway(deadline_ms=100) for _ in range(6)]
    cluster.end_janitor_at_rest()
    address, size = regions_of(node)
    with open(f"/proc/{node.pid}/mem", "r+b", buffering=0) as memory:
        snapshot = os.pread(memory.fileno(), size, address)
        price = cluster.trade()
        cluster.freeze(0, 1, 2)
        assert os.pwrite(memory.fileno(), snapshot, address) == size
    outrun(0, [lock_of(process) for process in cluster.nodes.values()])

    cluster.thaw(0)  # Alone, so that nobody tells it what has happened.
    finds = [f"find {name} {price} 0 0" for name in NAMES]
    assert all(answer.startswith("error unavailable") for answer in ask_all(gateways, finds))

    cluster.thaw(1, 2)
    for answer in ask_all(gateways, finds):
        assert answer == f"ok {price}" or answer.startswith("error unavailable"), answer
    assert node.wait() == 2 and "was restored" in cluster.log_of(0)
    cluster.start_janitor()
    cluster.assert_whole()
