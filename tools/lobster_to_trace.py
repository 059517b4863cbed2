#!/usr/bin/env python3
"""Converts a LOBSTER message file into a trace for `farlist replay`.

    tools/lobster_to_trace.py AAPL_2012-06-21_34200000_57600000_message_10.csv > aapl.csv

The two sides become the lists SYMBOL.bid and SYMBOL.ask, and an order's value is its remaining
size. Messages about orders that were entered before the file begins are left out, as are hidden
executions, crosses and halts, none of which changes an order that the trace knows.
"""

import argparse
import csv
import shutil
import sys
import tempfile
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path

HEADER = ("at_ns", "gateway", "list", "op", "price", "time", "id", "value")
SUBMISSION, PARTIAL_CANCEL, DELETION, EXECUTION = 1, 2, 3, 4
KINDS = range(1, 8)
BUY, SELL = 1, -1


class Doubtful(Exception):
    """A message that is well formed, but whose effect on the book could only be guessed."""


@dataclass
class Order:
    list_name: str
    price: int
    time: int
    size: int


class Book:
    """The resting orders, since LOBSTER names an order by its id and farlist by its whole key."""

    def __init__(self, symbol, gateways):
        self.symbol = symbol
        self.gateways = gateways
        self.orders = {}

    def row_for(self, message):
        """The trace's row for one message, or None."""
        at_ns = int(Decimal(message[0]) * 10**9)
        kind, order_id, size, price, direction = map(int, message[1:6])
        order = self.orders.get(order_id)
        if kind not in KINDS:
            raise Doubtful(f"the type is {kind}, and must be 1 to 7")
        if kind <= EXECUTION and size < 0:
            raise Doubtful(f"the size is {size}, and cannot be negative")
        if kind == SUBMISSION:
            if direction not in (BUY, SELL):
                raise Doubtful(f"the direction is {direction}, and must be 1 for a buy or -1 for a sell")
            if order is not None:
                raise Doubtful(f"order {order_id} is submitted again while it is still in the book")
            side, price = ("bid", -price) if direction == BUY else ("ask", price)
            order = self.orders[order_id] = Order(f"{self.symbol}.{side}", price, at_ns, size)
            op = "insert"
        elif order is None or kind not in (PARTIAL_CANCEL, DELETION, EXECUTION):
            return None
        elif kind == DELETION or size >= order.size:
            del self.orders[order_id]
            op = "cancel"
        else:
            order.size -= size
            op = "replace"
        gateway = order_id % self.gateways
        return at_ns, gateway, order.list_name, op, order.price, order.time, order_id, order.size


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("messages", type=argparse.FileType())
    parser.add_argument("--symbol", help="by default, the file's name up to its first underscore")
    parser.add_argument("--gateways", type=int, default=16, help="to deal the orders to, by id")
    arguments = parser.parse_args()
    if arguments.gateways < 1:
        parser.error("--gateways must be at least 1")

    symbol = arguments.symbol or Path(arguments.messages.name).stem.split("_")[0]
    book = Book(symbol, arguments.gateways)
    # Nothing is printed before all is read, or a `replay` behind a pipe would take a part for the whole.
    draft = tempfile.TemporaryFile("w+")
    trace = csv.writer(draft, lineterminator="\n")
    trace.writerow(HEADER)
    for number, message in enumerate(csv.reader(arguments.messages), start=1):
        try:
            row = book.row_for(message) if message else None
        except (ValueError, ArithmeticError):
            parser.error(f"line {number} is not time,type,id,size,price,direction")
        except Doubtful as cause:
            parser.error(f"line {number}: {cause}")
        if row:
            trace.writerow(row)
    draft.seek(0)
    shutil.copyfileobj(draft, sys.stdout)


if __name__ == "__main__":
    main()
