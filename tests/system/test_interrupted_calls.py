"""What a call has done reaches its caller, even after Ctrl-C or a cancelled task (P40)."""

import asyncio
import contextlib
import importlib
import itertools
import os
import random
import signal
import subprocess
import sys
import threading
import time

import pytest

from harness import DEADLINE_MS, PATIENCE_S, Shell, eventually, send
from test_shell_scripts import overlapped

ORDERS = [(995, n, n, 10) for n in range(3)]
KEY = ORDERS[0][:3]


class Interruption(BaseException):
    """As KeyboardInterrupt, which would end the whole run of tests if it got away."""


@pytest.fixture
def aio(farlist):
    return importlib.import_module("farlist.aio")


def calls_of(farlist):
    """Each takes a client, a book with ORDERS and a list for the listing. `resolve` must give what it does."""
    return {
        "sweep": lambda client, book, listing: book.sweep(995, 25),
        "take": lambda client, book, listing: book.take(995, 4),
        "clear": lambda client, book, listing: book.clear(None, listing),
        "clear_all": lambda client, book, listing: client.clear_all(0, listing),
        "remove": lambda client, book, listing: book.remove(KEY),
        "move": lambda client, book, listing: book.move(KEY, 996, 0),
        "batch": lambda client, book, listing: client.batch([farlist.Cancel(book, KEY)]),
        "cancel_many": lambda client, book, listing: book.cancel_many(order[:3] for order in ORDERS),
    }


def refill(book):
    book.clear()
    book.insert_many(ORDERS)


@contextlib.contextmanager
def striking(*moments):
    """Raises where a signal's handler can: as a function of the package is entered, or a native one returns to it.

    Each moment counts from the one before.
    """
    left = list(moments)

    def strike(frame, event, _):
        if event in ("call", "c_return") and frame.f_globals.get("__package__") == "farlist":
            left[0] -= 1
            if left[0] < 0:
                del left[0]
                raise Interruption

    def rearm(frame, event, _):  # Python takes away a profiler that has raised.
        if left and sys.getprofile() is None:
            sys.setprofile(strike)
        return rearm

    sys.settrace(rearm)
    try:
        yield
    finally:
        sys.settrace(None)
        sys.setprofile(None)


@pytest.mark.filterwarnings("ignore:Exception ignored in. <generator")  # A second strike may meet one's closing.
@pytest.mark.parametrize("again", [(), (0,), (2,)], ids=["once", "twice", "twice_later"])
def test_a_signal_loses_nothing_wherever_it_strikes(farlist, up, again):
    with farlist.connect(up().address, deadline_s=PATIENCE_S) as client:
        book = client.create("a")
        for name, call in calls_of(farlist).items():
            refill(book)
            whole = call(client, book, listed := []), listed, list(book)
            outcomes = set()
            for moment in itertools.count():
                refill(book)
                try:
                    with striking(moment, *again):
                        call(client, book, listing := [])
                    break
                except Interruption as interruption:
                    fills = getattr(interruption, "fills", [])
                    try:
                        told = client.resolve(interruption)
                    except (farlist.NotDone, farlist.Invalid):
                        assert (fills, listing, list(book)) == ([], [], ORDERS), (name, moment)
                        outcomes.add("not done")
                    else:
                        assert (fills + told if name == "sweep" else told, listing, list(book)) == whole, (name, moment)
                        outcomes.add("done")
            assert outcomes == {"done", "not done"}, name


@contextlib.contextmanager
def signalled(once):
    """A real signal, whose handler raises."""

    def handle(*_):
        raise Interruption

    sender = threading.Thread(target=lambda: (once(), os.kill(os.getpid(), signal.SIGUSR1)))
    before = signal.signal(signal.SIGUSR1, handle)
    try:
        with pytest.raises(Interruption) as caught:
            sender.start()
            yield caught
            time.sleep(PATIENCE_S)
    finally:
        sender.join()
        signal.signal(signal.SIGUSR1, before)


def test_calls_in_bulk_tell_which_took_effect(farlist, up):
    cluster, orders = up(memory_mib=64, latency_us=5000), [(n % 1000, n, n, 1) for n in range(200_000)]
    with farlist.connect(cluster.address, deadline_s=PATIENCE_S) as client:
        book = client.create("a")
        with signalled(once=lambda: eventually(book.first)) as caught:
            book.insert_many(orders)
        failed = pytest.raises(farlist.Incomplete, client.resolve, caught.value).value.errors
        assert {entry.id for entry in book} == set(range(len(orders))) - set(failed)


def test_a_doubt_outlives_the_signal_that_hid_its_unknown(farlist, up):
    cluster, quantity = up(transport="tcp", latency_us=5000), 100_000
    cluster.perform(["create a", f"insert a 995 1 7 {quantity}"])
    nodes, taken, doubts = cluster.status()["nodes"], [], []

    def patiently(call):
        def attempt():
            with contextlib.suppress(farlist.Unavailable):
                return [call()]

        return eventually(attempt)[0]

    def take_during_a_pause():
        book = patiently(lambda: client.open("a"))
        patiently(book.first)
        pause = threading.Timer(random.uniform(0, 0.02), send, (signal.SIGSTOP, nodes))
        pause.start()
        connection = client._connection

        class Struck:
            def call(self, requests, receipt):
                connection.call(requests, receipt)
                doubts.extend(reply for reply in receipt.replies if reply[farlist._calls._DOUBT])
                raise Interruption

        client._connection = Struck()
        interruption = pytest.raises(Interruption, book.take, 995, 1).value
        client._connection = connection
        pause.join()
        send(signal.SIGCONT, nodes)
        with contextlib.suppress(farlist.NotDone):
            taken.append(patiently(lambda: client.resolve(interruption)))
        return doubts

    with farlist.connect(cluster.address, deadline_s=0.4) as client:
        eventually(take_during_a_pause)
    assert cluster.script(["find a 995 1 7"]) == [f"ok {quantity - sum(fill.quantity for fill in taken)}"]


def test_resolve_takes_no_other_exception_for_a_call_that_was_not_done(farlist, up):
    with farlist.connect(up().address, deadline_s=PATIENCE_S) as client:
        for other in KeyboardInterrupt(), farlist.Exists(), None:
            pytest.raises(farlist.Invalid, client.resolve, other)


@pytest.mark.parametrize("cancels", [1, 2])
def test_a_cancelled_task_loses_nothing(farlist, aio, up, cancels):
    address = up(latency_us=1000).address

    async def story(plain):
        async with await aio.connect(address, deadline_s=PATIENCE_S) as client:
            book = await client.open("a")
            for name, call in calls_of(farlist).items():
                refill(plain)
                whole = await call(client, book, listed := []), listed, list(plain)
                refill(plain)
                listing, caught = [], []

                async def caller():
                    try:
                        await call(client, book, listing)
                    except asyncio.CancelledError as error:
                        caught.extend([error, getattr(error, "fills", []), list(listing)])

                task = asyncio.create_task(caller())
                for _ in range(cancels):
                    await asyncio.sleep(0)
                    task.cancel()
                await task
                error, fills, listed_by_then = caught
                if cancels == 1:
                    assert listed_by_then == listed and fills == (whole[0] if name == "sweep" else [])
                told = await client.resolve(error)
                assert (fills + told if name == "sweep" else told, listing, list(plain)) == whole, name

    with farlist.connect(address, deadline_s=PATIENCE_S) as blocking:
        asyncio.run(story(blocking.create("a")))


def test_a_timeout_does_not_wait_for_a_take_and_can_be_resolved(aio, up):
    cluster = up()
    cluster.perform(["create a", "insert a 995 1 7 10"])
    nodes = cluster.status()["nodes"]

    async def story():
        async with await aio.connect(cluster.address, deadline_s=PATIENCE_S) as client:
            book = await client.open("a")
            send(signal.SIGSTOP, nodes)
            with pytest.raises(asyncio.TimeoutError) as caught:
                await asyncio.wait_for(book.take(995, 4), 0.05)
            send(signal.SIGCONT, nodes)
            assert await client.resolve(caught.value) == ((995, 1, 7), 4, 6, 0)

    asyncio.run(story())


def test_an_exception_does_not_pass_for_the_one_that_was_being_handled(farlist, up):
    with farlist.connect(up().address, deadline_s=PATIENCE_S) as client:
        refill(book := client.create("a"))
        for moment in itertools.count():
            try:
                with striking(moment):
                    book.take(995, 1)
                pytest.fail("no strike came after the take")
            except Interruption as first:
                with contextlib.suppress(farlist.NotDone, farlist.Invalid):
                    client.resolve(first)
                    with pytest.raises(Interruption) as second, striking(0):
                        book.take(995, 1)
                    break
        assert second.value.__context__ is not None
        pytest.raises(farlist.Invalid, client.resolve, second.value)


@pytest.mark.parametrize("way", ["wait_for", "gather", "wait_for_gather"])
def test_a_cancellation_through_asyncios_own_tasks_loses_nothing(farlist, aio, up, way):
    cluster = up()
    cluster.perform(["create a", "create b", "insert a 995 1 7 10", "insert b 995 1 8 10"])
    nodes = cluster.status()["nodes"]

    async def story():
        async with await aio.connect(cluster.address, deadline_s=PATIENCE_S) as client:
            a, b = await client.open_many(["a", "b"])

            async def caller():
                call = (
                    a.sweep(995, 4)
                    if way == "wait_for"
                    else asyncio.gather(a.sweep(995, 4), a.first(), b.sweep(995, 5))
                )
                try:
                    await (call if way == "gather" else asyncio.wait_for(call, PATIENCE_S))
                except asyncio.CancelledError as error:
                    fills = list(getattr(error, "fills", []))
                    try:
                        return fills + await client.resolve(error)
                    except farlist.Incomplete as several:
                        return fills + [fill for one in several.errors.values() for fill in await client.resolve(one)]

            send(signal.SIGSTOP, nodes)
            task = asyncio.create_task(caller())
            while client._running < (1 if way == "wait_for" else 3):
                await asyncio.sleep(0)
            task.cancel()
            send(signal.SIGCONT, nodes)
            assert [fill.quantity for fill in await task] == ([4] if way == "wait_for" else [4, 5])

    asyncio.run(story())


def test_a_resolve_that_is_to_be_repeated_tells_no_fills(farlist):
    """The sweep had made one fill before it ended in doubt."""
    calls, timeout = farlist._calls, TimeoutError()
    receipt = vars(timeout)[calls.RECEIPT] = calls.Receipt()
    receipt.requests = next(calls.sweep(1, 995, 9, None, False, (0, 0)))
    receipt.replies = [(calls._UNKNOWN, *[0] * 6, calls._FILL.pack(995, 1, 7, 4, 0, 0), 0, 0, 0, 1, 0)]
    steps = calls.resolve(timeout)
    refusals = calls.refusals(next(steps))
    assert not pytest.raises(farlist.Unavailable, steps.send, refusals).value.fills


def interruptible_shell(cluster):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    options = "--deadline-ms", DEADLINE_MS, "--in-flight", 8
    return Shell(cluster.start("shell", *options, through=["env", "--default-signal=INT"], **pipes))


@pytest.mark.parametrize("line, row", [("clear a listing", "entry"), ("sweep a 5000 9000", "fill")])
def test_the_shell_answers_the_update_that_it_has_begun(up, line, row):
    """Its answer is too long for the pipe, so it cannot have been given before the signal."""
    cluster, count = up(memory_mib=16), 5000
    assert set(overlapped(cluster, ["create a", *(f"insert a {n} {1 << 60} 0 1" for n in range(count))])) == {"ok"}
    shell = interruptible_shell(cluster)
    shell.tell(line)
    eventually(lambda: cluster.script([f"find a 0 {1 << 60} 0"]) == ["absent"])
    shell.process.send_signal(signal.SIGINT)
    *rows, last = shell.process.stdout.read().splitlines()
    assert shell.process.wait() == -signal.SIGINT
    assert [one.split()[0] for one in rows] == [row] * count and last.split()[1] == str(count)


def test_ctrl_c_ends_a_shell_that_owes_no_update_and_a_second_ends_any(up):
    cluster = up()
    idle, busy = interruptible_shell(cluster), interruptible_shell(cluster)
    assert idle.ask("create a") == "ok" and busy.ask("count a") == "ok 0"
    send(signal.SIGSTOP, cluster.status()["nodes"])
    idle.process.send_signal(signal.SIGINT)
    assert idle.process.wait(PATIENCE_S) == -signal.SIGINT
    assert busy.ask("nonsense\ninsert a 1 1 1 1").startswith("error invalid")
    eventually(lambda: busy.process.send_signal(signal.SIGINT) or busy.process.poll())
    assert busy.process.returncode == -signal.SIGINT and busy.process.stdout.read() == ""
