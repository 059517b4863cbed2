"""The game of quotes on a real cluster. No fault is needed for a reader to pass an order that is being moved."""

import ctypes
import os
import random
import re
import subprocess
import threading
import time
from collections import Counter
from pathlib import Path

from games.quotes import ACCOUNTS, BOOK, FILLS, PRICES, Quotes
from games.table import Table
from games.transcript import Call
from processes import wait_until

PROGRAM = Path(os.environ.get("FARLIST", "build/release/bin/farlist")).resolve()
CALLS = 30_000
LONGEST_GAME_S = 20  # Crowded cores play fewer calls.
OPEN, TAKE, TAKE_FOR = 2, 14, 15  # As in farlist/c.h, like the two structures.


def structure(fields):
    kinds = {"q": ctypes.c_int64, "Q": ctypes.c_uint64, "I": ctypes.c_uint32, "s": ctypes.c_char * 40}
    return type("Structure", (ctypes.Structure,), {"_fields_": [(one[2:], kinds[one[0]]) for one in fields.split()]})


Request = structure(
    "Q:tag I:call Q:list q:price Q:time Q:id Q:value Q:expected Q:limit q:high s:name I:account I:step_count Q:steps"
    " q:new_price Q:new_time Q:other"
)
Reply = structure(
    "Q:tag I:status Q:list q:price Q:time Q:id Q:value Q:more Q:row_count Q:rows I:account I:resolved Q:left Q:doubt"
    " I:step"
)


class Matcher:
    """It has several takes open, which then share a batch, and is told the value of its own order. No shell does."""

    def __init__(self, cluster):
        self.library = ctypes.CDLL(PROGRAM.parents[1] / "src/library/libfarlist.so")
        self.library.farlist_connect.restype, self.library.farlist_code.restype = ctypes.c_void_p, ctypes.c_char_p
        options = (ctypes.c_uint64 * 4)(60_000)
        self.client = ctypes.c_void_p(self.library.farlist_connect(bytes(cluster), options, None, 0))
        assert self.client
        opened = self.call([Request(call=OPEN, name=name.encode()) for name in (BOOK, FILLS)])
        self.book, self.fills = (reply.list for reply in opened)

    def call(self, requests):
        replies, count = (Reply * len(requests))(), ctypes.c_size_t(len(requests))
        self.library.farlist_call_many(self.client, (Request * len(requests))(*requests), replies, count)
        return replies

    def play(self, game, calls):
        takes = [
            Request(call=TAKE_FOR if account else TAKE, value=random.randint(1, 30), account=account)
            for account in (0, 0, random.randint(1, ACCOUNTS), random.randint(1, ACCOUNTS))
        ]
        for take in takes:
            take.list, take.price, take.other, take.new_time = self.book, PRICES, self.fills, next(game.serial)
        began, replies, ended = time.monotonic_ns(), self.call(takes), time.monotonic_ns()
        for take, reply in zip(takes, replies):
            code, key = self.library.farlist_code(reply.status).decode(), f"{reply.price} {reply.time} {reply.id}"
            answers = {"ok": f"ok {key} {reply.value} {reply.left}", "self": f"self {key} {reply.left}"}
            line = f"take {BOOK} {PRICES} {take.value} {take.account or ''} into {FILLS} {take.new_time}"
            calls.append(Call(began, ended, line, answers.get(code, code)))

    def play_until(self, over, game, calls):
        while not over.wait(0.005):
            self.play(game, calls)
        self.library.farlist_close(self.client)


def test_a_moved_order_is_one_order_and_every_value_was_once_true(tmp_path):
    cluster = tmp_path / "cluster"

    def launch(deadline_ms, **pipes):
        return subprocess.Popen([PROGRAM, "shell", "--cluster", cluster, "--deadline-ms", str(deadline_ms)], **pipes)

    subprocess.check_call([PROGRAM, "up", "--cluster", cluster, "--nodes=3", "--memory-mib=16", "--latency-us=50"])
    table = Table({"quotes": Quotes}, launch, tmp_path, deadlines_ms=[60_000])
    try:
        table.start(4, rest_s=1e-6, strike_gap_s=1e9)
        calls, end = table.calls["quotes"], time.monotonic() + LONGEST_GAME_S
        matcher = threading.Thread(target=Matcher(cluster).play_until, args=(table.over, table.games["quotes"], calls))
        matcher.start()
        wait_until(lambda: table.has_played() and (len(calls) > CALLS or time.monotonic() > end), "the game is over")
        table.over.set()
        matcher.join()
        table.stop()
        wait_until(table.read_what_is_left, "the lists are read")
    finally:
        table.stop()
        subprocess.check_call([PROGRAM, "down", "--cluster", cluster])
    complaints = list(table.complaints())
    kinds = Counter(re.sub(r"\[\S+ `(\w+).*?\] (\w+).*", r"\1 \2", complaint) for complaint in complaints)
    assert not complaints, f"{dict(kinds)}, such as {complaints[:3]}, among {dict(table.tally())}"
