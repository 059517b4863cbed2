"""Processes that run the functions of docs/tutorial.md until they are killed, and print what they do as JSON.

tutorial_roles.py CLUSTER gateway NUMBER | tutorial_roles.py CLUSTER publisher
"""

import contextlib
import itertools
import json
import os
import random
import re
import sys
import types
from pathlib import Path

from harness import PATIENCE_S

BLOCKS = re.findall("```python\n(.*?)```", (Path(__file__).parents[2] / "docs/tutorial.md").read_text(), re.DOTALL)


def functions():
    tutorial = types.ModuleType("tutorial")
    exec("\n".join(block for block in BLOCKS if "farlist.connect" not in block), vars(tutorial))
    return tutorial


def tell(*words):
    os.write(1, (json.dumps(words) + "\n").encode())


def gateway(code, client, lists, number):
    """Amendments keep an order's quantity. Account 1 trades in lots so large that it soon meets its limit."""
    farlist = code.farlist
    for order_id in itertools.count(int(number) << 32):
        account, side, price = random.randint(1, 500), random.choice((-1, 1)), random.randint(990, 1000)
        account, quantity = (1, 300) if random.random() < 0.1 else (account, random.randint(1, 20))
        tell("offered", order_id, quantity)
        with contextlib.suppress(code.OverLimit):
            fills = code.submit(client, lists, account, order_id, side, price, quantity)
            tell("filled", order_id, [[fill.key.price, order_id, fill.key.id, fill.quantity] for fill in fills])
        if order := lists[side].first():
            tell("rested", order.id, order.value)
            with contextlib.suppress(code.OverLimit, farlist.Crosses, farlist.Differs, farlist.Absent):
                code.amend(client, lists, side, order, random.randint(990, 1000), order.value)


def publisher(code, client, lists):
    for sides in code.level2(client, lists):
        tell("shown", 0, sides)


if __name__ == "__main__":
    code = functions()
    client = code.farlist.connect(sys.argv[1], deadline_s=PATIENCE_S)
    globals()[sys.argv[2]](code, client, code.lists_of(client), *sys.argv[3:])
