"""Why a call did not do what it was asked. Only `Unknown` and `Forgotten` leave any doubt."""

from collections.abc import Sequence
from typing import Any


class Error(Exception):
    """The base of farlist's exceptions."""

    step: "int | None" = None  # Of a `batch` that was refused: the first that could not be done, counted from 0.
    fills: Sequence[Any] = ()  # Of a `sweep`: those that it had made by then, which stand.


class CannotConnect(Error):
    """There is no such cluster, or it does not let us in."""


class Exists(Error):
    """The key, or the list's name, is taken. Nothing changed."""


class Absent(Error, LookupError):
    """There is no such entry. Nothing changed."""


class Differs(Error):
    """The entry holds `value`, and not what was expected. Nothing changed."""

    def __init__(self, value: int) -> None:
        super().__init__(value)
        self.value = value

    def __str__(self) -> str:
        return f"the entry holds {self.value}; nothing changed"


class Crosses(Error):
    """The other list of a `post` has an entry up to its limit. Nothing changed."""


class Invalid(Error, ValueError):
    """A name is malformed, or a number out of range. Nothing changed."""


class NoSuchList(Error, LookupError):
    """No list has this name. Nothing changed."""


class Full(Error):
    """No free memory. Nothing changed; cancels make room."""


class Unavailable(Error):
    """Needed memory was out of reach until the deadline. Nothing changed; retry."""


class Unknown(Error):
    """The update may have taken effect, or may yet, wholly. `Client.resolve` tells."""

    def __init__(self, explanation: str = "", doubt: int = 0) -> None:
        super().__init__(explanation)
        self.doubt = doubt


class NotDone(Error):
    """The update that was `Unknown` has not taken effect, and never will."""


class Forgotten(Error):
    """The cluster can no longer tell what became of the update that was `Unknown`."""


class OwnEntry(Error):
    """The first entry, at `key`, has the taker's own account. Nothing changed."""

    def __init__(self, key: tuple[int, int, int]) -> None:
        super().__init__(key)
        self.key = key

    def __str__(self) -> str:
        return f"the first entry, {tuple(self.key)}, has the taker's account; nothing changed"


class Lost(Error):
    """Every copy of something needed is gone. Nothing changed; retrying is useless."""


class Disconnected(Lost):
    """This client's cluster has been shut down. Nothing changed; connect again."""


class Incomplete(Error):
    """Some calls of a batch failed, and the others took effect.

    `errors` has each failure under its position in the batch. `results` is what the
    batch would have returned, with None at those positions.
    """

    def __init__(self, errors: dict[int, Error], results: Sequence[Any]) -> None:
        super().__init__(errors)
        self.errors = errors
        self.results = [None if i in errors else one for i, one in enumerate(results)]

    def __reduce__(self) -> tuple[Any, ...]:
        return Incomplete, (self.errors, self.results)

    def __repr__(self) -> str:
        return f"Incomplete({str(self)!r})"

    def __str__(self) -> str:
        index, error = next(iter(self.errors.items()))
        count = f"{len(self.errors)} of {len(self.results)} calls failed"
        return f"{count}; the first, at position {index}: {error}"


_BY_CODE = {
    "exists": Exists,
    "absent": Absent,
    "crosses": Crosses,
    "invalid": Invalid,
    "no_such_list": NoSuchList,
    "full": Full,
    "unavailable": Unavailable,
    "not_done": NotDone,
    "forgotten": Forgotten,
    "lost": Lost,
    "disconnected": Disconnected,
}


def from_code(code: str, explanation: str) -> Error:
    return _BY_CODE[code](explanation)
