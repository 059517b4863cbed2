"""One client's bulk work fails no call of another, though it ends at the worst moment."""

import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.long


def test_a_death_in_a_mass_replace_fails_no_insert_of_another_client(up, farlist, tmp_path):
    program = """if True:
        import asyncio, sys, farlist.aio
        async def main():
            async with await farlist.aio.connect(sys.argv[1], deadline_s=30) as client:
                book = await client.open("book")
                calls = [asyncio.ensure_future(book.replace((1000, i, 0), 5, 6)) for i in range(50_000)]
                await asyncio.wait([calls[25_000]])
                print("halfway", flush=True)
                await asyncio.gather(*calls, return_exceptions=True)
        asyncio.run(main())"""
    quick = up(memory_mib=16)
    quick.perform(["create book", *(f"insert book 1000 {order} 0 5" for order in range(50_000))])
    quick.run("down", "--save", tmp_path / "orders")
    slow = up(memory_mib=64, latency_us=4000, restore=tmp_path / "orders")
    with farlist.connect(slow.address) as client:
        book = client.open("book")
        command = [sys.executable, "-c", program, slow.address]
        gateway = subprocess.Popen(command, cwd=Path(farlist.__file__).parents[1], stdout=subprocess.PIPE)
        slow.children.append(gateway)
        assert gateway.stdout.readline()
        gateway.kill()
        gateway.wait()
        for order in range(50_000, 0, -1000):
            book.insert((1000, order, 1), 1)
        assert book.count() == 50_050
