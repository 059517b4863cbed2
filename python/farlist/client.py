from __future__ import annotations

import math
import operator
import os
import struct
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from . import _native
from .errors import Absent, Differs, Exists, Invalid

ENTRY_DTYPE = np.dtype([("price", "i8"), ("time", "u8"), ("id", "u8"), ("value", "u8")])
_ENTRY = struct.Struct("=qQQQ")
_SIGNED = range(-(2**63), 2**63)
_UNSIGNED = range(2**64)
_LONGEST_DEADLINE_MS = 2**62
# Batches begin small, so that a walk which stops near the best price reads little that it does not
# use. They grow until the library finds them long enough for the network.
_FIRST_BATCH = 64
_BATCH_GROWTH = 4


class Key(NamedTuple):
    """Ascending by price, then time, then id. Calls take any tuple of the three."""

    price: int
    time: int
    id: int


class Entry(NamedTuple):
    price: int
    time: int
    id: int
    value: int

    @property
    def key(self) -> Key:
        return Key(self.price, self.time, self.id)


_LEAST_KEY = Key(_SIGNED[0], 0, 0)


def _number(name: str, number: int, allowed: range = _UNSIGNED) -> int:
    number = operator.index(number)
    if number not in allowed:
        raise Invalid(f"{name} must be from {allowed[0]} to {allowed[-1]}, not {number}")
    return number


def _deadline_ms(seconds: float) -> int:
    if not seconds > 0:  # Nor is NaN.
        raise Invalid(f"deadline_s must be above 0, not {seconds}")
    return math.ceil(min(seconds * 1000, _LONGEST_DEADLINE_MS))


def _name(name: str) -> str:
    if isinstance(name, str) and not name.isascii():  # Some of those cannot even be encoded.
        raise Invalid("a list's name is 1 to 32 of A-Za-z0-9._-")
    return name


def _key(key: tuple[int, int, int]) -> tuple[int, int, int]:
    price, time, order = key
    return _number("price", price, _SIGNED), _number("time", time), _number("id", order)


class List:
    """One sorted list, from `Client.create` or `Client.open`.

    `key in a_list` is a `find`, and a list is true unless it is empty; both ask the cluster. There
    is no `len`, which would be a whole walk. Two lists are equal if they are the same list, opened
    through the same client.

    Any call may raise `Unavailable` or `Lost`, and an update also `Unknown`.
    """

    def __init__(self, connection: _native.Connection, native: _native.List, name: str) -> None:
        self._connection = connection
        self._list = native
        self.name = name

    def __repr__(self) -> str:
        return f"<farlist.List {self.name}>"

    def __eq__(self, other: object) -> bool:
        if not isinstance(other, List):
            return NotImplemented
        return self._connection is other._connection and self._list.id == other._list.id

    def __hash__(self) -> int:
        return hash(self._list.id)

    def __bool__(self) -> bool:
        return self.first() is not None

    def __contains__(self, wanted: tuple[int, int, int] | tuple[int, int, int, int]) -> bool:
        """Whether the list has this key or, given an entry, that entry's key with its value."""
        is_entry = len(wanted) == len(Entry._fields)
        price, time, order, value = wanted if is_entry else (*_key(wanted), 0)
        value = _number("value", value)
        try:
            found = self.find((price, time, order))
        except Absent:
            return False
        return not is_entry or found == value

    def insert(self, key: tuple[int, int, int], value: int) -> None:
        """Returns once the entry is on two machines. Raises `Exists` or `Full`."""
        self._connection.insert(self._list, _key(key), _number("value", value))

    def cancel(self, key: tuple[int, int, int]) -> None:
        """Raises `Absent`."""
        self._connection.cancel(self._list, _key(key))

    def replace(self, key: tuple[int, int, int], old: int, new: int) -> None:
        """Sets the value to `new` if it is `old`. Raises `Differs`, `Absent` or `Full`."""
        values = _number("old", old), _number("new", new)
        done, value = self._connection.replace(self._list, _key(key), *values)
        if not done:
            raise Differs(value)

    def find(self, key: tuple[int, int, int]) -> int:
        """The key's value. Raises `Absent`."""
        return self._connection.find(self._list, _key(key))

    def first(self) -> Entry | None:
        """The entry with the least key, if there is any."""
        return next(self.walk(limit=1), None)

    def walk(
        self, start: tuple[int, int, int] = _LEAST_KEY, limit: int | None = None
    ) -> Iterator[Entry]:
        """Up to `limit` entries with keys from `start` on, in strictly ascending order.

        A walk yields every entry that is present for its whole duration, and may yield those that
        come or go meanwhile. What it yields before it raises is a correct beginning.
        """
        for batch in self._batches(start, limit, _FIRST_BATCH):
            yield from map(Entry._make, _ENTRY.iter_unpack(batch))

    def __iter__(self) -> Iterator[Entry]:
        return self.walk()

    def to_numpy(
        self, start: tuple[int, int, int] = _LEAST_KEY, limit: int | None = None
    ) -> npt.NDArray[np.void]:
        """A walk as a structured array of `ENTRY_DTYPE`: price, time, id and value."""
        packed = bytearray().join(self._batches(start, limit, _UNSIGNED[-1]))
        return np.frombuffer(packed, ENTRY_DTYPE)

    def _batches(self, start: tuple[int, int, int], limit: int | None, size: int) -> Iterator[bytes]:
        left = _UNSIGNED[-1] if limit is None else _number("limit", limit)
        key: tuple[int, int, int] | None = _key(start)
        while key is not None and left > 0:
            batch, key, error = self._connection.scan(self._list, key, min(left, size))
            yield batch
            if error is not None:
                raise error
            left -= len(batch) // _ENTRY.size
            size = min(_BATCH_GROWTH * size, left)


class Client:
    """One connection to a cluster: its folder, or etcd://HOST:PORT[,HOST:PORT...]/NAME.

    A call gives up after `deadline_s`, and releases the GIL while it waits. Threads may share a
    client, and then take turns, in order. A call waits up to `deadline_s` for its turn too, and
    then raises `Unavailable`. Threads that are to work at once need a client each. A forked child
    must connect anew. `metrics_listen`, as HOST:PORT, serves this client's figures to Prometheus.
    """

    def __init__(
        self,
        cluster: str | os.PathLike[str],
        *,
        deadline_s: float = 2,
        cache_bytes: int = 64 << 20,
        secret_file: str | os.PathLike[str] = "",
        metrics_listen: str = "",
    ) -> None:
        self._connection = _native.Connection(
            os.fspath(cluster),
            _deadline_ms(deadline_s),
            _number("cache_bytes", cache_bytes),
            os.fspath(secret_file),
            metrics_listen,
        )

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._connection.close()

    def create(self, name: str, *, exist_ok: bool = False) -> List:
        """A name is 1 to 32 of A-Za-z0-9._-. Raises `Invalid`, `Exists` or `Full`."""
        try:
            return List(self._connection, self._connection.create(_name(name)), name)
        except Exists:
            if not exist_ok:
                raise
        return self.open(name)

    def open(self, name: str) -> List:
        """Raises `NoSuchList` or `Invalid`."""
        return List(self._connection, self._connection.open(_name(name)), name)

    def names(self) -> list[str]:
        """The name of every list, sorted."""
        return self._connection.names()

    def stats(self) -> dict[str, int]:
        """What this client has done since it connected: round trips, messages, helps and so on."""
        return self._connection.stats()


connect = Client
