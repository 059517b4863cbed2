"""Finds the calls behind a cancellation that has passed through one of asyncio's own functions.

Those run a call in a task of its own, and drop that task's CancelledError. `gather` raises that of one child
for all. `wait_for` before Python 3.12, and a TaskGroup, raise the one that has cancelled their caller. asyncio
links none of these to the others, so that is done here, at the moment at which it cancels a call.
"""

from __future__ import annotations

import asyncio
import sys
from types import FrameType

from ._calls import RECEIPT, TOLD, Receipt
from .errors import Error, Incomplete, Invalid, Unknown

_TOGETHER = "_farlist_cancelled_together"


def _is_asyncios(frame: FrameType) -> bool:
    return str(frame.f_globals.get("__name__")).startswith("asyncio.")


def note_cancel(receipt: Receipt, canceller: FrameType | None) -> None:
    """Links the receipt to those of the calls that are cancelled with it."""
    cause: object = None
    while canceller is not None and _is_asyncios(canceller) and canceller.f_code.co_name == "cancel":
        if asyncio.isfuture(future := canceller.f_locals.get("self")) and not hasattr(future, "get_coro"):
            cause, receipt.is_gathered = future, True
        canceller = canceller.f_back
    handled = sys.exc_info()[1]
    if isinstance(handled, asyncio.CancelledError) and handled.__traceback__ is not None:
        if _is_asyncios(handled.__traceback__.tb_frame):
            vars(cause := handled).setdefault(RECEIPT, receipt)
    if cause is not None and not receipt.together:
        receipt.together = getattr(cause, _TOGETHER, [])
        setattr(cause, _TOGETHER, receipt.together)
        receipt.together.append(receipt)


def check_stands_for_one(exception: BaseException, receipt: Receipt) -> None:
    """Raises `Incomplete` with an `Unknown` for each update, if the exception has come of several calls."""
    is_the_callers = hasattr(exception, _TOGETHER) or hasattr(exception.__cause__, _TOGETHER)
    has_left_its_task = is_the_callers or (receipt.task is not None and receipt.task.cancelled())
    if isinstance(exception, Unknown) or not has_left_its_task:
        return
    if not receipt.is_gathered and len(receipt.together) <= 1:
        return
    doubts: dict[int, Error] = {}
    for one in filter(Receipt.is_of_an_update, receipt.together):
        doubts[len(doubts)] = unknown = Unknown("it was cancelled along with other calls; resolve each")
        vars(unknown).update({RECEIPT: one, TOLD: len(getattr(exception, "fills", ())) if one is receipt else 0})
    if not doubts:
        raise Invalid("this has cancelled no update, but tells nothing of the calls beside it that had ended")
    raise Incomplete(doubts, [None] * len(doubts))
