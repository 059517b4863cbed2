"""The other tests are worth no more than their check's power to object."""

import pytest

from history import Call, first_impossible

INSERTED = Call("insert", (7,), "ok", 0, 1)


@pytest.mark.parametrize(
    "later",
    [
        [Call("find", (), "absent", 2, 3)],
        [Call("find", (), "ok 8", 2, 3)],
        [Call("insert", (8,), "ok", 2, 3)],
        [Call("cancel", (), "ok", 2, 5), Call("cancel", (), "ok", 3, 6)],
        [Call("replace", (7, 8), "ok", 2, 3), Call("find", (), "ok 7", 4, 5)],
        [Call("cancel", (), None, 2, 3), Call("find", (), "absent", 4, 5), Call("find", (), "ok 7", 6, 7)],
    ],
)
def test_a_wrong_answer_is_found(later):
    assert first_impossible([INSERTED, *later]) is later[-1]


def test_an_update_in_doubt_may_land_late():
    later = [Call("cancel", (), None, 2, 3), Call("find", (), "ok 7", 4, 5), Call("find", (), "absent", 6, 7)]
    assert first_impossible([INSERTED, *later]) is None
