"""The parts of record.h that the check reads itself."""

import struct
from collections import namedtuple

BOOKS = 7
PROGRESS = struct.Struct(f"{2 * BOOKS + 1}Q")
CALL = struct.Struct("4QI5H2B")
WALK = 6
ANSWERS = "unanswered ok exists absent differs full unavailable unknown lost refused not_done self no_such_list".split()
ERRORS = {"full", "unavailable", "unknown", "lost", "refused", "not_done", "no_such_list"}

Call = namedtuple("Call", "began_ns ended_ns value expected life name customer key end_key list verb answer")
Progress = namedtuple("Progress", ["steps", "walks", "inserts"])


def list_names():
    return [f"outside.{book}" for book in range(BOOKS)]


def read_progress(path):
    """All zeros for a trader that has yet to make its file."""
    with open(path if path.exists() else "/dev/zero", "rb") as file:
        *steps, inserts = PROGRESS.unpack(file.read(PROGRESS.size).ljust(PROGRESS.size, b"\0"))
    return Progress(steps, steps[BOOKS:], inserts)


def read_calls(path):
    with open(path, "rb") as file:
        file.seek(PROGRESS.size)
        while chunk := file.read(4096 * CALL.size):
            for *fields, verb, answer in CALL.iter_unpack(chunk):
                if not verb:
                    return
                yield Call(*fields, verb, ANSWERS[answer])
