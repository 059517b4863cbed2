"""`dump` and `clear` beside gateways that keep moving orders from one end of a book to the other."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from harness import eventually

RESTING = 2000
MOVED = 8
FAR = 10**6
IN_MOTION = "Lists in which a moved order may be missing, or there twice: asks"


def stock(cluster):
    resting = [f"insert asks {price} 0 {MOVED + price} 1 1" for price in range(RESTING)]
    cluster.perform(["create asks", *resting, *(f"insert asks {FAR} 0 {order} 1 2" for order in range(MOVED))])


@contextmanager
def movers(cluster):
    """Each moves one order of account 2, by `move` or by a batch, until that is gone."""
    is_over, moves = threading.Event(), [0] * MOVED

    def keep_moving(shell, order):
        price = FAR
        while not is_over.is_set():
            if order % 2:
                answer = shell.ask(f"move asks {price} 0 {order} {-price} 0")
            else:
                answer = shell.ask(f"batch cancel asks {price} 0 {order} ; insert asks {-price} 0 {order} 1 2")
            if not answer.startswith("ok"):
                return
            price, moves[order] = -price, moves[order] + 1

    with ThreadPoolExecutor(MOVED) as pool:
        running = [pool.submit(keep_moving, cluster.shell(), order) for order in range(MOVED)]
        try:
            eventually(lambda: all(moves))
            yield
        finally:
            is_over.set()
    for one in running:
        one.result()


def test_a_dump_has_a_moved_order_once_or_names_its_list(up, tmp_path):
    cluster = up(memory_mib=16)
    stock(cluster)
    whole = f"Dumped {RESTING + MOVED} entries"
    with movers(cluster):
        for _ in range(20):
            said = cluster.run("dump", tmp_path / "dump")
            assert whole in said or IN_MOTION in said
    said = cluster.run("dump", tmp_path / "dump")
    assert whole in said and IN_MOTION not in said


def test_clear_leaves_no_moved_order(up):
    cluster = up(memory_mib=16)
    stock(cluster)
    shell = cluster.shell()
    with movers(cluster):
        assert shell.ask("clear asks 2") == f"ok {MOVED}"
        assert shell.ask("count asks") == f"ok {RESTING}"
