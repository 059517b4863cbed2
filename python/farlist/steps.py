"""The steps of `Client.batch`. Each takes a list, and then what the call of its name takes."""

from __future__ import annotations

from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple, Union

from . import _calls
from ._lists import BaseList, number_of
from ._values import AnyKey


class Insert(NamedTuple):
    of: BaseList[Any]
    key: AnyKey
    value: int
    account: int = 0


class Cancel(NamedTuple):
    of: BaseList[Any]
    key: AnyKey
    expected: int | None = None


class Replace(NamedTuple):
    of: BaseList[Any]
    key: AnyKey
    old: int
    new: int


class Move(NamedTuple):
    of: BaseList[Any]
    key: AnyKey
    new_price: int
    new_time: int
    expected: int | None = None


class Post(NamedTuple):
    of: BaseList[Any]
    key: AnyKey
    value: int
    other: BaseList[Any]
    limit_price: int
    account: int = 0


Step = Union[Insert, Cancel, Replace, Move, Post]  # Python 3.9 has no `|` for types.


def packed(client: object, steps: Iterable[Step]) -> Iterator[bytes]:
    for step in steps:
        if isinstance(step, Move):
            yield _calls.moving(number_of(client, step.of), *step[1:])
        elif isinstance(step, Insert):
            yield _calls.insertion(number_of(client, step.of), *step[1:])
        elif isinstance(step, Cancel):
            yield _calls.removal(number_of(client, step.of), *step[1:])
        elif isinstance(step, Replace):
            yield _calls.replacement(number_of(client, step.of), *step[1:])
        elif isinstance(step, Post):
            of, other = number_of(client, step.of), number_of(client, step.other)
            yield _calls.posting(of, step.key, step.value, other, step.limit_price, step.account)
        else:
            raise TypeError(f"a step is an Insert, a Cancel, a Replace, a Move or a Post, not {type(step).__name__}")
