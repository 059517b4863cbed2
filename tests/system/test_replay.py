"""`replay`, and the converter from LOBSTER message files."""

import json
import random
import subprocess
import sys
from pathlib import Path

import pytest

from harness import walk_lines

HEADER = "at_ns,gateway,list,op,price,time,id,value\n"
CONVERTER = Path(__file__).parents[2] / "tools/lobster_to_trace.py"


@pytest.mark.sanitized
def test_rows_of_one_key_take_effect_in_file_order_across_processes(up, transport, tmp_path):
    draw = random.Random(1)
    rows, model, met = [], {}, {"exists": 0, "absent": 0}
    for value in range(3000):
        op, price = draw.choice(["insert", "cancel", "replace"]), draw.randrange(-10, 10)
        rows.append(f"{value},{draw.randrange(7)},book,{op},{price},0,0,{value}\n")
        if (op == "insert") == (price in model):
            met["exists" if op == "insert" else "absent"] += 1
        elif op == "cancel":
            del model[price]
        else:
            model[price] = value
    (tmp_path / "trace.csv").write_text(HEADER + "".join(rows))

    cluster = up(transport=transport)
    options = ["--gateways=3", "--speed=0", "--report", tmp_path / "report.json"]
    cluster.run("replay", tmp_path / "trace.csv", *options)
    report = json.loads((tmp_path / "report.json").read_text())
    assert {answer: report["answers"][answer] for answer in met} == met
    expected = [f"entry {price} 0 0 {model[price]}" for price in sorted(model)]
    assert cluster.script(["walk book"])[:-1] == expected


def test_a_bad_row_is_refused_before_anything_changes(up, tmp_path):
    (tmp_path / "trace.csv").write_text(HEADER + "0,0,book,insert,1,0,0,1\n1,0,book,insert,x,0,0,1\n")
    cluster = up()
    assert "line 3" in cluster.run("replay", tmp_path / "trace.csv", exits=2)
    assert cluster.script(["walk book"])[0].startswith("error no_such_list")


def test_a_last_value_without_a_newline_is_refused_from_a_pipe_and_taken_from_a_file(up, tmp_path):
    rows = HEADER + "0,0,book,insert,1,0,0,1\n1,0,book,insert,2,0,0,10"
    cluster = up()
    assert "line 3" in cluster.run("replay", "/dev/stdin", stdin=rows.encode(), exits=2)
    assert cluster.script(["walk book"])[0].startswith("error no_such_list")

    (tmp_path / "trace.csv").write_text(rows)
    replay = cluster.start("replay", tmp_path / "trace.csv", stderr=subprocess.PIPE)
    assert "line 3" in replay.communicate()[1] and replay.returncode == 0
    more = HEADER + "0,0,book,insert,3,0,0,5\n1,0,book,cancel,1,0,0,"
    cluster.run("replay", "/dev/stdin", stdin=more.encode())
    assert cluster.script(["walk book"]) == ["entry 2 0 0 10", "entry 3 0 0 5", "end 2"]


def test_a_lobster_file_leaves_the_book_that_it_describes(up, tmp_path):
    messages = tmp_path / "ACME_2012-06-21_message_1.csv"
    messages.write_text(
        "34200.001,1,11,100,5000,1\n"
        "34200.002,1,12,50,5100,-1\n"
        "34200.003,3,99,10,4900,1\n"  # Entered before the file begins.
        "34200.004,2,11,30,5000,1\n"
        "34200.005,5,0,7,5050,1\n"  # Hidden.
        "34200.006,4,12,50,5100,-1\n"
    )
    trace = subprocess.run([sys.executable, CONVERTER, messages], capture_output=True, check=True)
    (tmp_path / "trace.csv").write_bytes(trace.stdout)
    cluster = up()
    cluster.run("replay", tmp_path / "trace.csv")
    assert cluster.script(["walk ACME.bid"]) == ["entry -5000 34200001000000 11 70", "end 1"]
    assert cluster.script(["walk ACME.ask"]) == walk_lines([])
