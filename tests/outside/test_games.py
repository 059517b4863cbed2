"""The judges of the games, on transcripts that are right but for one line, or not at all."""

import re

import pytest

from games import GAMES
from games.transcript import Call

LIST = re.compile(r"\b([a-z]+\.\d|orders|fills|quotes|bids|trades)\b")  # Without its prefix.

# A line is `BEGAN-ENDED command -> row | row | answer`. Those that begin at 900 are the final walks.
# A line with two outputs, `right <> wrong`, must be convicted with the second.
TRANSCRIPTS = {
    "batch is whole": (
        "keys",
        """
        1-2 insert keys.0 0 1 0 5 -> ok
        3-4 batch cancel keys.0 0 1 0 5 ; insert keys.1 0 2 0 5 ; insert keys.1 0 3 0 5 -> error unknown
        900-901 walk keys.0 -> end 0 <> entry 0 1 0 5 | end 1
        900-901 walk keys.1 -> entry 0 2 0 5 | entry 0 3 0 5 | end 2 <> entry 0 2 0 5 | end 1""",
    ),
    "batch in doubt may do nothing": (
        "keys",
        """
        1-2 insert keys.0 0 1 0 5 -> ok
        3-4 move keys.0 0 1 0 1 2 -> error unknown
        900-901 walk keys.0 -> entry 0 1 0 5 | end 1 <> end 0""",
    ),
    "move has one moment": (
        "keys",
        """
        1-2 insert keys.0 0 1 0 5 -> ok
        3-20 move keys.0 0 1 0 1 2 -> ok 5 <> error unavailable
        4-5 find keys.0 1 2 0 -> ok 5
        6-7 find keys.0 0 1 0 -> absent <> ok 5""",
    ),
    "move leaves no gap": (
        "keys",
        """
        1-2 insert keys.0 0 1 0 5 -> ok
        3-20 move keys.0 0 1 0 1 2 -> ok 5
        4-5 find keys.0 0 1 0 -> absent
        6-7 find keys.0 1 2 0 -> ok 5 <> absent""",
    ),
    "one rival wins": (
        "keys",
        """
        1-2 batch insert keys.0 0 1 0 5 ; insert keys.0 0 2 0 5 -> ok
        3-6 cancel keys.0 0 1 0 -> ok
        3-6 batch cancel keys.0 0 1 0 ; replace keys.0 0 2 0 5 5 -> absent 1 <> ok
        7-8 batch cancel keys.0 0 2 0 ; cancel keys.0 0 1 0 -> absent 2 <> absent 1""",
    ),
    "posts do not cross": (
        "keys",
        """
        1-4 post side.0 4 1 0 5 0 side.1 4 -> ok
        2-3 post side.1 4 2 0 5 0 side.0 4 -> crosses <> ok
        5-6 post side.1 3 3 0 5 0 side.0 5 -> crosses <> ok
        7-8 post side.1 5 4 0 5 0 side.0 3 -> ok <> crosses""",
    ),
    "changed names what came after the token": (
        "changes",
        """
        1-2 insert quiet.1 1 1 0 9 -> ok
        3-4 changed 0 -> name quiet.1 | end a <> end a
        5-6 batch cancel quiet.1 1 1 0 ; insert quiet.2 1 2 0 9 -> ok
        5-9 insert quiet.3 1 3 0 9 -> ok
        7-8 changed a -> name quiet.1 | name quiet.2 | end b <> name quiet.1 | end b""",
    ),
    "look sees the total": (
        "bank",
        """
        1-2 look 6 bank.0 bank.1 -> level 0 999999 1 1 | level 3 1 1 2 | end 2 <> level 0 999999 1 1 | end 1
        900-901 walk bank.0 -> entry 0 0 0 1000000 | end 1 <> entry 0 0 0 999999 | end 1""",
    ),
    "fill of a dead matcher has its record": (
        "fills",
        """
        1-2 insert orders 0 1 1 50 2 -> ok
        3-4 take orders 4 20 into fills 7 -> error unknown <> not_done
        900-901 walk orders -> entry 0 1 1 30 2 | end 1 <> entry 0 1 1 50 2 | end 1
        900-901 walk fills -> entry 0 7 1 20 2 | end 1 <> end 0""",
    ),
    "sweep of all is whole": (
        "fills",
        """
        1-2 insert orders 0 1 1 50 2 -> ok
        3-4 sweep orders 4 60 into fills 7 -> error unknown
        5-6 insert orders 0 2 2 10 3 -> ok
        7-8 sweep orders 4 10 all into fills 8 -> fill 0 2 2 10 0 3 | end 1 <> end 0
        900-901 walk orders -> end 0
        900-901 walk fills -> entry 0 7 1 50 2 | entry 0 8 2 10 3 | end 2""",
    ),
    "sweep passes no order": (
        "fills",
        """
        1-4 insert orders 0 1 1 50 2 -> ok
        1-2 insert orders 1 2 2 10 3 -> ok
        3-6 sweep orders 4 10 into fills 7 -> fill 1 2 2 10 0 3 | end 1
        7-8 sweep orders 4 51 all into fills 8 -> end 0
        7-8 sweep orders 4 50 all into fills 9 -> error unavailable <> end 0
        7-8 take orders 4 1 into fills 10 -> error unavailable <> absent
        900-901 walk orders -> entry 0 1 1 50 2 | end 1
        900-901 walk fills -> entry 1 7 2 10 3 | end 1""",
    ),
    "moved order is never passed": (
        "quotes",
        """
        1-2 insert quotes 1 1 1 50 2 -> ok
        1-2 insert quotes 3 2 2 50 3 -> ok
        3-8 move quotes 1 1 1 0 3 -> ok 50
        4-7 first quotes -> ok 1 1 1 50 2 <> ok 3 2 2 50 3
        4-7 first quotes -> ok 0 3 1 50 2 <> absent
        4-7 take quotes 1 1 -> error unavailable <> absent
        4-7 take quotes 0 1 -> absent
        4-7 take quotes 4 1 2 -> self 0 3 1 <> ok 3 2 2 0 50 3
        4-7 take quotes 4 1 3 -> error unavailable <> self 3 2 2
        4-7 sweep quotes 1 30 -> error unavailable <> end 0
        4-7 sweep quotes 4 100 all -> error unavailable <> end 0
        4-7 sweep quotes 4 101 all into trades 4 -> end 0 <> error exists
        4-7 take quotes 4 1 1 -> error unavailable <> error exists
        4-7 post bids 0 5 0 1 0 quotes 1 -> crosses <> ok
        4-7 post bids 0 6 0 1 0 quotes 0 -> ok
        4-7 clear quotes 2 listing -> error unknown <> ok 0
        900-901 walk quotes -> entry 0 3 1 50 2 | entry 3 2 2 50 3 | end 2""",
    ),
    "order that a batch moves may be behind only while it can be": (
        "quotes",
        """
        1-2 insert quotes 3 1 1 50 2 -> ok
        1-2 insert quotes 2 2 2 50 3 -> ok
        3-6 batch cancel quotes 3 1 1 50 ; insert quotes 0 3 1 50 2 -> ok
        4-5 first quotes -> ok 2 2 2 50 3
        7-8 first quotes -> ok 0 3 1 50 2 <> ok 2 2 2 50 3
        7-8 find quotes 3 1 1 -> absent <> ok 50
        900-901 walk quotes -> entry 0 3 1 50 2 | entry 2 2 2 50 3 | end 2""",
    ),
    "value was once true": (
        "quotes",
        """
        1-2 insert quotes 1 1 1 50 2 -> ok
        3-4 take quotes 4 1 -> ok 1 1 1 1 49 2 <> ok 1 1 1 1 48 2
        5-8 take quotes 4 1 2 into trades 2 -> self 1 1 1 49 <> self 1 1 1 19
        6-7 find quotes 1 1 1 -> ok 49 <> ok 50
        6-9 clear quotes 2 listing -> entry 1 1 1 49 2 | ok 1 <> entry 1 1 1 49 2 | entry 1 1 1 49 2 | ok 2""",
    ),
}


def complaints(name, wrong_line=None):
    game, text = TRANSCRIPTS[name]
    calls, final = [], []
    for number, line in enumerate(LIST.sub(r"outside.\g<0>", text).strip().splitlines()):
        request, outputs = line.split(" -> ")
        times, command = request.split(maxsplit=1)
        *rows, answer = outputs.split(" <> ")[number == wrong_line].split(" | ")
        call = Call(*map(int, times.split("-")), command, answer, rows)
        (final if call.began == 900 else calls).append(call)
    return list(GAMES[game].judge(calls, final))


@pytest.mark.parametrize("name", TRANSCRIPTS)
def test_a_right_transcript_passes(name):
    assert complaints(name) == []


@pytest.mark.parametrize(
    ("name", "line"),
    [
        (name, number)
        for name, (_, text) in TRANSCRIPTS.items()
        for number, line in enumerate(text.strip().splitlines())
        if " <> " in line
    ],
)
def test_one_wrong_answer_is_convicted(name, line):
    assert complaints(name, line)
