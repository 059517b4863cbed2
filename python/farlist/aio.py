"""The client for asyncio. Each call means what the blocking one of its name does.

    async with await farlist.aio.connect("/tmp/book") as client:
        asks = await client.create("ACME.asks", exist_ok=True)
        await asyncio.gather(*(asks.insert((995, 1, n), 100) for n in range(64)))

A call that is cancelled, as by a timeout, may still take effect, as after `Unknown`. Pass
its CancelledError, or the TimeoutError that came of it, to `resolve`. A sweep, and a clear
with `cancelled`, first go on to their end, unless they are cancelled again. The
CancelledError then has the sweep's `fills`, and `cancelled` is filled.

If it has cancelled a `gather`, or several calls of a TaskGroup, `resolve` raises `Incomplete`,
whose `errors` have an `Unknown` for each update. asyncio drops the results of the calls that
had ended by then, so keep those in each call's own task.

Of a cancelled `_many` call, no more begin. A call for a key of an open `_many` call
waits for that, within its deadline.
"""

from __future__ import annotations

import asyncio
import functools
import math
import os
import sys
import threading
from collections import deque
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from contextvars import Context
from typing import Any, TypeVar

from . import _calls, _cancels, _native, _values
from ._calls import Receipt
from ._lists import BaseList, number_of, records_of, walks_of
from ._values import LEAST_KEY, AnyEntry, AnyKey, Array, Changes, Entry, Level, Taken
from .errors import Error
from .steps import Step, packed

__all__ = ["Client", "List", "connect"]

T = TypeVar("T")

_WAITING_SHARE = 0.75  # Of its deadline, for which a call may wait to begin, as in the library.
_ENDING_POLL_S = 0.001


class List(BaseList["Client"]):
    """As `farlist.List`, but without `in`, and always true, since those cannot wait."""

    async def insert(self, key: AnyKey, value: int, account: int = 0) -> None:
        await self._client._run(_calls.insert(self._id, key, value, account))

    async def insert_many(self, entries: Iterable[AnyEntry] | Array) -> None:
        await self._client._run(_calls.insert_many(self._id, entries))

    async def cancel(self, key: AnyKey) -> None:
        await self._client._run(_calls.cancel(self._id, key))

    async def cancel_many(self, keys: Iterable[AnyKey]) -> None:
        await self._client._run(_calls.cancel_many(self._id, keys))

    async def remove(self, key: AnyKey, expected: int | None = None) -> int:
        return await self._client._run(_calls.remove(self._id, key, expected))

    async def take(
        self, limit_price: int, quantity: int, account: int | None = None, into: tuple[List, int] | None = None
    ) -> Taken | None:
        return await self._client._run(
            _calls.take(self._id, limit_price, quantity, account, records_of(self._client, into))
        )

    async def sweep(
        self,
        limit_price: int,
        quantity: int,
        account: int | None = None,
        into: tuple[List, int] | None = None,
        all_or_none: bool = False,
    ) -> list[Taken]:
        records = records_of(self._client, into)
        return await self._client._run(_calls.sweep(self._id, limit_price, quantity, account, all_or_none, records))

    async def replace(self, key: AnyKey, old: int, new: int) -> None:
        await self._client._run(_calls.replace(self._id, key, old, new))

    async def replace_many(self, changes: Iterable[tuple[AnyKey, int, int]]) -> None:
        await self._client._run(_calls.replace_many(self._id, changes))

    async def move(self, key: AnyKey, new_price: int, new_time: int) -> int:
        return await self._client._run(_calls.move(self._id, key, new_price, new_time))

    async def post(self, key: AnyKey, value: int, other: List, limit_price: int, account: int = 0) -> None:
        await self._client._run(_calls.post(self._id, key, value, number_of(self._client, other), limit_price, account))

    async def find(self, key: AnyKey) -> int:
        return await self._client._run(_calls.find(self._id, key))

    async def find_many(self, keys: Iterable[AnyKey]) -> list[int | None]:
        return await self._client._run(_calls.find_many(self._id, keys))

    async def first(self) -> Entry | None:
        return await self._client._run(_calls.first(self._id))

    async def locate(self, order_id: int) -> Entry | None:
        return await self._client._run(_calls.locate(self._id, order_id))

    async def count(self) -> int:
        return await self._client._run(_calls.count(self._id))

    async def range(self, low: int, high: int) -> list[Entry]:
        return await self._client._run(_calls.between(self._id, low, high))

    async def depth(self, levels: int) -> list[Level]:
        return await self._client._run(_calls.depth(self._id, levels))

    async def clear(self, account: int | None = None, cancelled: list[Entry] | None = None) -> int:
        return await self._client._run(_calls.clear(self._id, account, cancelled), Receipt.of_clear(cancelled))

    async def walk(self, start: AnyKey = LEAST_KEY, limit: int | None = None) -> AsyncIterator[Entry]:
        walk = _calls.Walk(self._id, start, limit)
        while walk.goes_on():
            for entry in await self._client._run(walk.next_entries()):
                yield entry
        walk.raise_error()

    def __aiter__(self) -> AsyncIterator[Entry]:
        return self.walk()

    async def to_numpy(self, start: AnyKey = LEAST_KEY, limit: int | None = None, accounts: bool = False) -> Array:
        walk = _calls.Walk(self._id, start, limit)
        return await self._client._run(_calls.to_numpy(walk, accounts))


class _Awaited(asyncio.Future[None]):
    """A future whose task can be cancelled even if its waking has been lost.

    asyncio loses a waking if a signal's handler raises while that is being queued or begun. A plain
    future then leaves its task asleep for good, and `asyncio.run` waits for it.
    """

    wakings: Sequence[tuple[Callable[[Any], object], Context]] = ()  # Until the task has gone on.
    receipt: Receipt | None = None

    def deliver(self) -> None:
        # To note them in `add_done_callback` would let a handler raise within the task's own step.
        self.wakings = tuple(self._callbacks or ())
        self.set_result(None)

    def cancel(self, msg: object = None) -> bool:
        if self.receipt is not None:
            _cancels.note_cancel(self.receipt, sys._getframe(1))
        if self.wakings:
            self.get_loop().call_soon(self._wake_if_asleep)  # Behind the waking, if that is queued.
        return super().cancel(msg)

    def _wake_if_asleep(self) -> None:
        for wake, context in self.wakings if not self.cancelled() else ():
            context.run(wake, self)


class _Turn:
    """A call's place among the calls for its keys."""

    def __init__(self, keys: Iterable[bytes], loop: asyncio.AbstractEventLoop) -> None:
        self.keys = keys
        self.ahead: set[_Turn] = set()
        self.behind: list[_Turn] = []
        self.has_come = _Awaited(loop=loop)
        self.has_returned = False
        self.served_at = -math.inf  # When the last long batch up to here was.
        self.failed_at = -math.inf  # When the last one ended that was not.


class Client:
    """From `connect`. It belongs to that event loop, and lasts until it is closed."""

    def __init__(self, connection: _native.LoopConnection, deadline_s: float) -> None:
        self._connection = connection
        self._longest_wait_s = _WAITING_SHARE * min(deadline_s, threading.TIMEOUT_MAX)
        self._loop = asyncio.get_running_loop()
        self._descriptor = connection.descriptor()
        self._open: dict[int, _Awaited] = {}
        self._last_for_key: dict[bytes, _Turn] = {}
        self._changed_turns: deque[_Turn] = deque()
        self._running = 0  # Calls, of which some take several requests in turn.
        self._closing: asyncio.Task[None] | None = None
        self._loop.add_reader(self._descriptor, self._poll)

    async def __aenter__(self) -> Client:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Lets the calls that are open end first. Later ones raise ValueError."""
        if self._closing is None:
            self._check_loop()
            self._closing = self._loop.create_task(self._close())
        await asyncio.shield(self._closing)

    async def create(self, name: str, *, exist_ok: bool = False) -> List:
        return await self._run(_calls.create(name, exist_ok, functools.partial(List, self)))

    async def open(self, name: str) -> List:
        return List(self, await self._run(_calls.open_list(name)), name)

    async def open_many(self, names: Iterable[str]) -> list[List]:
        return await self._run(_calls.open_many(names, functools.partial(List, self)))

    async def walk_many(self, lists: Iterable[List], limit: int | None = None, accounts: bool = False) -> list[Array]:
        return await self._run(_calls.walk_many(walks_of(self, lists, limit), accounts))

    async def look(self, lists: Iterable[List], levels: int) -> list[list[Level]]:
        return await self._run(_calls.look((number_of(self, one) for one in lists), levels))

    async def batch(self, steps: Iterable[Step]) -> None:
        await self._run(_calls.batch(packed(self, steps)))

    async def drop(self, name: str) -> None:
        await self._run(_calls.drop(name))

    async def clear_all(self, account: int | None = None, cancelled: list[Entry] | None = None) -> int:
        return await self._run(_calls.clear(_calls.EVERY_LIST, account, cancelled), Receipt.of_clear(cancelled))

    async def resolve(self, unknown: BaseException) -> Taken | list[Taken] | int | None:
        return await self._run(_calls.resolve(unknown), Receipt.of_resolve(unknown))

    async def names(self) -> list[str]:
        return await self._run(_calls.names())

    async def changed(self, token: int = 0) -> Changes:
        return await self._run(_calls.changed(token))

    def stats(self) -> dict[str, int]:
        return self._connection.stats()

    def _check_loop(self) -> None:
        if asyncio.get_running_loop() is not self._loop:
            raise ValueError("the client belongs to another event loop")

    async def _run(self, steps: _calls.Steps[T], receipt: Receipt | None = None) -> T:
        if self._closing is not None:
            raise ValueError("the client is closed")
        receipt = receipt or Receipt()
        self._running += 1
        try:
            try:
                if receipt.resolving is not None:
                    await self._prepare_to_resolve(receipt.resolving)
                requests = next(steps)
                while True:
                    requests = steps.send(await self._call(requests, receipt))
            except StopIteration as end:
                result: T = end.value
                return result
            except Error:
                raise
            except BaseException as interruption:
                if isinstance(interruption, asyncio.CancelledError):
                    receipt.task = asyncio.current_task()
                    if receipt.owes_rows():
                        await self._outlast(receipt)
                interruption.__dict__["fills"] = receipt.fills()
                raise
        except Error:
            raise
        except BaseException as interruption:  # Perhaps a second one. No handler runs here, since nothing is called.
            interruption.__dict__[_calls.RECEIPT] = receipt
            raise
        finally:
            self._running -= 1

    async def _prepare_to_resolve(self, exception: BaseException) -> None:
        if isinstance(origin := _calls.origin_of(exception), Receipt):
            _cancels.check_stands_for_one(exception, origin)
            await self._outlast(origin)

    async def _outlast(self, receipt: Receipt) -> None:
        """Waits for a call whose own waking has been given up."""
        while receipt.is_open() and not self._connection.is_idle():
            await asyncio.sleep(_ENDING_POLL_S)
            self._poll_again()

    async def _call(self, requests: bytes, receipt: Receipt) -> list[_calls.Reply]:
        """The library orders a key's calls as they begin (O1), and most of a long batch begins late.

        So a later call for one of its keys waits here until it has ended, and holds up others until it has begun.
        Only the wait for batches that were not served counts towards its deadline, and each call hands those
        times on. Such a batch ends within a deadline by itself.
        """
        self._check_loop()
        count = len(requests) // _native.REQUEST_BYTES
        keys = set(each_key := _calls.keys_of(requests) if count > 1 or self._last_for_key else ())
        is_long = count > _native.OPEN_IN_A_BATCH or len(keys) < len(each_key)  # One key's calls begin in turn.
        ahead = {self._last_for_key[key] for key in keys if key in self._last_for_key}
        if not is_long and not ahead:
            return await self._submit(requests, receipt)

        turn, made_at = _Turn(keys, self._loop), self._loop.time()
        try:
            for earlier in ahead:
                earlier.behind.append(turn)
                turn.ahead.add(earlier)
            self._last_for_key.update(dict.fromkeys(keys, turn))
            if ahead:
                turn.has_come.receipt = receipt
                try:
                    await turn.has_come
                finally:
                    turn.has_come.wakings = ()
                if turn.failed_at - max(made_at, turn.served_at) > self._longest_wait_s:
                    return _calls.refusals(requests)
            if is_long:
                replies: list[_calls.Reply] = []
                try:
                    replies = await self._submit(requests, receipt)
                    return replies
                finally:
                    if _calls.ends_unanswered(replies):
                        turn.failed_at = self._loop.time()
                    else:
                        turn.served_at = self._loop.time()
        finally:
            turn.has_returned = True
            try:
                self._changed_turns.append(turn)
                self._pass_turns()
            except BaseException:
                self._pass_turns()
                raise
        return await self._submit(requests, receipt)  # Before those behind it wake.

    def _pass_turns(self) -> None:
        """A signal's handler may raise between any two steps, so each can be repeated until `popleft`."""
        while self._changed_turns:
            turn = self._changed_turns[0]
            # If it was cancelled, those behind it must still wait for those ahead.
            if not turn.ahead and turn.has_returned:
                for key in turn.keys:
                    if self._last_for_key.get(key) is turn:
                        del self._last_for_key[key]
                for later in turn.behind:
                    later.served_at = max(later.served_at, turn.served_at)
                    later.failed_at = max(later.failed_at, turn.failed_at)
                    later.ahead.discard(turn)
                    self._changed_turns.append(later)
                turn.behind.clear()
            elif not turn.ahead and not turn.has_come.done():
                turn.has_come.deliver()
            self._changed_turns.popleft()

    async def _submit(self, requests: bytes, receipt: Receipt) -> list[_calls.Reply]:
        if not requests:
            return []
        number = self._connection.submit(requests, receipt)
        self._open[number] = awaited = _Awaited(loop=self._loop)
        awaited.receipt = receipt
        try:
            await awaited
            return receipt.replies
        except asyncio.CancelledError:
            self._connection.stop(number)
            raise
        finally:
            awaited.wakings = ()

    def _poll(self) -> None:
        """A signal's handler may raise between any two steps, so each can be repeated until `forget`."""
        try:
            for number in self._connection.poll():
                future = self._open.get(number)
                if future is not None and not future.done():
                    future.deliver()
                self._open.pop(number, None)
                self._connection.forget(number)
        except BaseException:
            self._loop.call_soon(self._poll_again)
            raise

    def _poll_again(self) -> None:
        if not self._connection.is_idle():
            self._poll()

    async def _close(self) -> None:
        try:
            while self._running or not self._connection.is_idle():
                await asyncio.sleep(_ENDING_POLL_S)
            await self._call(_calls.SETTLE, Receipt())
        finally:
            self._loop.remove_reader(self._descriptor)
        await asyncio.to_thread(self._connection.close)


async def connect(
    cluster: str | os.PathLike[str],
    *,
    deadline_s: float = _values.DEFAULT_DEADLINE_S,
    cache_bytes: int = _values.DEFAULT_CACHE_BYTES,
    secret_file: str | os.PathLike[str] = "",
    metrics_listen: str = "",
) -> Client:
    """Takes what `farlist.connect` does."""
    options = _values.options(deadline_s, cache_bytes, secret_file, metrics_listen)
    path = os.fspath(cluster)
    return Client(await asyncio.to_thread(_native.LoopConnection, path, options), deadline_s)
