"""Routes the library's log to the logger named "farlist"."""

import atexit
import logging

from . import _native

_LEVELS = (logging.INFO, logging.WARNING, logging.ERROR)  # In the order of farlist::LogLevel.
_logger = logging.getLogger("farlist")


def _emit(level: int, time: float, text: bytes) -> None:
    if not _logger.isEnabledFor(_LEVELS[level]):
        return
    message = text.decode(errors="replace")
    record = _logger.makeRecord(_logger.name, _LEVELS[level], __file__, 0, message, (), None)
    record.created, record.msecs = time, time % 1 * 1000
    _logger.handle(record)


def start() -> None:
    _logger.addHandler(logging.NullHandler())  # Silent until the application sets up logging.
    _native.start_log(_emit)
    atexit.register(_native.stop_log)
