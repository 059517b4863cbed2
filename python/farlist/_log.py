"""Routes the library's log to the logger named "farlist"."""

import atexit
import contextlib
import logging
import os
import threading

from . import _native

_LEVELS = (logging.INFO, logging.WARNING, logging.ERROR)  # In the order of farlist::LogLevel.
_logger = logging.getLogger("farlist")
# The library's thread emits. A child that was forked meanwhile would inherit the lock of the log's file, held for good.
_emitting = threading.RLock()
_LONGEST_WAIT_OF_A_FORK_S = 1  # A handler may be stuck, or be waiting for the thread that forks.


def _emit(level: int, time: float, text: bytes) -> None:
    if not _logger.isEnabledFor(_LEVELS[level]):
        return
    message = text.decode(errors="replace")
    record = _logger.makeRecord(_logger.name, _LEVELS[level], __file__, 0, message, (), None)
    record.created, record.msecs = time, time % 1 * 1000
    with _emitting:
        _logger.handle(record)


def _before_a_fork() -> None:
    _emitting.acquire(timeout=_LONGEST_WAIT_OF_A_FORK_S)


def _in_the_parent() -> None:
    with contextlib.suppress(RuntimeError):  # The wait was in vain.
        _emitting.release()


def _in_the_child() -> None:
    global _emitting
    _emitting = threading.RLock()


def start() -> None:
    _logger.addHandler(logging.NullHandler())  # Silent until the application sets up logging.
    os.register_at_fork(before=_before_a_fork, after_in_parent=_in_the_parent, after_in_child=_in_the_child)
    _native.start_log(_emit)
    atexit.register(_native.stop_log)
