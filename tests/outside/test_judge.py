"""The judge can fail: it passes honest records, and convicts doctored ones."""

import os
import random
import subprocess
import sys
from collections import namedtuple
from pathlib import Path

import numpy as np
import pytest

from record import PROGRESS

OPEN, INSERT, CANCEL, REPLACE, FIND, WALK, REMOVE, TAKE, CLEAR, COUNT, DEPTH, CREATE, DROP, IS_NAMED = range(1, 15)
UNANSWERED, OK, EXISTS, ABSENT, DIFFERS, FULL, UNAVAILABLE, UNKNOWN, LOST, REFUSED, NOT_DONE = range(11)
SELF, NO_SUCH_LIST = 11, 12
GARBAGE_KEY = 0xFFFFFFFF
SIGHTING = np.dtype([("key", "u4"), ("value", "u8")])
CALL = np.dtype([(name, "u8") for name in ("began_ns", "ended_ns", "value", "expected")]
                + [("life", "u4")] + [(name, "u2") for name in ("name", "customer", "key", "end_key", "list")]
                + [("verb", "u1"), ("answer", "u1")])

PROGRAMS = Path(os.environ.get("FARLIST", "build/release/bin/farlist")).resolve().parent
KEY = 3
LAST_BOOK, CATALOGUE, DAY_BOOK, NAMES = 6, 7, 8, 4096


Call = namedtuple("Call", [*CALL.names, "seen"], defaults=[0] * len(CALL.names) + [()])


def call(began, ended, verb, answer, value=0, expected=0, key=KEY, **others):
    return Call(began, ended, value, expected, key=key, verb=verb, answer=answer, **others)


def take(began, ended, answer, found=0, left=0, quantity=0, **others):
    return call(began, ended, TAKE, answer, left, found, end_key=quantity, **others)


def walk(began, ended, *seen, answer=OK, key=0, end_key=8, verb=WALK, **others):
    return call(began, ended, verb, answer, 0, len(seen), key, end_key=end_key, seen=seen, **others)


def depth(began, ended, *levels, asked=8):
    """Each level is (price, orders, quantity)."""
    seen = [(price << 16 | orders, quantity) for price, orders, quantity in levels]
    return walk(began, ended, *seen, end_key=asked, verb=DEPTH)


def create(began, ended, answer, key=KEY, list_id=0, verb=INSERT):
    return call(began, ended, verb, answer, 1, list_id, key, list=CATALOGUE)


def open_list(*how, **details):
    return create(*how, **details, verb=FIND)


def names(began, ended, *keys):
    return walk(began, ended, *((key, 1) for key in keys), end_key=NAMES, list=CATALOGUE)


def day(life, *how):
    """A call on a day book, or one that gives it. The life of any other call on its name is 0."""
    return call(*how, life=life, list=DAY_BOOK)


def write(stem, calls, seen):
    ending = np.zeros(1, CALL).tobytes()
    Path(f"{stem}.calls").write_bytes(bytes(PROGRESS.size) + calls.tobytes() + ending)
    Path(f"{stem}.seen").write_bytes(seen.tobytes())


def convicts(folder, loss_ns=0):
    verdict = subprocess.run([PROGRAMS / "outside_judge", folder, str(loss_ns)],
                             capture_output=True, text=True, check=False)
    assert verdict.returncode == int("VIOLATION" in verdict.stdout)
    return verdict.returncode == 1


def convicts_story(folder, story, loss_ns=0):
    """Each call is made by a trader of its own, and so is each list of calls."""
    folder.mkdir()
    for number, step in enumerate(story):
        calls = step if isinstance(step, list) else [step]
        seen = np.array(list(calls[0].seen), SIGHTING)
        write(folder / str(number), np.array([one[:-1] for one in calls], CALL), seen)
    return convicts(folder, loss_ns)


INSERTED = call(1, 2, INSERT, OK, 7)
CRASHED = call(1, 0, INSERT, UNANSWERED, 7)
ENTRY = (KEY, 7)
PAIR = [INSERTED, call(1, 2, INSERT, OK, 9, key=5)]
CREATED = create(2, 3, OK)
# The keys 3 and 18 are the first customer's, and 5 is the third's. The second price begins at 16.
TWO_LEVELS = [*PAIR, call(1, 2, INSERT, OK, 4, key=18)]
OPENING = [day(1, 1, 2, CREATE, OK), day(1, 3, 4, INSERT, OK, 7)]
CLOSING = [*OPENING, day(0, 5, 8, DROP, OK)]
NEXT_DAY = [*CLOSING, day(2, 9, 10, CREATE, OK)]
SLOW_INSERT = call(1, 5, INSERT, OK, 7)

# What came before, then an honest ending, then a doctored one.
STORIES = {
    "cancel_overtakes_its_insert": (
        [], [SLOW_INSERT, call(2, 4, CANCEL, OK)], [SLOW_INSERT, call(2, 6, CANCEL, ABSENT)]),
    "insert_overtakes_a_cancel": (
        [call(1, 0, INSERT, UNANSWERED, 8), walk(7, 8)],
        [SLOW_INSERT, call(2, 6, CANCEL, OK)], [call(1, 6, CANCEL, OK), SLOW_INSERT]),
    "take_trades_with_its_own_customer": (
        [INSERTED], take(3, 4, SELF, 7, 7, customer=1), take(3, 4, OK, 7, customer=1)),
    "self_has_a_value_that_never_was": ([INSERTED], take(3, 4, SELF, 7, 7, customer=1), take(3, 4, SELF, 6, 6, customer=1)),
    "take_spares_another_customer": ([INSERTED], take(3, 4, OK, 7, customer=2), take(3, 4, SELF, 7, 7, customer=2)),
    "self_changed_something": ([INSERTED, take(3, 4, SELF, 7, 7, customer=1)], walk(5, 6, ENTRY), walk(5, 6)),
    "clear_leaves_an_entry": ([*PAIR, call(3, 4, CLEAR, OK, 2)], walk(5, 6), walk(5, 6, ENTRY)),
    "clear_leaves_an_entry_that_was_replaced": (
        [INSERTED, call(3, 6, CLEAR, OK, 1), call(4, 5, REPLACE, OK, 9, 7)], walk(7, 8), walk(7, 8, (KEY, 9))),
    "clear_hits_another_customer": (
        [*PAIR, call(3, 4, CLEAR, OK, 1, customer=1)], walk(5, 6, (5, 9)), walk(5, 6)),
    "clear_goes_on_after_its_answer": (
        [call(4, 5, INSERT, OK, 7), walk(6, 7)], call(1, 4, CLEAR, OK, 1), call(1, 3, CLEAR, OK, 0)),
    "unavailable_clear_changed_something": (
        [*PAIR, walk(5, 6, ENTRY)], call(3, 0, CLEAR, UNKNOWN), call(3, 4, CLEAR, UNAVAILABLE)),
    "clear_counts_too_many": (PAIR, call(3, 4, CLEAR, OK, 1, customer=3), call(3, 4, CLEAR, OK, 2, customer=3)),
    "clear_counts_too_few": ([*PAIR, call(3, 4, CANCEL, OK)], call(3, 4, CLEAR, OK, 1), call(3, 4, CLEAR, OK, 0)),
    "count_is_short": ([*PAIR, call(4, 5, CANCEL, OK)], call(3, 6, COUNT, OK, 1), call(3, 6, COUNT, OK, 0)),
    "count_has_an_entry_twice": (
        [*PAIR, call(4, 5, REPLACE, OK, 8, 7)], call(3, 6, COUNT, OK, 2), call(3, 6, COUNT, OK, 3)),
    "depth_has_a_wrong_quantity": (PAIR, depth(3, 4, (0, 2, 16)), depth(3, 4, (0, 2, 15))),
    "depth_cuts_a_level_short": (TWO_LEVELS, depth(3, 4, (0, 2, 16), asked=1), depth(3, 4, (0, 1, 7), asked=1)),
    "depth_skips_a_level": (TWO_LEVELS, depth(3, 4, (0, 2, 16), (1, 1, 4)), depth(3, 4, (1, 1, 4))),
    "depth_invents_a_level": (PAIR, depth(3, 4, (0, 2, 16)), depth(3, 4, (0, 2, 16), (2, 1, 4))),
    "dropped_list_is_read": (CLOSING, day(1, 7, 10, FIND, ABSENT), day(1, 9, 10, FIND, ABSENT)),
    "dropped_list_is_opened": (CLOSING, day(0, 9, 10, OPEN, NO_SUCH_LIST), day(1, 9, 10, OPEN, OK)),
    "dropped_list_is_named": (CLOSING, day(0, 7, 10, IS_NAMED, EXISTS), day(0, 9, 10, IS_NAMED, EXISTS)),
    "dropped_list_keeps_its_name": (CLOSING, day(2, 9, 10, CREATE, OK), day(0, 9, 10, CREATE, EXISTS)),
    "drop_invents_a_value": (CLOSING, day(1, 6, 7, FIND, OK, 7), day(1, 6, 7, FIND, OK, 8)),
    "holder_sees_the_next_list": (
        [*NEXT_DAY, day(2, 11, 12, INSERT, OK, 7)], day(1, 13, 14, FIND, NO_SUCH_LIST), day(1, 13, 14, FIND, OK, 7)),
    "holder_changes_the_next_list": (
        [*NEXT_DAY, day(1, 11, 12, INSERT, NO_SUCH_LIST, 9)],
        day(2, 13, 14, FIND, ABSENT), day(2, 13, 14, FIND, OK, 9)),
    "next_list_inherits_an_entry": (NEXT_DAY, day(2, 11, 12, FIND, ABSENT), day(2, 11, 12, FIND, OK, 7)),
    "drop_empties_the_next_list": (
        [*NEXT_DAY, day(2, 11, 12, INSERT, OK, 9)], day(2, 13, 14, FIND, OK, 9), day(2, 13, 14, FIND, ABSENT)),
    "list_ends_without_a_drop": (
        [*OPENING, day(1, 7, 8, FIND, NO_SUCH_LIST)], day(0, 5, 0, DROP, UNANSWERED), day(0, 5, 6, DROP, UNAVAILABLE)),
    "name_is_denied_without_a_drop": (OPENING, day(1, 5, 6, OPEN, OK), day(0, 5, 6, OPEN, NO_SUCH_LIST)),
    "name_is_created_without_a_drop": (OPENING, day(0, 5, 6, CREATE, EXISTS), day(2, 5, 6, CREATE, OK)),
    "remove_tells_another_value": ([INSERTED], call(3, 4, REMOVE, OK, 7), call(3, 4, REMOVE, OK, 8)),
    "remove_ignores_what_it_expects": ([INSERTED], call(3, 4, REMOVE, DIFFERS, 7, 8), call(3, 4, REMOVE, OK, 7, 8)),
    "shares_are_taken_twice": (
        [INSERTED, take(3, 6, OK, 7, 5, 2)], take(4, 5, OK, 5), take(4, 5, OK, 7, 5, 2)),
    "take_passes_an_entry": (PAIR, take(3, 4, OK, 7), take(3, 4, OK, 9, key=5)),
    "take_misses_every_entry": ([INSERTED], take(1, 4, ABSENT), take(3, 4, ABSENT)),
    "take_leaves_too_much": ([INSERTED], take(3, 4, OK, 7, 5, 2), take(3, 4, OK, 7, 6, 2)),
    "dead_taker_takes_too_much": (
        [INSERTED, take(3, 0, UNANSWERED, quantity=2, key=0)], call(4, 5, FIND, OK, 5), call(4, 5, FIND, OK, 3)),
    "what_was_not_done_takes_effect": (
        [INSERTED, take(3, 4, NOT_DONE)], call(5, 6, FIND, OK, 7), call(5, 6, FIND, ABSENT)),
    "insert_is_not_seen": ([INSERTED], walk(2, 4), walk(3, 4)),
    "insert_is_not_found": ([INSERTED], call(3, 4, FIND, OK, 7), call(3, 4, FIND, ABSENT)),
    "entry_is_hinted_and_never_linked": (
        [INSERTED, call(3, 4, FIND, OK, 7), call(6, 7, CANCEL, OK), walk(8, 9)],
        walk(3, 5, ENTRY, key=KEY, end_key=KEY + 1), walk(3, 5, key=KEY)),
    "out_of_order": (PAIR, walk(3, 4, ENTRY, (5, 9)), walk(3, 4, (5, 9), ENTRY)),
    "duplicate": ([INSERTED], walk(3, 4, ENTRY), walk(3, 4, ENTRY, ENTRY)),
    "torn_entry": (PAIR, walk(3, 4, ENTRY, (5, 9)), walk(3, 4, (KEY, 9), (5, 9))),
    "garbage_key": ([INSERTED], walk(3, 4, ENTRY), walk(3, 4, ENTRY, (GARBAGE_KEY, 7))),
    "skip_during_replace": ([INSERTED, call(3, 6, REPLACE, OK, 9, 7)],
                            walk(4, 5, (KEY, 9)), walk(4, 5)),
    "skip_before_an_error": (PAIR, walk(3, 4, ENTRY, answer=UNAVAILABLE, end_key=4),
                             walk(3, 4, (5, 9), answer=UNAVAILABLE, end_key=6)),
    "cancelled_entry_returns": ([INSERTED, call(3, 5, CANCEL, OK)],
                                walk(4, 7, ENTRY), walk(6, 7, ENTRY)),
    "two_inserts_win": ([INSERTED], call(1, 2, INSERT, EXISTS, 9), call(1, 2, INSERT, OK, 9)),
    "two_cancels_win": ([INSERTED, call(3, 5, CANCEL, OK)],
                        call(3, 5, CANCEL, ABSENT), call(3, 5, CANCEL, OK)),
    "replace_ignores_expected": ([INSERTED], call(3, 4, REPLACE, DIFFERS, 7, 5),
                                 call(3, 4, REPLACE, OK, 9, 5)),
    "crashed_insert_flickers": ([CRASHED, walk(2, 3), walk(4, 5, ENTRY)],
                                walk(6, 7, ENTRY), walk(6, 7)),
    "crashed_insert_lands_twice": ([CRASHED, call(2, 3, CANCEL, OK)], walk(4, 5), walk(4, 5, ENTRY)),
    "unknown_lands_after_it_was_settled": (
        [call(1, 4, INSERT, UNKNOWN, 7), call(3, 4, INSERT, OK, 7), call(5, 6, CANCEL, OK)],
        walk(7, 8), walk(7, 8, ENTRY)),
    "unavailable_changed_something": ([INSERTED, walk(5, 6)], call(3, 0, CANCEL, UNKNOWN),
                                      call(3, 4, CANCEL, UNAVAILABLE)),
    "full_changed_something": ([call(1, 2, INSERT, FULL, 7)], walk(3, 4), walk(3, 4, ENTRY)),
    "list_is_called_unknown": ([], call(1, 2, OPEN, UNAVAILABLE), call(1, 2, OPEN, REFUSED)),
    "lost_without_a_double_failure": ([], call(1, 2, FIND, UNAVAILABLE), call(1, 2, FIND, LOST)),
    "young_cancel_misses_a_new_insert": (
        [INSERTED, call(3, 4, CANCEL, OK), call(5, 6, INSERT, OK, 9), call(7, 8, CANCEL, OK, 0, 5)],
        walk(9, 10), walk(9, 10, (KEY, 9))),
    "young_cancel_hits_the_next_user_of_its_slot": (
        [INSERTED, call(3, 4, CANCEL, OK), call(5, 6, INSERT, OK, 9, key=5),
         call(7, 8, CANCEL, ABSENT, 0, 5)], walk(9, 10, (5, 9)), walk(9, 10)),
    "two_creates_win": ([CREATED], create(2, 3, EXISTS), create(2, 3, OK)),
    "new_list_is_not_opened": ([CREATED], open_list(4, 5, OK), open_list(4, 5, ABSENT)),
    "new_list_is_not_named": ([CREATED], names(4, 5, KEY), names(4, 5)),
    "name_has_two_lists": ([CREATED], open_list(4, 5, OK), open_list(4, 5, OK, list_id=1)),
    "list_has_two_names": ([CREATED], create(4, 5, OK, key=5, list_id=1), create(4, 5, OK, key=5)),
    "name_was_never_created": ([CREATED], names(4, 5, KEY), names(4, 5, KEY, 5)),
}


@pytest.mark.parametrize("name", STORIES)
def test_story(tmp_path, name):
    before, honest, doctored = STORIES[name]
    assert not convicts_story(tmp_path / "honest", [*before, honest])
    assert convicts_story(tmp_path / "doctored", [*before, doctored])


def test_a_lost_list_must_not_pass_for_an_empty_one(tmp_path):
    honest = walk(4, 5, answer=LOST, end_key=0)
    assert not convicts_story(tmp_path / "honest", [INSERTED, honest], loss_ns=3)
    assert convicts_story(tmp_path / "doctored", [INSERTED, walk(4, 5)], loss_ns=3)


Step = namedtuple("Step", ["began", "ended", "verb", "answer", "value", "expected"])


def outcome(step, held):
    """What the key holds after the step, or None if the step cannot happen now."""
    if step.answer == EXISTS:
        return held or None
    if step.answer == ABSENT:
        return None if held else 0
    if step.verb == CANCEL:
        return 0 if held else None
    needed = {INSERT: 0, REPLACE: step.expected, FIND: step.value}[step.verb]
    return step.value if held == needed else None


def can_be_ordered(steps, held=0):
    """By trying every order."""
    for index, step in enumerate(steps):
        rest = steps[:index] + steps[index + 1:]
        if any(0 < other.ended < step.began for other in rest):
            continue
        sequels = [outcome(step, held), held if step.answer == UNKNOWN else None]
        if any(after is not None and can_be_ordered(rest, after) for after in sequels):
            return True
    return not steps


def random_step(dice):
    verb, answer = dice.choice([(INSERT, OK), (INSERT, OK), (INSERT, EXISTS), (INSERT, UNKNOWN),
                                (CANCEL, OK), (CANCEL, ABSENT), (CANCEL, UNKNOWN), (FIND, OK),
                                (REPLACE, OK), (REPLACE, UNKNOWN)])
    began = dice.randint(1, 10)
    ended = 0 if answer == UNKNOWN and dice.random() < 0.5 else began + dice.randint(0, 8)
    return Step(began, ended, verb, answer, dice.randint(1, 2), dice.randint(1, 2))


def test_the_judge_agrees_with_brute_force(tmp_path):
    dice = random.Random(1)
    verdicts = set()
    for number in range(500):
        steps = [random_step(dice) for _ in range(7)]
        verdict = convicts_story(tmp_path / str(number), [call(*step) for step in steps])
        assert verdict != can_be_ordered(steps), steps
        verdicts.add(verdict)
    assert verdicts == {False, True}


def farlist(verb, cluster, *words):
    subprocess.run([PROGRAMS / "farlist", verb, "--cluster", cluster, *words], check=True)


@pytest.fixture(scope="module")
def real_records(tmp_path_factory):
    folder = tmp_path_factory.mktemp("real")
    cluster = folder / "cluster"
    farlist("up", cluster, "--nodes", "3", "--memory-mib", "4")
    try:
        subprocess.run([sys.executable, Path(__file__).with_name("check.py"), "--keep", "--traders=3",
                        "--programs", PROGRAMS, "--cluster", cluster, "--folder", folder], check=True)
    finally:
        farlist("down", cluster)
    return next(folder.glob("outside-*/records"))


def drop_last_entry(calls, _):
    calls["expected"][np.argmax(calls["expected"])] -= 1


def flip_one_bit(_, seen):
    seen["value"][len(seen) // 2] ^= np.uint64(1 << 40)


def hide_one_book(calls, _):
    calls["expected"][calls["list"] == LAST_BOOK] = 0


def drop_last_name(calls, _):
    calls["expected"][calls["list"] == CATALOGUE] -= 1


def move_into_the_past(calls, _):
    calls["began_ns"], calls["ended_ns"] = 1, 2


@pytest.mark.parametrize("doctor", [None, drop_last_entry, flip_one_bit, hide_one_book,
                                    drop_last_name, move_into_the_past])
def test_real_record(tmp_path, real_records, doctor):
    """Doctors the last reading of the lists, and leaves the traders' records as they are."""
    for path in real_records.glob("trader*"):
        (tmp_path / path.name).symlink_to(path)
    stem = real_records / "reader-1"
    calls = np.fromfile(f"{stem}.calls", CALL, count=100_000, offset=PROGRESS.size)
    calls = calls[calls["verb"] == WALK]
    seen = np.fromfile(f"{stem}.seen", SIGHTING, count=int(calls["expected"].sum()))
    if doctor:
        doctor(calls, seen)
    write(tmp_path / "reader", calls, seen)
    assert convicts(tmp_path) == bool(doctor)
