"""`restore` links many entries by one CAS, while others use its lists and things fail."""

import random
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import eventually, inserts, send
from test_dump import forged

NAMES = ["a", "b", "c"]
RESTORED = range(0, 40_000, 2)

pytestmark = pytest.mark.long


@pytest.fixture
def file(tmp_path):
    (tmp_path / "dump").write_bytes(forged(*((name.encode(), len(RESTORED), RESTORED) for name in NAMES)))
    return tmp_path / "dump"


def trade(shell, name, stop):
    """Works at the end of the list, where the next run is linked. Gives what must be there, and what may be."""
    added, cancelled, in_doubt = set(), set(), set()
    while not stop.is_set():
        prices = [entry[0] for entry in shell.walk(name)[0]]
        assert prices == sorted(set(prices))
        last = max((price for price in prices if price in RESTORED), default=0)
        for price in {last + 1, last + 1 + 2 * random.randrange(2000)} - added:
            added.add(price)
            answers = {shell.ask(inserts(name, [price])[0])}
            if random.random() < 0.5:
                cancelled.add(price)
                answers.add(shell.ask(f"cancel {name} {price} 0 0"))
            if answers != {"ok"}:
                assert any(answer.startswith(("error unknown", "error unavailable")) for answer in answers), answers
                in_doubt.add(price)
    return {*RESTORED, *added} - cancelled, in_doubt


def test_a_merge_that_is_paused_beside_traders_and_a_death_loses_nothing(up, transport, file):
    cluster = up(nodes=4, memory_mib=32, latency_us=1000, transport=transport)
    cluster.perform(f"create {name}" for name in NAMES)
    node, stop = random.choice(cluster.status()["nodes"]), threading.Event()
    with ThreadPoolExecutor() as pool:
        traders = [pool.submit(trade, cluster.shell(), name, stop) for name in NAMES]
        try:
            restore, watcher = cluster.start("restore", file, "--merge"), cluster.shell()
            eventually(lambda: watcher.ask("find a 0 0 0") == "ok 0")
            for _ in range(random.randint(1, 3)):
                restore.send_signal(signal.SIGSTOP)
                time.sleep(0.7)  # Its era is refused after that.
                restore.send_signal(signal.SIGCONT)
                time.sleep(random.uniform(0, 0.04))
            send(signal.SIGKILL, [node])
            assert restore.wait() == 0
        finally:
            stop.set()
    live = 0
    for name, trader in zip(NAMES, traders):
        expected, in_doubt = trader.result()
        prices = [entry[0] for entry in cluster.shell().walk(name)[0]]
        assert prices == sorted(set(prices)) and set(prices) ^ expected <= in_doubt
        live += len(prices)
    cluster.await_mirrors()
    cluster.await_tidy(live)


def test_a_list_that_is_dropped_during_a_restore_leaves_nothing(up, file):
    cluster = up(nodes=4, memory_mib=32, latency_us=1000)
    shell, restore = cluster.shell(), cluster.start("restore", file, stderr=subprocess.PIPE)
    eventually(lambda: shell.ask("find a 0 0 0") == "ok 0")
    assert shell.ask("drop a") == "ok"
    assert shell.ask("create a") == "ok"
    said = restore.communicate()[1]
    assert restore.returncode == 0 or "no_such_list" in said
    assert shell.walk("a")[1] == "end 0"
    cluster.run("restore", file, "--merge")
    cluster.await_tidy(len(NAMES) * len(RESTORED))
