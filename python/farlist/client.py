"""The client that blocks."""

from __future__ import annotations

import functools
import os
from collections.abc import Iterable, Iterator
from typing import TypeVar

from . import _calls, _native, _values
from ._calls import Receipt
from ._lists import BaseList, number_of, records_of, walks_of
from ._values import ENTRY_DTYPE, LEAST_KEY, AnyEntry, AnyKey, Array, Changes, Entry, Key, Level, Taken
from .errors import Absent, Error
from .steps import Step, packed

__all__ = ["ENTRY_DTYPE", "Changes", "Client", "Entry", "Key", "Level", "List", "Taken", "connect"]

T = TypeVar("T")


class List(BaseList["Client"]):
    """One sorted list, from `Client.create` or `Client.open`.

    `key in a_list` is a `find`, and a list is true unless it is empty; both ask the
    cluster. There is no `len`, since `count` is a whole walk. Two lists are equal if
    they are the same list, opened through the same client.

    Any call may raise `Unavailable` or `Lost`, and an update also `Unknown`.

    The calls that end in `_many` keep 64 open at a time, in order, and are not atomic.
    They check every argument first. If some fail, they go on with the rest, and then
    raise `Incomplete`. If none is answered for a whole deadline, those that have not
    begun are `Unavailable` at once.

    The fields of an array or a named tuple go by the names price, time, id, value and
    account. A named tuple with other names goes by position, as any tuple does.
    """

    def __bool__(self) -> bool:
        return self.first() is not None

    def __contains__(self, wanted: AnyKey | AnyEntry) -> bool:
        """Whether the list has this key or, given an entry, its key with its value."""
        price, time, order, *values = _values.in_order(wanted)
        if len(values) > 1:
            raise ValueError("this is neither a key nor an entry")
        values = [_values.checked("value", value) for value in values]
        try:
            found = self.find((price, time, order))
        except Absent:
            return False
        return values in ([], [found])

    def insert(self, key: AnyKey, value: int, account: int = 0) -> None:
        """Returns once the entry is on two machines. Raises `Exists` or `Full`."""
        self._client._run(_calls.insert(self._id, key, value, account))

    def insert_many(self, entries: Iterable[AnyEntry] | Array) -> None:
        """Takes tuples of price, time, id and value, or an array as of `to_numpy`. Named fields go by their names."""
        self._client._run(_calls.insert_many(self._id, entries))

    def cancel(self, key: AnyKey) -> None:
        """Raises `Absent`."""
        self._client._run(_calls.cancel(self._id, key))

    def cancel_many(self, keys: Iterable[AnyKey]) -> None:
        self._client._run(_calls.cancel_many(self._id, keys))

    def remove(self, key: AnyKey, expected: int | None = None) -> int:
        """Cancels the entry, if it holds `expected`, and gives its value. Raises `Differs`, `Absent`."""
        return self._client._run(_calls.remove(self._id, key, expected))

    def take(self, limit_price: int, quantity: int, account: int | None = None, into: tuple[List, int] | None = None) -> Taken | None:
        """Takes up to `quantity` from the first entry, in one atomic step.

        Gives None if no entry has a price up to `limit_price`. Raises `OwnEntry` if the
        first has `account`. After `Unknown` never repeat it, but `resolve` it.

        With `into=(fills, tag)`, the entry `(price, tag, id)` with the quantity taken is added to
        that list at the same moment. If it is there already, this raises `Exists`.
        """
        return self._client._run(_calls.take(self._id, limit_price, quantity, account, records_of(self._client, into)))

    def sweep(
        self,
        limit_price: int,
        quantity: int,
        account: int | None = None,
        into: tuple[List, int] | None = None,
        all_or_none: bool = False,
    ) -> list[Taken]:
        """What repeated takes would give, in far fewer round trips. An error has the `fills` that came before it."""
        records = records_of(self._client, into)
        return self._client._run(_calls.sweep(self._id, limit_price, quantity, account, all_or_none, records))

    def replace(self, key: AnyKey, old: int, new: int) -> None:
        """Sets the value to `new` if it is `old`. Raises `Differs`, `Absent`, `Full`."""
        self._client._run(_calls.replace(self._id, key, old, new))

    def replace_many(self, changes: Iterable[tuple[AnyKey, int, int]]) -> None:
        """Takes tuples of key, old and new."""
        self._client._run(_calls.replace_many(self._id, changes))

    def move(self, key: AnyKey, new_price: int, new_time: int) -> int:
        """Gives the entry another price and time in one atomic step, and returns its value.

        Raises `Absent`, `Exists` or `Full`, and then leaves the entry where it was.
        """
        return self._client._run(_calls.move(self._id, key, new_price, new_time))

    def post(self, key: AnyKey, value: int, other: List, limit_price: int, account: int = 0) -> None:
        """Inserts, or raises `Crosses` if `other` has an entry with a price up to `limit_price`.

        Of two posts that cross each other, at most one succeeds. Raises `Exists` or `Full` too.
        """
        self._client._run(_calls.post(self._id, key, value, number_of(self._client, other), limit_price, account))

    def find(self, key: AnyKey) -> int:
        """The key's value. Raises `Absent`."""
        return self._client._run(_calls.find(self._id, key))

    def find_many(self, keys: Iterable[AnyKey]) -> list[int | None]:
        """Each key's value, or None if it is absent."""
        return self._client._run(_calls.find_many(self._id, keys))

    def first(self) -> Entry | None:
        """The entry with the least key, if there is any."""
        return self._client._run(_calls.first(self._id))

    def locate(self, order_id: int) -> Entry | None:
        """The first entry with that id, if there is any. It may read the whole list."""
        return self._client._run(_calls.locate(self._id, order_id))

    def count(self) -> int:
        """How many entries a walk meets."""
        return self._client._run(_calls.count(self._id))

    def range(self, low: int, high: int) -> list[Entry]:
        """A walk of the prices from `low` to `high`, both included."""
        return self._client._run(_calls.between(self._id, low, high))

    def depth(self, levels: int) -> list[Level]:
        """A walk of the first prices, with the totals of each."""
        return self._client._run(_calls.depth(self._id, levels))

    def clear(self, account: int | None = None, cancelled: list[Entry] | None = None) -> int:
        """Cancels the entries of `account`, or all, and says how many.

        It is a walk, and not atomic. After `Unknown` it may have done a part, so repeat it.
        `cancelled` gets the entries that it is known to have cancelled, even if it raises.
        """
        return self._client._run(_calls.clear(self._id, account, cancelled), Receipt.of_clear(cancelled))

    def walk(self, start: AnyKey = LEAST_KEY, limit: int | None = None) -> Iterator[Entry]:
        """Up to `limit` entries with keys from `start` on, in strictly ascending order.

        A walk yields every entry that is present for its whole duration, and may yield
        those that come or go meanwhile. What it yields before it raises is a correct
        beginning.
        """
        walk = _calls.Walk(self._id, start, limit)
        while walk.goes_on():
            yield from self._client._run(walk.next_entries())
        walk.raise_error()

    def __iter__(self) -> Iterator[Entry]:
        return self.walk()

    def to_numpy(self, start: AnyKey = LEAST_KEY, limit: int | None = None, accounts: bool = False) -> Array:
        """A walk as a structured array of `ENTRY_DTYPE`: price, time, id and value.

        With `accounts` it has a fifth field, account.
        """
        return self._client._run(_calls.to_numpy(_calls.Walk(self._id, start, limit), accounts))


class Client:
    """One connection to a cluster: its folder, or etcd://HOST:PORT[,HOST:PORT...]/NAME.

    A call gives up after `deadline_s`, and releases the GIL while it waits. Threads may
    share a client, and then take turns, in order. A call waits up to `deadline_s` for
    its turn too, and then raises `Unavailable`. Threads that are to work at once need a
    client each. A forked child must connect anew. `metrics_listen`, as HOST:PORT,
    serves this client's figures to Prometheus.

    Ctrl-C is noticed as a call ends, and between the batches of a walk. So the call may
    have taken effect. Pass the exception, or any other that a signal's handler has raised,
    to `resolve`. It has a sweep's `fills`, and a clear has filled `cancelled`.
    """

    def __init__(
        self,
        cluster: str | os.PathLike[str],
        *,
        deadline_s: float = _values.DEFAULT_DEADLINE_S,
        cache_bytes: int = _values.DEFAULT_CACHE_BYTES,
        secret_file: str | os.PathLike[str] = "",
        metrics_listen: str = "",
    ) -> None:
        options = _values.options(deadline_s, cache_bytes, secret_file, metrics_listen)
        self._connection = _native.Connection(os.fspath(cluster), options)

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Another thread's `_many` call begins no more calls, and raises `Incomplete` if any were left."""
        self._connection.close()

    def create(self, name: str, *, exist_ok: bool = False) -> List:
        """A name is 1 to 32 of A-Za-z0-9._- and signs such as +=&:^@. Raises `Invalid`, `Exists` or `Full`."""
        return self._run(_calls.create(name, exist_ok, functools.partial(List, self)))

    def open(self, name: str) -> List:
        """Raises `NoSuchList` or `Invalid`."""
        return List(self, self._run(_calls.open_list(name)), name)

    def open_many(self, names: Iterable[str]) -> list[List]:
        return self._run(_calls.open_many(names, functools.partial(List, self)))

    def walk_many(self, lists: Iterable[List], limit: int | None = None, accounts: bool = False) -> list[Array]:
        """What `to_numpy` gives for each of this client's `lists`."""
        return self._run(_calls.walk_many(walks_of(self, lists, limit), accounts))

    def look(self, lists: Iterable[List], levels: int) -> list[list[Level]]:
        """The `depth` of each of up to 256 lists, which shows no part of a batch without the rest.

        Raises `Unavailable` if batches keep changing those lists until the deadline.
        """
        return self._run(_calls.look((number_of(self, one) for one in lists), levels))

    def batch(self, steps: Iterable[Step]) -> None:
        """Takes up to 256 steps at one moment, on any of this client's lists, or none of them.

        A step is an `Insert`, a `Cancel`, a `Replace`, a `Move` or a `Post`. For the first that cannot be
        done it raises `Exists`, `Absent`, `Differs` or `Crosses`, whose `step` says which. Raises `Full`.
        """
        self._run(_calls.batch(packed(self, steps)))

    def drop(self, name: str) -> None:
        """Removes a list with all its entries. Its `List`s then raise `NoSuchList`, for good."""
        self._run(_calls.drop(name))

    def clear_all(self, account: int | None = None, cancelled: list[Entry] | None = None) -> int:
        """`List.clear` in every list."""
        return self._run(_calls.clear(_calls.EVERY_LIST, account, cancelled), Receipt.of_clear(cancelled))

    def resolve(self, unknown: BaseException) -> Taken | list[Taken] | int | None:
        """What the `take`, `remove` or `move` that raised `unknown` would have returned, a `sweep`'s further fills, or else None.

        Raises `NotDone` if it has not taken effect, and `Forgotten` after a minute.

        `unknown` may also be an exception that has interrupted an update, such as KeyboardInterrupt.
        This then raises what the update would have, such as `Exists` or `Incomplete`, and gives a
        clear's count. Of a sweep it gives those fills that the exception does not have.
        """
        return self._run(_calls.resolve(unknown), Receipt.of_resolve(unknown))

    def names(self) -> list[str]:
        """The name of every list, sorted."""
        return self._run(_calls.names())

    def changed(self, token: int = 0) -> Changes:
        """Names every list that has been updated, created or dropped since `token` was given, and perhaps others.

        The token 0 names all. Read the lists after this call, and pass its token to the next.
        """
        return self._run(_calls.changed(token))

    def stats(self) -> dict[str, int]:
        """What this client has done since it connected: round trips, helps and so on."""
        return self._connection.stats()

    def _run(self, steps: _calls.Steps[T], receipt: Receipt | None = None) -> T:
        receipt = receipt or Receipt()
        try:
            try:
                requests = next(steps)
                while True:
                    self._connection.call(requests, receipt)
                    requests = steps.send(receipt.replies)
            except StopIteration as end:
                result: T = end.value
                return result
            except Error:
                raise
            except BaseException as interruption:
                interruption.__dict__["fills"] = receipt.fills()
                raise
        except Error:
            raise
        except BaseException as interruption:  # Perhaps a second one. No handler runs here, since nothing is called.
            interruption.__dict__[_calls.RECEIPT] = receipt
            raise


connect = Client
