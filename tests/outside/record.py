"""The parts of record.h that are read while traders run."""

import struct
from collections import namedtuple

LANES_OF_BOOK = [1, 1, 1, 1, 1, 1, 4]
PROGRESS = struct.Struct(f"{2 * len(LANES_OF_BOOK) + 1}Q")

Progress = namedtuple("Progress", ["steps", "walks", "inserts"])


def list_names():
    return [f"outside.{book}" + (f".{lane + 1}of{lanes}" if lanes > 1 else "")
            for book, lanes in enumerate(LANES_OF_BOOK) for lane in range(lanes)]


def read_progress(path):
    """All zeros for a trader that has yet to make its file."""
    with open(path if path.exists() else "/dev/zero", "rb") as file:
        *steps, inserts = PROGRESS.unpack(file.read(PROGRESS.size).ljust(PROGRESS.size, b"\0"))
    return Progress(steps, steps[len(LANES_OF_BOOK):], inserts)
