"""Sorted linked lists in the memories of many machines.

    with farlist.connect("/tmp/book") as client:
        asks = client.create("ACME.asks", exist_ok=True)
        asks.insert((995, 1, 7), 100)
        print(asks.to_numpy()["value"].sum())

`farlist.aio` has the same calls for asyncio.
Suspicions, failovers and the like go to the `logging` logger named "farlist".
"""

from . import _log
from .client import ENTRY_DTYPE, Changes, Client, Entry, Key, Level, List, Taken, connect
from .errors import (
    Absent,
    CannotConnect,
    Crosses,
    Differs,
    Disconnected,
    Error,
    Exists,
    Forgotten,
    Full,
    Incomplete,
    Invalid,
    Lost,
    NoSuchList,
    NotDone,
    OwnEntry,
    Unavailable,
    Unknown,
)
from .steps import Cancel, Insert, Move, Post, Replace

__all__ = [
    "ENTRY_DTYPE",
    "Absent",
    "Cancel",
    "CannotConnect",
    "Changes",
    "Client",
    "Crosses",
    "Differs",
    "Disconnected",
    "Entry",
    "Error",
    "Exists",
    "Forgotten",
    "Full",
    "Incomplete",
    "Insert",
    "Invalid",
    "Key",
    "Level",
    "List",
    "Lost",
    "Move",
    "NoSuchList",
    "NotDone",
    "OwnEntry",
    "Post",
    "Replace",
    "Taken",
    "Unavailable",
    "Unknown",
    "connect",
]

_log.start()
