"""The code of docs/tutorial.md: as it stands, whose own assertions say what is right, and in processes that die."""

import collections
import json
import os
import random
import signal
import subprocess
import sys
from pathlib import Path

import pytest

import tutorial_roles
from harness import BUILD, PATIENCE_S, eventually


@pytest.mark.parametrize("options", [[], ["-i"]], ids=["as a script", "at the prompt"])
def test_the_tutorial_runs(farlist, up, options):
    cluster, code = up(), "\n".join([*tutorial_roles.BLOCKS, "print('the end')\n"])
    code = code.replace('"/tmp/book"', f"{cluster.address!r}, deadline_s={PATIENCE_S}")
    how = {"cwd": Path(farlist.__file__).parents[1], "capture_output": True, "text": True, "timeout": PATIENCE_S}
    done = subprocess.run([sys.executable, *options], input=code, **how)
    assert "Error" not in done.stderr and "the end" in done.stdout
    assert cluster.script(["names"]) == ["end 0"]


@pytest.mark.parametrize("ending", ["error", "own order", "Ctrl-C"])
def test_an_order_that_ends_early_leaves_its_fills_on_record(farlist, up, ending):
    code = tutorial_roles.functions()
    with farlist.connect(up().address, deadline_s=PATIENCE_S) as client:
        lists = code.lists_of(client)
        code.submit(client, lists, 1, 101, code.SELL, 995, 10)
        if ending == "own order":
            code.submit(client, lists, 2, 102, code.SELL, 995, 1)
            assert code.filled(code.submit(client, lists, 2, 103, code.BUY, 995, 25)) == 10
        else:
            client.drop("ACME.bids")
            if ending == "Ctrl-C":
                lists[code.BUY].post = lambda *_: signal.default_int_handler(signal.SIGINT, None)
            with pytest.raises(KeyboardInterrupt if ending == "Ctrl-C" else farlist.NoSuchList):
                code.submit(client, lists, 2, 103, code.BUY, 995, 25)
        assert list(lists["fills"]) == [(995, 103, 101, 10)]
        assert lists["risk"].find((0, 0, 2)) == 995 * (11 if ending == "own order" else 25)


def test_an_amendment_that_is_refused_changes_nothing(farlist, up):
    code = tutorial_roles.functions()
    with farlist.connect(up().address, deadline_s=PATIENCE_S) as client:
        lists = code.lists_of(client)
        code.submit(client, lists, 1, 101, code.SELL, 1000, 1000)
        code.submit(client, lists, 2, 102, code.BUY, 900, 1)
        order = lists[code.SELL].first()
        for price, refusal in (1001, code.OverLimit), (900, farlist.Crosses):
            with pytest.raises(refusal):
                code.amend(client, lists, code.SELL, order, price, 1000)
        assert list(lists[code.SELL]) == [order] and lists["risk"].find((0, 0, 1)) == code.RISK_LIMIT
        code.amend(client, lists, code.SELL, order, 0, 0)
        assert not lists[code.SELL] and lists["risk"].find((0, 0, 1)) == 0


def test_a_bad_order_or_amendment_changes_no_exposure(farlist, up):
    code = tutorial_roles.functions()
    with farlist.connect(up().address, deadline_s=PATIENCE_S) as client:
        lists = code.lists_of(client)
        code.submit(client, lists, 1, 101, code.BUY, 1000, 500)
        order = lists[code.BUY].first()
        for price, quantity in (1000, -500), (-1000, 500), (-1000, -500), (0, 5):
            pytest.raises(ValueError, code.submit, client, lists, 1, 102, code.BUY, price, quantity)
            pytest.raises(ValueError, code.amend, client, lists, code.BUY, order, price, quantity)
        assert list(lists[code.BUY]) == [order] and lists["risk"].find((0, 0, 1)) == 500_000


class Role:
    def __init__(self, cluster, folder, *words):
        self.log = folder / f"{len(cluster.children)}.log"
        line = [sys.executable, tutorial_roles.__file__, cluster.address, *map(str, words)]
        with self.log.open("w") as out:
            self.process = subprocess.Popen(line, stdout=out, env=os.environ | {"PYTHONPATH": str(BUILD / "python")})
        cluster.children.append(self.process)

    def told(self):
        return [json.loads(line) for line in self.log.read_text().split("\n")[:-1]]

    def kill_after(self, lines):
        eventually(lambda: self.process.poll() is not None or self.log.read_text().count("\n") >= lines)
        self.process.kill()
        assert self.process.wait() == -signal.SIGKILL
        return self.told()


def test_the_exchange_stays_right_while_its_processes_are_killed(farlist, up, tmp_path):
    cluster, code, told = up(memory_mib=32, latency_us=200), tutorial_roles.functions(), []
    gateways = collections.deque(Role(cluster, tmp_path, "gateway", number) for number in range(3))
    for turn in range(3):
        publisher = Role(cluster, tmp_path, "publisher")
        for number in range(3 + 4 * turn, 7 + 4 * turn):
            told += gateways.popleft().kill_after(random.randint(30, 100))
            gateways.append(Role(cluster, tmp_path, "gateway", number))
        told += publisher.kill_after(1)
    publisher = Role(cluster, tmp_path, "publisher")
    eventually(publisher.told)
    told += [line for gateway in gateways for line in gateway.kill_after(30)]

    with farlist.connect(cluster.address, deadline_s=PATIENCE_S) as client:
        lists = code.lists_of(client)
        book = [lists[code.BUY], lists[code.SELL]]
        orders, records = [order for side in book for order in side], list(lists["fills"])
        exposures = {entry.id: entry.value for entry in lists["risk"]}
        last = json.loads(json.dumps(client.look(book, 5)))
    eventually(lambda: publisher.told()[-1][2] == last)
    told += publisher.kill_after(1)
    offered, filled, rested = ({id: of for kind, id, of in told if kind == k} for k in ("offered", "filled", "rested"))

    assert {tuple(fill) for fills in filled.values() for fill in fills} <= set(records) and records
    shares, owed = collections.Counter(), collections.Counter()
    for entry in orders + records:
        shares[entry.id] += entry.value
        owed[entry.account] += abs(entry.price) * entry.value
    for record in records:
        shares[record.time] += record.value
    assert all(found <= offered[order] for order, found in shares.items())
    assert all(shares[order] == offered[order] for order in [*rested, *(order.id for order in orders)])
    assert all(owed[account] <= exposure <= code.RISK_LIMIT for account, exposure in exposures.items())
    for bids, asks in (sides for kind, _, sides in told if kind == "shown"):
        assert not bids or not asks or -bids[0][0] < asks[0][0]
