"""No wait of the client for asyncio goes on for ever."""

import asyncio
import contextlib
import importlib
import signal
import sys
import time

import pytest

from harness import PATIENCE_S, send


@pytest.fixture
def aio(farlist):
    return importlib.import_module("farlist.aio")


def run(story):
    """As `asyncio.run`, which would wait for ever for a task that hangs."""
    with contextlib.closing(asyncio.new_event_loop()) as loop:
        task = loop.create_task(story)
        loop.run_until_complete(asyncio.wait([task], timeout=PATIENCE_S))
    assert task.done(), "it hangs"
    task.result()


class Interrupted:
    """A native connection of which one call raises as it returns, which is where a signal's handler runs."""

    def __init__(self, connection, name):
        self.connection, self.name = connection, name

    def __getattr__(self, name):
        def call(*arguments):
            result = getattr(self.connection, name)(*arguments)
            if result and name == self.name:
                self.name = None
                raise InterruptedError
            return result

        return call


@pytest.mark.parametrize("where, failures", [("poll", 0), ("submit", 1)])
def test_an_exception_from_a_signal_loses_no_other_reply_and_lets_the_client_close(aio, up, where, failures):
    async def story():
        client = await aio.connect(up().address, deadline_s=PATIENCE_S)
        book = await client.create("a")
        client._connection = Interrupted(client._connection, where)
        ends = await asyncio.gather(*(book.insert((n, 0, 0), 1) for n in range(16)), return_exceptions=True)
        assert ends.count(None) == 16 - failures and client._connection.name is None
        await client.close()

    run(story())


def test_a_call_can_be_cancelled_though_an_exception_from_a_signal_struck_as_it_was_woken(aio, up):
    async def story():
        async with await aio.connect(up().address, deadline_s=PATIENCE_S) as client:
            loop, struck = asyncio.get_running_loop(), []
            call_soon = loop.call_soon

            def strike(callback, *arguments, **options):
                if not struck and sys._getframe(1).f_code.co_filename == aio.__file__:
                    struck.append(callback)
                    raise InterruptedError
                return call_soon(callback, *arguments, **options)

            loop.call_soon = strike
            call = asyncio.create_task(client.create("a"))
            while not struck:
                await asyncio.sleep(0.01)
            call.cancel()
            await asyncio.wait([call])
            assert call.cancelled()

    run(story())


def test_no_exception_from_a_signal_strands_the_calls_behind_a_batch(aio, up):
    """It strikes at the first entry of a function of the client's after the batch's end, then at the second, ..."""
    keys = [(995, n, n) for n in range(65)]

    async def strikes(book, entries_left):
        has_ended = False

        def strike(frame, event, _):
            nonlocal has_ended, entries_left
            has_ended |= frame.f_code.co_name == "ends_unanswered"
            if (
                has_ended
                and event == "call"
                and aio.__file__ in (frame.f_code.co_filename, frame.f_back.f_code.co_filename)
            ):
                if (entries_left := entries_left - 1) < 0:
                    raise InterruptedError

        calls = [asyncio.create_task(call) for call in (book.find_many(keys), book.find_many(keys[:1]))]
        sys.setprofile(strike)
        await asyncio.wait(calls[:1])
        await asyncio.sleep(0.01)
        sys.setprofile(None)
        calls[1].cancel()  # As `asyncio.run` would. The program may then still make calls to tidy up.
        await asyncio.gather(*calls, return_exceptions=True)
        assert await book.find_many(keys[:1]) == [None]
        return entries_left < 0

    async def story():
        async with await aio.connect(up().address, deadline_s=PATIENCE_S) as client:
            book, entries = await client.create("a"), 0
            while await strikes(book, entries):
                entries += 1
            assert entries > 3

    run(story())


def test_the_wait_behind_a_batch_counts_towards_a_deadline(farlist, aio, up):
    cluster, keys = up(), [(995, n, n) for n in range(65)]
    cluster.perform(["create a"])
    nodes = cluster.status()["nodes"]

    async def outcome(call):
        try:
            return await call
        except farlist.Error as error:
            return type(error)

    async def story():
        async with await aio.connect(cluster.address, deadline_s=0.3) as client:
            while (book := await outcome(client.open("a"))) is farlist.Unavailable:
                pass
            send(signal.SIGSTOP, nodes)
            calls = [book.find_many(keys), *(book.insert(keys[0], n) for n in range(30))]
            tasks = [asyncio.create_task(outcome(call)) for call in calls]
            for _ in range(5):  # Deadlines, as the library counts them.
                await outcome(book.find((1, 2, 3)))
            ends = [task.result() if task.done() else None for task in tasks[1:]]
            send(signal.SIGCONT, nodes)
        assert ends == [farlist.Unavailable] * 30

    run(story())


def test_calls_wait_out_a_batch_that_is_being_served(aio, up):
    cluster, key, deadline_s = up(latency_us=20_000), (995, 1, 7), 4
    cluster.perform(["create a", "insert a 995 1 7 100"])
    keys = [(996, n, n) for n in range(64 * 200)]  # They take 200 round trips or more, which is a deadline.

    async def story():
        async with await aio.connect(cluster.address, deadline_s=deadline_s) as client:
            book = await client.open("a")
            found, *_ = await asyncio.gather(book.find_many([*keys, key]), book.cancel(key), book.insert(key, 5))
            assert found[-1] == 100 and await book.find(key) == 5

    run(story())


def test_the_calls_behind_a_batch_overlap_once_it_has_ended(aio, up):
    """Otherwise a busy client's line would never end. Each call shares one key with the next."""
    keys = [(995, n, n) for n in range(65)]

    async def story():
        async with await aio.connect(up(latency_us=20_000).address, deadline_s=PATIENCE_S) as client:
            book = await client.create("a")
            calls = [asyncio.create_task(book.find_many(some)) for some in (keys, *zip(keys, keys[1:30]))]
            await calls[20]
            assert not client._last_for_key
            await asyncio.gather(*calls)

    run(story())


def test_a_busy_loop_refuses_no_call_behind_a_batch_that_was_served(aio, up):
    keys = [(995, n, n) for n in range(65)]

    async def load(book):
        await book.find_many(keys)
        time.sleep(2)  # As if to pack the next batch.

    async def story():
        async with await aio.connect(up().address, deadline_s=2) as client:
            book = await client.create("a")
            assert await asyncio.gather(load(book), book.find_many(keys[:1])) == [None, [None]]

    run(story())
