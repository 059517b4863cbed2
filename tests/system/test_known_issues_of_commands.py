"""Known issues of the commands, and those that show only in some timings. See test_known_issues.py."""

import subprocess
import sys
import time
from pathlib import Path

import pytest

from deployment import deploy, outlast_leases  # noqa: F401
from harness import eventually
from stall import resume, stall  # noqa: F401
from test_known_issues import StillThere, known_issue, within_ten_seconds
from test_slow_etcd import way_to_etcd  # noqa: F401

pytestmark = pytest.mark.long
# For a bug that must show within some time, which a crowded host can keep it from doing.
timed_known_issue = pytest.mark.xfail(strict=False, raises=StillThere, reason="a known issue")


def outcome(command):
    said = command.communicate()[1]
    return command.returncode, said


@known_issue
def test_an_embedded_directory_that_was_replaced_by_an_old_copy_is_rebuilt(up):
    local = up()
    local.perform(["create book"])
    file = Path((Path(local.address) / "directory").read_text())
    subprocess.run(["cp", file, file.with_suffix(".old")], check=True)
    local.run("drain", "--node", 0)
    file.with_suffix(".old").rename(file)
    local.start("recover").wait()
    code, said = outcome(local.start("shell", stdin=subprocess.DEVNULL, stderr=subprocess.PIPE))
    if code != 0:
        assert "gone back" in said
        raise StillThere("no new client can reach the lists")
    assert local.script(["count book"]) == ["ok 0"]


@timed_known_issue
def test_the_last_machine_serves_an_idle_client_beside_a_slow_etcd(way_to_etcd, deploy):  # noqa: F811
    def answers_after_rests():
        return {time.sleep(1) or gateway.ask(f"find list{number} 0 0 0").split()[0] for number in range(3)}

    pair = deploy(2, neighbours=(0, 1))
    pair.kill(1)
    pair.assert_whole()
    gateway = pair.gateway(deadline_ms=2000)
    eventually(lambda: answers_after_rests() == {"ok"})
    way_to_etcd.delay_s = 0.25
    if answers_after_rests() != {"ok"}:
        raise StillThere("a call has failed")


@timed_known_issue
def test_two_of_three_machines_serve_without_etcd(deploy):  # noqa: F811
    trio = deploy(3, neighbours=(0, 1, 2))
    gateway = trio.gateway(deadline_ms=2000)
    trio.kill(2)
    trio.trade()
    trio.await_mirrors()
    eventually(lambda: gateway.ask("find list0 0 0 0") == "ok 0")
    trio.etcd.kill()
    outlast_leases()
    if not within_ten_seconds(lambda: gateway.ask("find list0 0 0 0") == "ok 0"):
        trio.start_etcd()
        eventually(lambda: gateway.ask("find list0 0 0 0") == "ok 0")
        raise StillThere("calls were served only once etcd was back")


@timed_known_issue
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
        try:
            for order in range(50_000, 0, -1000):
                book.insert((1000, order, 1), 1)
        except (farlist.Unavailable, farlist.Unknown) as error:
            raise StillThere("an insert has failed") from error


@timed_known_issue
def test_a_save_that_is_killed_while_it_stops_the_nodes_can_be_run_again(up, tmp_path):
    def has_ended(node):
        try:
            with open(f"/proc/{node['pid']}/stat") as stat:
                return ") Z" in stat.read()
        except OSError:
            return True

    cluster = up(nodes=8, memory_mib=32)
    cluster.perform(["create a", "insert a 1 2 3 4"])
    nodes, down = cluster.status()["nodes"], cluster.start("down", "--save", tmp_path / "dump")
    while down.poll() is None and sum(map(has_ended, nodes)) < 2:
        pass
    down.kill()
    was_killed = down.wait() != 0
    assert up(restore=tmp_path / "dump").script(["find a 1 2 3"]) == ["ok 4"]
    if was_killed and cluster.start("down", "--save", tmp_path / "dump").wait() != 0:
        raise StillThere("the second run is refused")
