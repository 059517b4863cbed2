"""Python's calls for batches, and its client for asyncio."""

import asyncio
import ctypes
import importlib
import inspect
import pickle
import re
import shlex
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import PATIENCE_S, command_line, eventually, send


@pytest.fixture
def aio(farlist):
    return importlib.import_module("farlist.aio")


@pytest.fixture
def client(farlist, up):
    with farlist.connect(up().address, deadline_s=PATIENCE_S) as client:
        yield client


def entries(count):
    return [(price - 5, 1, 2, price) for price in range(count)]


def keys(count):
    return [entry[:3] for entry in entries(count)]


def with_client(aio, cluster, story):
    async def run():
        async with await aio.connect(cluster.address, deadline_s=PATIENCE_S) as client:
            await asyncio.wait_for(story(client), PATIENCE_S)

    asyncio.run(run())


@pytest.mark.parametrize("count", [0, 1, 1000])
def test_batches_do_what_single_calls_would(client, count):
    book, copy = client.create("a"), client.create("b")
    book.insert_many(reversed(entries(count)))
    copy.insert_many(book.to_numpy())
    assert list(copy) == entries(count)
    book.replace_many((entry[:3], entry[3], 7) for entry in entries(count))
    book.cancel_many(keys(count)[::2])
    assert book.find_many(keys(count)) == [7 if place % 2 else None for place in range(count)]
    assert client.open_many(["b", "a"]) == [copy, book]
    assert [array.tolist() for array in client.walk_many([copy, book])] == [list(copy), list(book)]
    assert [array.tolist() for array in client.walk_many([copy, copy], limit=3)] == [entries(count)[:3]] * 2


def test_a_batch_goes_on_past_failures_and_then_names_them(farlist, client):
    book = client.create("a")
    book.insert((0, 1, 2), 5)
    failure = pytest.raises(farlist.Incomplete, book.insert_many, entries(200)).value
    assert list(failure.errors) == [5] and isinstance(failure.errors[5], farlist.Exists)
    assert "1 of 200 calls failed" in str(pickle.loads(pickle.dumps(failure)))
    assert list(book) == entries(200)
    assert pytest.raises(farlist.Incomplete, book.replace_many, [((0, 1, 2), 9, 9)]).value.errors[0].value == 5
    assert pytest.raises(farlist.Incomplete, client.open_many, ["b", "a"]).value.results == [None, book]


def test_a_batch_with_a_bad_argument_changes_nothing(farlist, up, client):
    book = client.create("a")
    pytest.raises(farlist.Invalid, book.insert_many, [*entries(100), (0, 0, 0, -1)])
    pytest.raises(TypeError, book.insert_many, [*entries(100), (9.95, 0, 0, 0)])
    pytest.raises(ValueError, book.insert_many, keys(3))
    pytest.raises(TypeError, client.open_many, "a")
    for name in "a\0", "a" * 33, "a" * 100, "":
        pytest.raises(farlist.Invalid, client.open, name)
    with farlist.connect(up().address, deadline_s=PATIENCE_S) as elsewhere:
        pytest.raises(farlist.Invalid, elsewhere.walk_many, [book])
    assert not book


def test_a_batch_gives_up_on_a_cluster_that_answers_nothing(farlist, up):
    cluster = up()
    cluster.perform(["create a"])

    def opened():
        try:
            return [client.open("a")]
        except farlist.Unavailable:  # On a crowded host, a short deadline may pass.
            return None

    with farlist.connect(cluster.address, deadline_s=0.5) as client:
        (book,) = eventually(opened)
        nodes = cluster.status()["nodes"]
        send(signal.SIGSTOP, nodes)
        # A deadline for each 64 would take a quarter of an hour.
        errors = pytest.raises(farlist.Incomplete, book.find_many, keys(100_000)).value.errors
        assert len(errors) == 100_000 and {type(error) for error in errors.values()} == {farlist.Unavailable}
        assert list(pytest.raises(farlist.Incomplete, client.walk_many, [book]).value.errors) == [0]
        send(signal.SIGCONT, nodes)


def test_ctrl_c_stops_a_batch_and_leaves_a_beginning_of_it(farlist, up):
    program = """if True:
        import farlist, os, signal, sys, threading
        signal.signal(signal.SIGINT, signal.default_int_handler)
        book = farlist.connect(sys.argv[1], deadline_s=60).create("a")
        def interrupt():
            while not book:
                pass
            os.kill(os.getpid(), signal.SIGINT)
        threading.Thread(target=interrupt).start()
        try:
            book.insert_many((n * 7919 % 1000, 0, n, 0) for n in range(200_000))
        except KeyboardInterrupt:
            ids = sorted(entry.id for entry in book)
            sys.exit(ids != list(range(len(ids))))
        sys.exit(2)"""
    command = [sys.executable, "-c", program, up(memory_mib=64, latency_us=2000).address]
    subprocess.run(command, cwd=Path(farlist.__file__).parents[1], check=True)


def test_calls_for_one_key_do_not_use_up_each_others_deadlines(farlist, up):
    """64 of them take longer than a deadline."""
    with farlist.connect(up(latency_us=25_000).address, deadline_s=3) as client:
        book = client.create("a")
        book.insert((1, 2, 3), 0)
        book.replace_many(((1, 2, 3), n, n + 1) for n in range(70))
        assert book.find((1, 2, 3)) == 70


def test_a_call_does_not_overtake_a_short_batch_that_repeats_its_key(aio, up):
    async def story(client):
        book, key = await client.create("a"), (1, 2, 3)
        await book.insert(key, 0)
        calls = book.replace_many((key, n, n + 1) for n in range(5)), book.remove(key)
        assert await asyncio.gather(*calls) == [None, 5]

    with_client(aio, up(), story)


def test_a_batch_goes_on_while_another_thread_keeps_the_gil(farlist, up):
    cluster, count = up(latency_us=10_000), 3200
    keeping_the_gil = ctypes.PyDLL(None).system
    look = shlex.join(command_line("shell", "--cluster", cluster.address, "--deadline-ms", 60_000))
    awaiting = f"for _ in $(seq 300); do echo count a | {look} | grep -q 'ok {count}' && exit; sleep 0.1; done; exit 1"
    with farlist.connect(cluster.address, deadline_s=60) as client, ThreadPoolExecutor(1) as pool:
        book = client.create("a")
        inserting = pool.submit(book.insert_many, entries(count))
        eventually(lambda: cluster.script(["first a"]) != ["absent"])
        assert keeping_the_gil(awaiting.encode()) == 0
        inserting.result()


def test_only_a_few_large_batches_begin_at_once_and_other_calls_pass_the_rest(farlist, aio, up):
    async def story(client):
        books, ends = [await client.create(f"book{n}") for n in range(20)], []

        async def note(call, name):
            await call
            ends.append(name)

        batches = [client.batch([farlist.Insert(book, key, 1) for key in keys(256)]) for book in books]
        queued = client.stats()["calls_queued"]
        await asyncio.gather(*(note(batch, "batch") for batch in batches), note(client.open("book0"), "open"))
        assert client.stats()["calls_queued"] - queued >= 12 and ends[-1] == "batch"
        assert [await book.count() for book in books] == [256] * 20

    with_client(aio, up(memory_mib=16), story)


def test_both_clients_have_the_same_calls(farlist, aio):
    def calls(kind):
        return {name: inspect.signature(call).parameters for name, call in vars(kind).items() if name[0] != "_"}

    assert calls(aio.List) == calls(farlist.List) and calls(aio.Client) == calls(farlist.Client)
    assert inspect.signature(aio.connect).parameters == inspect.signature(farlist.connect).parameters


def test_each_call_can_be_awaited(farlist, aio, up, transport):
    async def story(client):
        book = await client.create("a")
        await asyncio.gather(*(book.insert(entry[:3], entry[3]) for entry in entries(200)))
        await book.insert_many(entries(300)[200:])
        await book.insert_many([])
        assert [entry async for entry in book] == (await book.to_numpy()).tolist() == entries(300)
        await book.replace((0, 1, 2), 5, 6)
        await book.replace_many([((0, 1, 2), 6, 7)])
        assert await book.find((0, 1, 2)) == 7
        await book.cancel((-5, 1, 2))
        await book.cancel_many([(-4, 1, 2)])
        assert await book.find_many(keys(3)) == [None, None, 2] and await book.first() == (-3, 1, 2, 2)
        assert await client.open_many(await client.names()) == [await client.create("a", exist_ok=True)]
        assert len((await client.walk_many([book]))[0]) == 298 and client.stats()["messages"]
        with pytest.raises(farlist.Absent):
            await book.cancel((-5, 1, 2))
        with pytest.raises(farlist.NoSuchList):
            await client.open("b")

    with_client(aio, up(transport=transport), story)


def test_calls_for_a_key_do_not_overtake_a_long_batch(aio, up):
    async def story(client):
        book, last = await client.create("a"), keys(1000)[-1]
        calls = book.insert_many(entries(1000)), book.find(last), book.cancel(last), book.insert(last, 7)
        tasks = [asyncio.create_task(call) for call in calls]
        await asyncio.sleep(0)
        tasks.pop(1).cancel()
        await asyncio.gather(*tasks)
        assert await book.find(last) == 7
        await asyncio.gather(book.cancel_many(keys(1000)), book.insert_many(reversed(entries(1000))))
        assert (await book.to_numpy()).tolist() == entries(1000)

    with_client(aio, up(), story)


def test_the_loop_runs_while_calls_wait_and_one_may_be_cancelled(aio, up, transport):
    cluster = up(transport=transport)
    nodes = cluster.status()["nodes"]

    async def story(client):
        book = await client.create("a")
        await book.insert((1, 2, 3), 4)
        send(signal.SIGSTOP, nodes)
        waiting = asyncio.create_task(book.find((1, 2, 3)))
        with pytest.raises(asyncio.TimeoutError):
            await asyncio.wait_for(book.find_many(keys(1000)), 0.1)
        assert not waiting.done()
        send(signal.SIGCONT, nodes)
        assert await waiting == 4

    with_client(aio, cluster, story)


def test_closing_lets_open_calls_end_and_refuses_later_ones(farlist, aio, up, tmp_path):
    cluster = up()

    async def story(client):
        book = await client.create("a")
        with pytest.raises(ValueError, match="another event loop"):
            await asyncio.to_thread(asyncio.run, book.first())
        inserting = asyncio.create_task(book.insert_many(entries(500)))
        reopening = asyncio.create_task(client.create("a", exist_ok=True))
        await asyncio.sleep(0)
        await asyncio.gather(client.close(), client.close(), inserting, reopening)
        with pytest.raises(ValueError, match="closed"):
            await book.first()
        with pytest.raises(farlist.CannotConnect):
            await aio.connect(tmp_path / "nothing")

    with_client(aio, cluster, story)
    assert cluster.script(["walk a"])[-1] == "end 500"


def test_the_python_in_the_guide_runs(farlist, up):
    guide, cluster = (Path(__file__).parents[2] / "docs/library.md").read_text(), up()
    for code in re.findall("```python\n(.*?)```", guide, re.DOTALL):
        command = [sys.executable, "-c", code.replace("/tmp/book", cluster.address)]
        subprocess.run(command, cwd=Path(farlist.__file__).parents[1], check=True)
