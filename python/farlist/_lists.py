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


def walks_of(client: AnyClient, lists: Iterable[BaseList[AnyClient]], limit: int | None) -> list[Walk]:
    walks = []
    for one in lists:
        if one._client is not client:  # Its number may mean another list here.
            raise Invalid(f"{one.name} was opened through another client")
        walks.append(Walk(one._id, LEAST_KEY, limit))
    return walks
