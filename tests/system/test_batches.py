"""`move` and `batch` in the shell and in Python, and what is conserved while their owners and a node die."""

import asyncio
import collections
import contextlib
import importlib
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import PATIENCE_S, eventually, long, send

BOOK = ["create asks", "create own", "insert asks 995 1 7 100 3", "insert asks 996 3 9 70 5"]
CONVERSATION = [
    ("move asks 995 1 7 994 4", "ok 100"),
    ("move asks 995 1 7 994 4", "absent"),
    ("move asks 994 4 7 994 4", "exists"),
    ("find asks 994 4 7", "ok 100"),
    ("batch insert own 0 0 1 1 ; cancel asks 996 3 9 60", "differs 2 70"),
    ("batch cancel own 0 0 1 ; insert asks 994 4 7 1", "absent 1"),
    ("batch insert own 0 0 1 1 ; insert own 0 0 1 2", "exists 2"),
    ("batch insert own 0 0 1 1 ; insert none 0 0 1 1", "error no_such_list"),
    ("batch cancel asks 994 4 7 ; insert asks 994 4 7 1 4", "error invalid"),
    ("count own", "ok 0"),
    ("BATCH Move asks 996 3 9 997 5;replace asks 997 5 9 70 20 ; insert own 0 0 9 997 5  # Amended.", "ok"),
    ("locate asks 9", "ok 997 5 9 20 5"),
    ("first own", "ok 0 0 9 997 5"),
    ("drop own", "ok"),
    ("create own", "ok"),
    ("batch replace asks 994 4 7 100 1 ; replace asks 997 5 9 20 2 ; insert own 1 1 1 1", "ok"),
    ("first asks", "ok 994 4 7 1 3"),
    ("batch", "error invalid"),
    ("batch cancel asks 994 4 7 ;", "error invalid"),
    ("batch cancel asks 994 4 7 ; find asks 997 5 9", "error invalid"),
    ("batch cancel asks 994 4 7 ; batch cancel asks 997 5 9", "error invalid"),
    ("batch cancel asks 994 4 7 ; move asks 997 5 9 1 -1", "error invalid"),
    ("move asks 994 4 7 1", "error invalid"),
    ("count asks", "ok 2"),
]


def without_explanations(answers):
    return [" ".join(answer.split()[:2]) if answer.startswith("error") else answer for answer in answers]


@pytest.mark.parametrize("in_flight", [1, 64])
def test_the_shell_answers_each_step_as_its_own_command_would(up, in_flight):
    cluster = up()
    cluster.perform(BOOK)
    shell = cluster.shell(in_flight=in_flight)
    shell.tell("\n".join(line for line, _ in CONVERSATION))
    assert without_explanations(shell.hear() for _ in CONVERSATION) == [answer for _, answer in CONVERSATION]


def test_the_longest_batch_fits_a_line_and_one_step_more_is_refused(up):
    cluster, most = up(), 2**64 - 1
    names = [f"{number:x>32}" for number in range(256)]
    cluster.perform(f"create {name}" for name in names)
    key = f"{-2**63} {most} {most}"
    inserts = [f"insert {name} {key} {most} {2**32 - 1}" for name in names]
    moves = [f"move {name} {key} {-2**63} {most - 1}" for name in names]
    batches = [[*inserts, moves[0]], inserts, moves, moves]
    answers = cluster.script("batch " + " ; ".join(steps) for steps in batches)
    assert answers == ["error invalid a batch has at most 256 steps", "ok", "ok", "absent 1"]
    cluster.await_tidy(live=256)


def test_commands_in_flight_follow_an_order_through_its_moves(up):
    cluster = up()
    cluster.perform(["create asks", "insert asks 0 0 7 5"])
    shell = cluster.shell(in_flight=64)
    steps = [f"move asks {price} 0 7 {price + 1} 0" for price in range(200)]
    shell.tell("\n".join(step if price % 2 else f"batch {step}" for price, step in enumerate(steps)))
    assert [shell.hear() for _ in steps] == ["ok", "ok 5"] * 100


def test_python_raises_the_refusal_of_a_step_and_names_it(up, farlist):
    address = up().address
    with farlist.connect(address, deadline_s=PATIENCE_S) as client, farlist.connect(address) as other:
        asks, own = client.create("asks"), client.create("own")
        client.batch([farlist.Insert(asks, (995, 1, 7), 100, account=3), farlist.Insert(own, (0, 0, 7), 995)])
        assert asks.move((995, 1, 7), 994, 2) == 100
        with pytest.raises(farlist.Absent):
            asks.move((995, 1, 7), 994, 2)
        note = farlist.Replace(own, (0, 0, 7), 995, 993)
        with pytest.raises(farlist.Differs) as refusal:
            client.batch([note, farlist.Move(asks, (994, 2, 7), 993, 3, expected=60)])
        assert (refusal.value.step, refusal.value.value) == (1, 100)
        with pytest.raises(farlist.Invalid, match="256"):
            client.batch(iter(lambda: note, None))
        with pytest.raises(farlist.Invalid, match="another client"):
            other.batch([note])
        with pytest.raises(TypeError):
            client.batch([tuple(note)])
        client.batch([])
        client.batch([farlist.Cancel(own, (0, 0, 7), expected=995), farlist.Move(asks, (994, 2, 7), 993, 3)])
        assert (list(own), list(asks), asks.first().account) == ([], [(993, 3, 7, 100)], 3)


def test_asyncio_keeps_moves_and_batches_behind_a_long_bulk_call(up, farlist):
    aio, address = importlib.import_module("farlist.aio"), up().address

    async def trade():
        async with await aio.connect(address, deadline_s=PATIENCE_S) as client:
            asks = await client.create("asks")
            await asyncio.gather(
                asks.insert_many((1, 0, order, 5) for order in range(500)),
                asks.move((1, 0, 499), 2, 0),
                client.batch(farlist.Move(asks, (1, 0, order), 3, 0) for order in range(400, 499)),
                asks.cancel((2, 0, 499)),
                asks.cancel((3, 0, 498)),
            )
            return await asks.depth(9)

    assert asyncio.run(trade()) == [(1, 2000, 400), (3, 490, 98)]


ORDERS, SHARES, MAKERS, QUOTES, PINS = 24, 50, 3, 6, 4


def new_key():
    return f"{random.randint(1000, 1003)} {random.getrandbits(62)} {random.getrandbits(62)}"


def quote(maker, number, turn):
    return f"{('bids', 'asks')[number % 2]} {100 * maker + 10 * (turn % 3) + number} {turn} {maker}"


def conserving_steps(shell):
    """Each leaves the sum of the book as it is, a maker's quotes at one time, and the pins untouched."""
    choice = random.randrange(5)
    if choice == 0:
        maker = random.randrange(MAKERS)
        turn = next((entry[1] for entry in shell.walk("asks")[0] if entry[2] == maker), 0)
        moves = ((quote(maker, number, turn), quote(maker, number, turn + 1)) for number in range(QUOTES))
        return [f"move {old} {' '.join(new.split()[1:3])}" for old, new in moves]
    if choice == 1:
        pin, ghost = f"pins 5 0 {random.randrange(PINS)}", f"pins 5 0 {PINS}"
        return [f"replace {pin} 100 666", f"insert {ghost} 666", f"cancel {ghost}", f"replace {pin} 666 100"]
    book = shell.walk("book")[0]
    (*one, value), (*other, rest) = random.choices(book[:8], k=2) if book else [(0, 0, 0, 0)] * 2
    one, other = (" ".join(map(str, key)) for key in (one, other))
    if choice == 2:
        return [f"move book {one} {random.randint(1000, 1003)} {random.getrandbits(62)}"]
    if choice == 3 or len(book) < ORDERS // 2:
        return [f"replace book {one} {value} {value // 2}", f"insert book {new_key()} {value - value // 2}"]
    return [f"cancel book {one} {value}", f"replace book {other} {rest} {rest + value}"]


@pytest.mark.parametrize("transport", ["shm", long("tcp")])
def test_shares_are_conserved_while_owners_are_killed_and_stopped_and_a_node_dies(up, transport):
    cluster = up(transport=transport, latency_us=300, memory_mib=8)
    cluster.perform(f"create {name}" for name in ("book", "pins", "bids", "asks"))
    cluster.perform(f"insert book {new_key()} {SHARES}" for _ in range(ORDERS))
    cluster.perform(f"insert pins 5 0 {pin} 100" for pin in range(PINS))
    cluster.perform(f"insert {quote(maker, number, 0)} 1" for maker in range(MAKERS) for number in range(QUOTES))
    done, owners, answers = threading.Event(), {}, collections.Counter()

    def trade(seat):
        while not done.is_set():
            shell = cluster.shell()
            assert shell.ask("count pins") == f"ok {PINS}"
            owners[seat] = shell.process
            with contextlib.suppress(AssertionError, BrokenPipeError, ValueError):  # It has been killed.
                while not done.is_set():
                    answers[shell.ask("batch " + " ; ".join(conserving_steps(shell))).split()[0]] += 1
            shell.process.kill()
            assert shell.process.wait() == -signal.SIGKILL

    def trade_plainly():
        shell = cluster.shell()
        while not done.is_set():
            taken = shell.ask("take book 2000 20").split()
            assert taken[0] in ("ok", "absent")
            assert taken == ["absent"] or shell.ask(f"insert book {new_key()} {taken[4]}") == "ok"
            assert shell.walk("pins")[0] == [(5, 0, pin, 100) for pin in range(PINS)]
            assert shell.ask(f"cancel pins 5 0 {PINS}") == "absent"

    with ThreadPoolExecutor(4) as pool:
        workers = [pool.submit(trade_plainly), *(pool.submit(trade, seat) for seat in range(3))]
        try:
            for blow in range(48):
                goal = answers["ok"] + 3
                eventually(lambda: answers["ok"] >= goal or any(worker.done() for worker in workers))
                if blow == 24:
                    send(signal.SIGKILL, cluster.status()["nodes"][1:2])
                owner = random.choice(list(owners.values()))
                owner.send_signal(signal.SIGKILL if blow % 3 else signal.SIGSTOP)
                done.wait(random.choice([0.002, 0.02, 0.4]) if blow % 3 == 0 else 0)
                owner.send_signal(signal.SIGCONT)
        finally:
            done.set()
        for worker in workers:
            worker.result()

    cluster.await_status(lambda status: not status["homes_without_mirror"] and not status["slots"]["awaiting_reuse"])
    desk, turns = cluster.shell(), collections.defaultdict(list)
    book = desk.walk("book")[0]
    assert sum(entry[3] for entry in book) == ORDERS * SHARES
    for _, turn, maker, _ in desk.walk("bids")[0] + desk.walk("asks")[0]:
        turns[maker].append(turn)
    assert all(turns[maker] == turns[maker][:1] * QUOTES != [] for maker in range(MAKERS)), turns
    cluster.await_tidy(live=len(book) + PINS + MAKERS * QUOTES)
    assert set(answers) <= {"ok", "absent", "differs", "exists"}
