"""The layouts of record.h."""

import numpy as np

LISTS = 6
GARBAGE_KEY = 0xFFFFFFFF
OPEN, INSERT, CANCEL, REPLACE, FIND, WALK = range(1, 7)
UNANSWERED, OK, EXISTS, ABSENT, DIFFERS, FULL, UNAVAILABLE, UNKNOWN, LOST, REFUSED = range(10)

PROGRESS = np.dtype([("steps", "u8", 2 * LISTS), ("inserts", "u8")])
SIGHTING = np.dtype([("key", "u4"), ("value", "u8")])
CALL = np.dtype(
    [(name, "u8") for name in ("began_ns", "ended_ns", "value", "expected")]
    + [(name, "u2") for name in ("key", "end_key", "list")]
    + [("verb", "u1"), ("answer", "u1")]
)


def read_progress(path):
    """All zeros for a trader that has yet to make its file."""
    found = np.fromfile(path, PROGRESS, count=1) if path.exists() else []
    return found[0] if len(found) else np.zeros(1, PROGRESS)[0]
