"""What the lists of both kinds of client have in common."""

from __future__ import annotations

from collections.abc import Iterable
from typing import Generic, TypeVar

from ._calls import Walk
from ._values import LEAST_KEY
from .errors import Invalid

AnyClient = TypeVar("AnyClient")


class BaseList(Generic[AnyClient]):
    def __init__(self, client: AnyClient, number: int, name: str) -> None:
        self._client = client
        self._id = number
        self.name = name

    def __repr__(self) -> str:
        return f"<farlist.List {self.name}>"

    def __eq__(self, other: object) -> bool:
        if not isinstance(other, BaseList):
            return NotImplemented
        return self._client is other._client and self._id == other._id

    def __hash__(self) -> int:
        return hash(self._id)


def number_of(client: AnyClient, one: BaseList[AnyClient]) -> int:
    if not isinstance(one, BaseList):
        raise TypeError(f"a list is what `open` or `create` returns, not {type(one).__name__}")
    if one._client is not client:  # Its number may mean another list here.
        raise Invalid(f"{one.name} was opened through another client")
    return one._id


def records_of(client: AnyClient, into: tuple[BaseList[AnyClient], int] | None) -> tuple[int, int]:
    return (0, 0) if into is None else (number_of(client, into[0]), into[1])


def walks_of(client: AnyClient, lists: Iterable[BaseList[AnyClient]], limit: int | None) -> list[Walk]:
    return [Walk(number_of(client, one), LEAST_KEY, limit) for one in lists]
