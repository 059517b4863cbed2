"""What each call sends, and what its replies mean, for both kinds of client.

A call here does no waiting. It yields the requests of farlist/c.h, packed, and is
sent their replies. client.py and aio.py wait in their own ways.
"""

from __future__ import annotations

import itertools
import struct
from collections.abc import Callable, Generator, Iterable, Iterator
from typing import Any, Final, TypeVar, Union

import numpy as np

from . import _native
from ._values import (
    ACCOUNT_ENTRY_DTYPE,
    ACCOUNTS,
    ENTRY_DTYPE,
    SIGNED,
    UNSIGNED,
    AnyEntry,
    AnyKey,
    Array,
    Changes,
    Entry,
    Key,
    Level,
    Taken,
    checked,
    checked_key,
    in_order,
    rows_of,
)
from .errors import Differs, Error, Incomplete, Invalid, NotDone, OwnEntry, Unavailable, Unknown, from_code

T = TypeVar("T")

# The status, list, price, time, id, value, more, rows, account, resolved, left, doubt and step of a farlist_reply.
Reply = tuple[int, int, int, int, int, int, int, bytes, int, int, int, int, int]
_STATUS: Final = 0
_LIST: Final = 1
_VALUE: Final = 5
_ROWS: Final = 7
_RESOLVED: Final = 9
_LEFT: Final = 10
_DOUBT: Final = 11
_STEP: Final = 12

Steps = Generator[bytes, list[Reply], T]
RECEIPT = "_farlist_receipt"  # The attribute under which an exception has the receipt of the call that it has ended.
TOLD = "_farlist_told"  # Likewise, how many of that call's fills another exception has.

# As in farlist/c.h.
_CREATE, _OPEN, _NAMES, _INSERT, _CANCEL, _REPLACE, _FIND, _FIRST = range(1, 9)
_SETTLE, _REMOVE, _REMOVE_IF, _TAKE, _TAKE_FOR, _RESOLVE = range(11, 17)
_ADVANCE = 19
_LOCATE, _COUNT, _RANGE, _DEPTH, _CLEAR, _CLEAR_ACCOUNT, _DROP = range(20, 27)
_MOVE, _MOVE_IF, _BATCH, _CLEAR_LISTING, _CLEAR_ACCOUNT_LISTING = range(27, 32)
_POST, _CHANGED, _SWEEP, _SWEEP_ALL, _LOOK = 32, 33, 34, 36, 38
EVERY_LIST = UNSIGNED[-1]
_OK, _EXISTS, _ABSENT, _INVALID, _NO_SUCH_LIST = range(5)
_UNAVAILABLE, _UNKNOWN, _DIFFERS, _SELF, _CROSSES = 6, 7, 64, 65, 68
_ON_A_KEY = {_INSERT, _CANCEL, _REPLACE, _FIND, _REMOVE, _REMOVE_IF, _MOVE, _MOVE_IF, _POST}
_SWEEPS = range(_SWEEP, _LOOK)
_LISTINGS = _CLEAR_LISTING, _CLEAR_ACCOUNT_LISTING
_GIVING_A_NUMBER = _REMOVE, _REMOVE_IF, _MOVE, _CLEAR, _CLEAR_ACCOUNT, *_LISTINGS
_UPDATES = {_CREATE, _DROP, _INSERT, _CANCEL, _REPLACE, _POST, _BATCH, _TAKE, _TAKE_FOR, *_SWEEPS, *_GIVING_A_NUMBER}
_NAME = struct.Struct("40s")
_ZEROS_AS_BLANKS = bytes.maketrans(b"\0", b" ")
_ENTRY = struct.Struct("=qQQQI4x")
_FILL = struct.Struct("=qQQQQI4x")
_LEVEL = struct.Struct("=qQQQ")
_LEVEL_OF = struct.Struct("=qQQQQ")
_REQUEST = struct.Struct(f"=8xI4xQqQQQQQq{_NAME.format}I12xqQQ")
_CALL_AND_KEY = struct.Struct("=8xI4x32s88x16s8x")  # The key includes the list. A move has a new price and time.
assert _REQUEST.size == _CALL_AND_KEY.size == _native.REQUEST_BYTES

# Batches begin small, so that a walk which stops near the best price reads little
# that it does not use. They grow until the library finds them long enough.
_FIRST_BATCH = 64
_BATCH_GROWTH = 4


class Receipt:
    """What one call has sent and been told, which outlives an exception that interrupts it.

    A signal's handler may raise between any two steps of Python's, so native.cc fills this in.
    """

    ENTRY = Entry
    requests = b""  # The last that have begun.
    replies: list[Reply] = []  # Empty while those are open.
    cancelled: list[Entry] | None = None  # Gets the listing of a clear.
    resolving: BaseException | None = None  # What a `resolve` was asked about.
    # Of a cancelled call (_cancels.py): its task, the calls that were cancelled with it, and whether by `gather`.
    task: Any = None
    together: list[Receipt] = []
    is_gathered = False

    @classmethod
    def of_clear(cls, cancelled: list[Entry] | None) -> Receipt:
        receipt = cls()
        receipt.cancelled = cancelled
        return receipt

    @classmethod
    def of_resolve(cls, exception: BaseException) -> Receipt:
        receipt = cls()
        receipt.resolving = exception
        return receipt

    def call(self) -> int:
        return int(_CALL_AND_KEY.unpack_from(self.requests)[0]) if self.requests else 0

    def is_of_an_update(self) -> bool:
        return self.call() in _UPDATES

    def is_open(self) -> bool:
        return bool(self.requests) and not self.replies

    def owes_rows(self) -> bool:
        return self.is_open() and self.call() in (*_SWEEPS, *_LISTINGS)

    def fills(self) -> list[Taken]:
        if self.resolving is not None:
            return list(getattr(self.resolving, "fills", ()))
        return _fills(self.replies[0]) if self.replies and self.call() in _SWEEPS else []


def origin_of(exception: BaseException) -> Receipt | Unknown:
    """A timeout of asyncio's has what ended the call as its cause. A context may be of any earlier call."""
    link: BaseException | None = exception
    while isinstance(link, BaseException):
        receipt: Receipt | None = vars(link).get(RECEIPT)
        if receipt is not None:
            return receipt if receipt.resolving is None else origin_of(receipt.resolving)
        if isinstance(link, Error):
            break
        link = link.__cause__
    if isinstance(link, Unknown):
        return link
    raise Invalid("this is neither an `Unknown` nor an exception that has interrupted a call")


def _request(
    call: int,
    of: int = 0,
    key: AnyKey = (0, 0, 0),
    value: int = 0,
    expected: int = 0,
    limit: int = 0,
    name: bytes = b"",
    account: int = 0,
    high: int = 0,
    to: tuple[int, int] = (0, 0),
    other: int = 0,
) -> bytes:
    return _REQUEST.pack(call, of, *checked_key(key), value, expected, limit, high, name, account, *to, other)


def _named(call: int, name: str) -> bytes:
    if not isinstance(name, str):
        raise TypeError(f"a list's name is a str, not {type(name).__name__}")
    if not name.isascii() or "\0" in name:  # The library checks the rest.
        raise Invalid(_native.explain(_INVALID))
    return _request(call, name=name.encode())


def keys_of(requests: bytes) -> list[bytes]:
    keys = []
    for call, key, to in _CALL_AND_KEY.iter_unpack(requests):
        if call in _ON_A_KEY:
            keys.append(key)
        if call in (_MOVE, _MOVE_IF):
            keys.append(key[:8] + to + key[24:])
    return keys


def refusals(requests: bytes) -> list[Reply]:
    """The replies to requests that could not begin in time."""
    return [(_UNAVAILABLE, 0, 0, 0, 0, 0, 0, b"", 0, 0, 0, 0, 0)] * (len(requests) // _REQUEST.size)


def ends_unanswered(replies: list[Reply]) -> bool:
    """Whether they end as those of a batch that has given up on the cluster."""
    return bool(replies) and replies[-1][_STATUS] in (_UNAVAILABLE, _UNKNOWN)


def _error(reply: Reply) -> Error:
    status = reply[_STATUS]
    if status == _DIFFERS:
        return Differs(reply[_VALUE])
    if status == _SELF:
        return OwnEntry(_taken(reply).key)
    if status == _UNKNOWN:
        return Unknown(_native.explain(status), reply[_DOUBT])
    return from_code(_native.code(status), _native.explain(status))


def _one(request: bytes, allowed: int = _OK) -> Steps[Reply]:
    (reply,) = yield request
    if reply[_STATUS] not in (_OK, allowed):
        raise _error(reply)
    return reply


def _results(replies: list[Reply], read: Callable[[Reply], T], allowed: int = _OK) -> list[T]:
    errors = {index: _error(reply) for index, reply in enumerate(replies) if reply[_STATUS] not in (_OK, allowed)}
    results = [read(reply) for reply in replies]
    if errors:
        raise Incomplete(errors, results)
    return results


def _updates(requests: Iterable[bytes]) -> Steps[None]:
    _results((yield b"".join(requests)), lambda reply: None)


def create(name: str, exist_ok: bool, make: Callable[[int, str], T]) -> Steps[T]:
    while True:
        reply = yield from _one(_named(_CREATE, name), _EXISTS if exist_ok else _OK)
        if reply[_STATUS] == _EXISTS:  # Another client may drop it before it is opened.
            reply = yield from _one(_named(_OPEN, name), _NO_SUCH_LIST)
        if reply[_STATUS] == _OK:
            return make(reply[_LIST], name)


def open_list(name: str) -> Steps[int]:
    return (yield from _one(_named(_OPEN, name)))[_LIST]


def open_many(names: Iterable[str], make: Callable[[int, str], T]) -> Steps[list[T]]:
    if isinstance(names, str):
        raise TypeError("open_many takes several names, not one")
    names = list(names)
    replies = yield b"".join(_named(_OPEN, name) for name in names)
    next_name = iter(names).__next__
    return _results(replies, lambda reply: make(reply[_LIST], next_name()))


def drop(name: str) -> Steps[None]:
    yield from _one(_named(_DROP, name))


def _names(reply: Reply) -> list[str]:
    return reply[_ROWS].translate(_ZEROS_AS_BLANKS).decode().split()  # No name has a blank.


def names() -> Steps[list[str]]:
    return _names((yield from _one(_request(_NAMES))))


def changed(token: int) -> Steps[Changes]:
    reply = yield from _one(_request(_CHANGED, value=checked("token", token)))
    return Changes(_names(reply), reply[_VALUE], reply[_LEFT] != 0)


SETTLE = _request(_SETTLE)


def insertion(of: int, key: AnyKey, value: int, account: int) -> bytes:
    return _request(_INSERT, of, key, checked("value", value), account=checked("account", account, ACCOUNTS))


def _insertion_of(of: int, entry: AnyEntry) -> bytes:
    row = in_order(entry)
    price, time, order, value, account = row if len(row) == 5 else (*row, getattr(entry, "account", 0))
    return insertion(of, (price, time, order), value, account)


def insert(of: int, key: AnyKey, value: int, account: int) -> Steps[None]:
    yield from _one(insertion(of, key, value, account))


def insert_many(of: int, entries: Iterable[AnyEntry] | Array) -> Steps[None]:
    rows = rows_of(entries) if isinstance(entries, np.ndarray) else entries
    return _updates(_insertion_of(of, row) for row in rows)


def cancel(of: int, key: AnyKey) -> Steps[None]:
    yield from _one(_request(_CANCEL, of, key))


def cancel_many(of: int, keys: Iterable[AnyKey]) -> Steps[None]:
    return _updates(_request(_CANCEL, of, key) for key in keys)


def removal(of: int, key: AnyKey, expected: int | None) -> bytes:
    if expected is None:
        return _request(_REMOVE, of, key)
    return _request(_REMOVE_IF, of, key, expected=checked("expected", expected))


def remove(of: int, key: AnyKey, expected: int | None) -> Steps[int]:
    return (yield from _one(removal(of, key, expected)))[_VALUE]


def moving(of: int, key: AnyKey, new_price: int, new_time: int, expected: int | None = None) -> bytes:
    to = checked("new_price", new_price, SIGNED), checked("new_time", new_time)
    if expected is None:
        return _request(_MOVE, of, key, to=to)
    return _request(_MOVE_IF, of, key, expected=checked("expected", expected), to=to)


def move(of: int, key: AnyKey, new_price: int, new_time: int) -> Steps[int]:
    return (yield from _one(moving(of, key, new_price, new_time)))[_VALUE]


def posting(of: int, key: AnyKey, value: int, other: int, limit_price: int, account: int) -> bytes:
    value, account = checked("value", value), checked("account", account, ACCOUNTS)
    return _request(
        _POST, of, key, value, account=account, high=checked("limit_price", limit_price, SIGNED), other=other
    )


def post(of: int, key: AnyKey, value: int, other: int, limit_price: int, account: int) -> Steps[None]:
    yield from _one(posting(of, key, value, other, limit_price, account))


def batch(steps: Iterable[bytes]) -> Steps[None]:
    packed = list(itertools.islice(steps, _native.MOST_STEPS + 1))
    if len(packed) > _native.MOST_STEPS:
        raise Invalid(f"a batch has at most {_native.MOST_STEPS} steps")
    reply, *_ = yield b"".join([_request(_BATCH), *packed])
    if reply[_STATUS] == _OK:
        return
    if reply[_STATUS] == _INVALID:
        raise Invalid("a key that is present before and after a batch must keep its account")
    raise _error_of_batch(reply)


def _error_of_batch(reply: Reply) -> Error:
    error = _error(reply)
    if reply[_STATUS] in (_EXISTS, _ABSENT, _DIFFERS, _CROSSES):
        error.step = reply[_STEP]
    return error


def _taken(reply: Reply) -> Taken:
    _, _, price, time, order, quantity, _, _, account, _, left, *_ = reply
    return Taken(Key(price, time, order), quantity, left, account)


def _taking(call: int, of: int, limit_price: int, quantity: int, account: int | None, into: tuple[int, int]) -> bytes:
    """`call` is that without an account. The next number is that with one."""
    limit = checked("limit_price", limit_price, SIGNED), 0, 0
    quantity, to = checked("quantity", quantity, UNSIGNED[1:]), (0, checked("tag", into[1]))
    if account is None:
        return _request(call, of, limit, quantity, to=to, other=into[0])
    return _request(call + 1, of, limit, quantity, account=checked("account", account, ACCOUNTS), to=to, other=into[0])


def take(of: int, limit_price: int, quantity: int, account: int | None, into: tuple[int, int]) -> Steps[Taken | None]:
    reply = yield from _one(_taking(_TAKE, of, limit_price, quantity, account, into), _ABSENT)
    return _taken(reply) if reply[_STATUS] == _OK else None


def _fills(reply: Reply) -> list[Taken]:
    return [Taken(Key(price, time, order), *rest) for price, time, order, *rest in _FILL.iter_unpack(reply[_ROWS])]


def sweep(
    of: int, limit_price: int, quantity: int, account: int | None, all_or_none: bool, into: tuple[int, int]
) -> Steps[list[Taken]]:
    (reply,) = yield _taking(_SWEEP_ALL if all_or_none else _SWEEP, of, limit_price, quantity, account, into)
    if reply[_STATUS] == _OK:
        return _fills(reply)
    error = _error(reply)
    error.fills = _fills(reply)
    raise error


Resolved = Union[Taken, list[Taken], int, None]


def _answer(call: int, reply: Reply) -> Resolved:
    if call in _SWEEPS:
        return _fills(reply)
    if call in (_TAKE, _TAKE_FOR):
        return _taken(reply)
    return reply[_VALUE] if call in _GIVING_A_NUMBER else None


def _resolve_doubt(doubt: int) -> Steps[Resolved]:
    reply = yield from _one(_request(_RESOLVE, value=checked("doubt", doubt)), _INVALID)
    if reply[_STATUS] == _INVALID:
        raise Invalid("this is no doubt of this client's, or one of a clear or a drop, which is to be repeated")
    return _answer(reply[_RESOLVED], reply)


def _resolve_interrupted(receipt: Receipt) -> Steps[Resolved]:
    call = receipt.call()
    if receipt.is_open():
        raise Invalid("the call is still open, in another client")
    if call in _UPDATES and len(receipt.replies) > 1:
        _results(receipt.replies, lambda reply: None)
        return None
    if call not in _UPDATES or receipt.replies[0][_STATUS] == _UNAVAILABLE:
        raise NotDone("the call was interrupted, and has changed nothing")
    (reply,) = receipt.replies
    if reply[_STATUS] == _UNKNOWN:
        return (yield from _resolve_doubt(reply[_DOUBT]))
    if reply[_STATUS] == _OK:
        return [] if call in _SWEEPS else _answer(call, reply)  # `resolve` adds the fills.
    if reply[_STATUS] == _ABSENT and call in (_TAKE, _TAKE_FOR):
        return None
    raise _error_of_batch(reply) if call == _BATCH else _error(reply)


def resolve(exception: BaseException) -> Steps[Resolved]:
    origin = origin_of(exception)
    if isinstance(origin, Unknown):
        return (yield from _resolve_doubt(origin.doubt))
    untold = origin.fills()[len(getattr(exception, "fills", ())) + vars(exception).get(TOLD, 0) :]
    try:
        further = yield from _resolve_interrupted(origin)
    except Unavailable:
        raise  # Its repetition will tell the fills.
    except Error as error:
        if untold and isinstance(error, NotDone):
            return untold
        error.fills = untold
        raise
    return untold + further if isinstance(further, list) else further


def replacement(of: int, key: AnyKey, old: int, new: int) -> bytes:
    return _request(_REPLACE, of, key, checked("new", new), checked("old", old))


def replace(of: int, key: AnyKey, old: int, new: int) -> Steps[None]:
    yield from _one(replacement(of, key, old, new))


def replace_many(of: int, changes: Iterable[tuple[AnyKey, int, int]]) -> Steps[None]:
    return _updates(replacement(of, *change) for change in changes)


def find(of: int, key: AnyKey) -> Steps[int]:
    return (yield from _one(_request(_FIND, of, key)))[_VALUE]


def _value_or_none(reply: Reply) -> int | None:
    return reply[_VALUE] if reply[_STATUS] == _OK else None


def find_many(of: int, keys: Iterable[AnyKey]) -> Steps[list[int | None]]:
    replies = yield b"".join(_request(_FIND, of, key) for key in keys)
    return _results(replies, _value_or_none, _ABSENT)


def _entry_or_none(request: bytes) -> Steps[Entry | None]:
    reply = yield from _one(request, _ABSENT)
    status, _, price, time, order, value, _, _, account, *_ = reply
    return Entry.of(price, time, order, value, account) if status == _OK else None


def first(of: int) -> Steps[Entry | None]:
    return _entry_or_none(_request(_FIRST, of))


def locate(of: int, order: int) -> Steps[Entry | None]:
    return _entry_or_none(_request(_LOCATE, of, (0, 0, order)))


def count(of: int) -> Steps[int]:
    return (yield from _one(_request(_COUNT, of)))[_VALUE]


def between(of: int, low: int, high: int) -> Steps[list[Entry]]:
    request = _request(_RANGE, of, (checked("low", low, SIGNED), 0, 0), high=checked("high", high, SIGNED))
    return _native.entries(Entry, (yield from _one(request))[_ROWS])


def depth(of: int, levels: int) -> Steps[list[Level]]:
    # To the library a limit of zero is none.
    rows = (yield from _one(_request(_DEPTH, of, limit=checked("levels", levels) or 1)))[_ROWS]
    return [Level(price, high << 64 | low, orders) for price, low, orders, high in _LEVEL.iter_unpack(rows)][:levels]


def look(lists: Iterable[int], levels: int) -> Steps[list[list[Level]]]:
    steps = [_request(_LOOK, of) for of in itertools.islice(lists, _native.MOST_STEPS + 1)]
    if not 1 <= len(steps) <= _native.MOST_STEPS:
        raise Invalid(f"a look has 1 to {_native.MOST_STEPS} lists")
    reply, *_ = yield b"".join([_request(_LOOK, limit=checked("levels", levels) or 1), *steps])
    if reply[_STATUS] == _UNAVAILABLE:
        raise Unavailable("the lists were too busy with batches, or out of reach, until the deadline")
    if reply[_STATUS] != _OK:
        raise _error(reply)
    depths: list[list[Level]] = [[] for _ in steps]
    for price, low, orders, high, which in _LEVEL_OF.iter_unpack(reply[_ROWS] if levels else b""):
        depths[which].append(Level(price, high << 64 | low, orders))
    return depths


def clear(of: int, account: int | None, cancelled: list[Entry] | None) -> Steps[int]:
    """Its receipt fills `cancelled`."""
    of_all, of_one = (_CLEAR, _CLEAR_ACCOUNT) if cancelled is None else _LISTINGS
    if cancelled is not None and not isinstance(cancelled, list):
        raise TypeError(f"`cancelled` is a list, not {type(cancelled).__name__}")
    if account is None:
        (reply,) = yield _request(of_all, of)
    else:
        (reply,) = yield _request(of_one, of, account=checked("account", account, ACCOUNTS))
    if reply[_STATUS] != _OK:
        raise _error(reply)
    return reply[_VALUE]


def _entries(rows: bytes) -> Iterator[Entry]:
    """Makes a few at a time, so that they are still in the processor's cache when they are used."""
    step = 256 * _ENTRY.size
    pieces = (_native.entries(Entry, rows[at : at + step]) for at in range(0, len(rows), step))
    return itertools.chain.from_iterable(pieces)


class Walk:
    """Where a walk has got to. If it ends in an error, that is in `error`."""

    def __init__(self, of: int, start: AnyKey, limit: int | None) -> None:
        self._of = of
        self._next = checked_key(start)
        self._left = UNSIGNED[-1] if limit is None else checked("limit", limit)
        self._batch = _FIRST_BATCH
        self._number = 0  # By which the library finds what it has read ahead.
        self.error: Error | None = None

    def goes_on(self) -> bool:
        return self._left > 0

    def request(self, most: int = UNSIGNED[-1]) -> bytes:
        return _request(_ADVANCE, self._of, self._next, self._number, limit=min(most, self._left))

    def take(self, reply: Reply) -> bytes:
        _, _, price, time, order, self._number, more, rows, *_ = reply
        self._next = price, time, order
        self._left = self._left - len(rows) // _ENTRY.size if more else 0
        if reply[_STATUS] != _OK:
            self.error = _error(reply)
        return rows

    def next_entries(self) -> Steps[Iterator[Entry]]:
        (reply,) = yield self.request(self._batch)
        self._batch = min(_BATCH_GROWTH * self._batch, self._left)
        return _entries(self.take(reply))

    def raise_error(self) -> None:
        if self.error is not None:
            raise self.error


def _arrays(walks: list[Walk], accounts: bool) -> Steps[list[Array]]:
    rows = {walk: bytearray() for walk in walks}
    while walks := [walk for walk in walks if walk.goes_on()]:
        replies = yield b"".join(walk.request() for walk in walks)
        for walk, reply in zip(walks, replies):
            rows[walk] += walk.take(reply)
    arrays = [np.frombuffer(packed, ACCOUNT_ENTRY_DTYPE) for packed in rows.values()]
    return arrays if accounts else [array[list(Entry._fields)].astype(ENTRY_DTYPE) for array in arrays]


def to_numpy(walk: Walk, accounts: bool) -> Steps[Array]:
    (array,) = yield from _arrays([walk], accounts)
    walk.raise_error()
    return array


def walk_many(walks: list[Walk], accounts: bool) -> Steps[list[Array]]:
    arrays = yield from _arrays(walks, accounts)
    errors = {index: walk.error for index, walk in enumerate(walks) if walk.error}
    if errors:
        raise Incomplete(errors, arrays)
    return arrays
