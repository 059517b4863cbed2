"""A distant client beside orders that a near one keeps amending."""

import subprocess
import sys

import pytest

import harness
from deployment import group_of, on_machine
from harness import eventually
from test_known_issues import StillThere, known_issue

pytestmark = pytest.mark.long

# Prints its port, and passes on the connections that are redirected to it, 10 ms late each way.
PROXY = """if True:
    import asyncio, socket, struct
    SO_ORIGINAL_DST = 80
    async def carry(source, sink):
        while data := await source.read(1 << 18):
            asyncio.get_running_loop().call_later(0.01, sink.write, data)
    async def join(near_in, near_out):
        target = near_out.get_extra_info("socket").getsockopt(socket.SOL_IP, SO_ORIGINAL_DST, 16)
        port, host = struct.unpack("!2xH4s8x", target)
        far_in, far_out = await asyncio.open_connection(socket.inet_ntoa(host), port)
        await asyncio.gather(carry(near_in, far_out), carry(far_in, near_out))
    async def main():
        server = await asyncio.start_server(join, "127.0.0.1", 0)
        print(server.sockets[0].getsockname()[1], flush=True)
        await server.serve_forever()
    asyncio.run(main())"""


@known_issue
def test_a_distant_client_reads_many_amended_neighbours(nft, up):
    cluster, prices = up(memory_mib=16, transport="tcp"), range(30)
    cluster.perform(["create a", *(f"insert a {price} 0 0 7" for price in prices)])
    proxy = subprocess.Popen([*harness.WRAPPER, sys.executable, "-c", PROXY], stdout=subprocess.PIPE)
    cluster.children.append(proxy)
    rule = f"meta skgid {group_of(0)} ip protocol tcp redirect to :{int(proxy.stdout.readline())}"
    nft(f"table ip far {{ chain out {{ type nat hook output priority -100; {rule}; }}; }}")
    distant = cluster.shell(deadline_ms=2000, through=on_machine(0))
    eventually(lambda: distant.ask("count a") == "ok 30")

    replaces = "\n".join(f"replace a {price} 0 0 7 7" for price in prices)
    feed = subprocess.Popen(["sh", "-c", 'while echo "$0"; do sleep 0.01; done', replaces], stdout=subprocess.PIPE)
    cluster.children.append(feed)
    near = cluster.start("shell", "--in-flight", 64, stdin=feed.stdout, stdout=subprocess.PIPE)
    assert {near.stdout.readline() for _ in range(1000)} == {"ok\n"}
    for _ in range(3):
        if (answer := distant.ask("count a")) != "ok 30":
            assert answer.startswith("error unavailable")
            raise StillThere("a count has failed")
