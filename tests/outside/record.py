"""The parts of record.h that are read while traders run."""

import struct
from collections import namedtuple

BOOKS = 7
PROGRESS = struct.Struct(f"{2 * BOOKS + 1}Q")

Progress = namedtuple("Progress", ["steps", "walks", "inserts"])


def list_names():
    return [f"outside.{book}" for book in range(BOOKS)]


def read_progress(path):
    """All zeros for a trader that has yet to make its file."""
    with open(path if path.exists() else "/dev/zero", "rb") as file:
        *steps, inserts = PROGRESS.unpack(file.read(PROGRESS.size).ljust(PROGRESS.size, b"\0"))
    return Progress(steps, steps[BOOKS:], inserts)
