"""Sorted linked lists in the memories of many machines.

    with farlist.connect("/tmp/book") as client:
        asks = client.create("ACME.asks", exist_ok=True)
        asks.insert((995, 1, 7), 100)
        print(asks.to_numpy()["value"].sum())

`farlist.aio` has the same calls for asyncio.
Suspicions, failovers and the like go to the `logging` logger named "farlist".
"""

from . import _log
from .client import ENTRY_DTYPE, Client, Entry, Key, Level, List, Taken, connect
from .errors import (
    Absent,
    CannotConnect,
    Differs,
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

__all__ = [
    "ENTRY_DTYPE",
    "Absent",
    "CannotConnect",
    "Client",
    "Differs",
    "Entry",
    "Error",
    "Exists",
    "Forgotten",
    "Full",
    "Incomplete",
    "Invalid",
    "Key",
    "Level",
    "List",
    "Lost",
    "NoSuchList",
    "NotDone",
    "OwnEntry",
    "Taken",
    "Unavailable",
    "Unknown",
    "connect",
]

_log.start()
