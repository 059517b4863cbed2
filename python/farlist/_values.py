"""What the calls take and return, and the checks of what they take."""

from __future__ import annotations

import functools
import math
import operator
import os
from collections.abc import Sequence
from typing import Any, NamedTuple, Union

import numpy as np
import numpy.typing as npt

from . import _native
from .errors import Invalid

ENTRY_DTYPE = np.dtype([("price", "i8"), ("time", "u8"), ("id", "u8"), ("value", "u8")])
# The same and the account, which is how a farlist_entry lies in memory.
ACCOUNT_ENTRY_DTYPE = np.dtype([*ENTRY_DTYPE.descr, ("account", "u4")], align=True)
SIGNED = range(-(2**63), 2**63)
UNSIGNED = range(2**64)
ACCOUNTS = range(2**32)
DEFAULT_DEADLINE_S = 2
DEFAULT_CACHE_BYTES = 64 << 20
_LONGEST_DEADLINE_MS = 2**62

AnyKey = tuple[int, int, int]
AnyEntry = Union[tuple[int, int, int, int], tuple[int, int, int, int, int]]  # Python 3.9 has no `|` for types.
Array = npt.NDArray[np.void]


class Key(NamedTuple):
    """Ascending by price, then time, then id. Calls take any tuple of the three."""

    price: int
    time: int
    id: int


class _Numbers(NamedTuple):
    price: int
    time: int
    id: int
    value: int


class Entry(_Numbers):
    """A tuple of price, time, id and value. Its `account` is no part of the tuple."""

    account = 0

    @classmethod
    def of(cls, price: int, time: int, order: int, value: int, account: int) -> Entry:
        entry = tuple.__new__(cls, (price, time, order, value))
        if account:
            entry.account = account
        return entry

    def _replace(self, /, **changes: int) -> Entry:
        account = changes.pop("account", self.account)
        price, time, order, value = super()._replace(**changes)
        return self.of(price, time, order, value, account)

    __replace__ = _replace  # For copy.replace.

    @property
    def key(self) -> Key:
        return Key(self.price, self.time, self.id)


class Level(NamedTuple):
    """The entries of one price. The quantity is the sum of their values."""

    price: int
    quantity: int
    orders: int


class Taken(NamedTuple):
    """What `take` took from an entry, and what it left. The entry is gone if that is 0."""

    key: Key
    quantity: int
    left: int
    account: int


class Changes(NamedTuple):
    """What `changed` has found. With `is_all` it has named every list, so any other name has none."""

    names: list[str]
    token: int
    is_all: bool


LEAST_KEY = Key(SIGNED[0], 0, 0)


def checked(name: str, number: int, allowed: range = UNSIGNED) -> int:
    number = operator.index(number)
    if not allowed.start <= number < allowed.stop:
        least, most = allowed[0], allowed[-1]
        raise Invalid(f"{name} must be from {least} to {most}, not {number}")
    return number


@functools.lru_cache
def _places(names: tuple[str, ...], is_tuple: bool) -> Sequence[int]:
    """Where price, time and so on stand among fields of these names."""
    given = [name.lower() for name in names]
    ours = [*Entry._fields, "account"]
    wanted = ours[: len(given)]
    if sorted(given) == sorted(wanted):
        return [given.index(name) for name in wanted]
    renamed = {meant: name for name, meant in zip(given, wanted) if name != meant}
    # The order counts, unless a name contradicts it. pandas puts a row's index before its columns.
    is_clear = not any(name in ours for name in renamed.values()) and given[:1] != ["index"]
    # An array's columns may come from a file in any order, unless they have numpy's names for nameless ones.
    # One other name can only mean the number that is left. A fifth field could be anything.
    if not is_tuple and given != [f"f{place}" for place in range(len(given))]:
        is_clear = is_clear and len(renamed) == 1 and "account" not in renamed
    if not is_clear:
        raise Invalid(f"the fields must be {', '.join(wanted)}, not {', '.join(names)}")
    return range(len(given))


def in_order(row: Any) -> Any:
    """The numbers of a key or an entry. Those of a named tuple, or of an array's row, go by their names."""
    if type(row) in (tuple, Key, Entry):
        return row
    names = row.dtype.names if isinstance(row, np.void) else getattr(row, "_fields", None)
    return row if names is None else [row[place] for place in _places(names, isinstance(row, tuple))]


def rows_of(array: Array) -> Any:
    """The same for a whole array."""
    if names := array.dtype.names:
        array = array[[names[place] for place in _places(names, False)]]
    return array.tolist()


def checked_key(key: AnyKey) -> AnyKey:
    price, time, order = in_order(key)
    return checked("price", price, SIGNED), checked("time", time), checked("id", order)


def options(
    deadline_s: float,
    cache_bytes: int,
    secret_file: str | os.PathLike[str],
    metrics_listen: str,
) -> _native.Options:
    if not deadline_s > 0:  # Nor is NaN.
        raise Invalid(f"deadline_s must be above 0, not {deadline_s}")
    return _native.Options(
        math.ceil(min(deadline_s * 1000, _LONGEST_DEADLINE_MS)),
        checked("cache_bytes", cache_bytes),
        os.fspath(secret_file),
        metrics_listen,
    )
