"""`replay`, and the converter from LOBSTER message files."""

import json
import os
import random
import subprocess
import sys
from pathlib import Path

import pytest

from harness import command_line, walk_lines
from stall import resume, stall  # noqa: F401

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


@pytest.mark.parametrize(
    ("message", "cause"),
    [
        ("1,12,50,5100,0", "direction is 0"),
        ("1,12,1,500,5100,1", "direction is 5100"),
        ("1,11,50,5100,-1", "order 11 is submitted again"),
        ("8,11,50,5000,1", "type is 8"),
        ("2,11,-50,5000,1", "size is -50"),
    ],
)
def test_a_doubtful_lobster_message_leaves_no_trace(message, cause):
    messages = f"34200.001,1,11,100,5000,1\n34200.002,{message}\n"
    done = subprocess.run([sys.executable, CONVERTER, "-", "--symbol=A"], input=messages, capture_output=True, text=True)
    assert (done.returncode, done.stdout) == (2, "")
    assert "line 2" in done.stderr and cause in done.stderr


@pytest.mark.parametrize(("option", "name"), [("--report", "report"), ("--html", "link")])
def test_a_stalled_replay_leaves_a_newer_report_alone(up, stall, tmp_path, option, name):  # noqa: F811
    local, report = up(), tmp_path / name
    (tmp_path / "link").symlink_to("report")
    report.touch(0o640)
    for run, rows in ("earlier", 1), ("later", 2):
        lines = [f"0,0,{run},insert,{price},0,0,1\n" for price in range(rows)]
        (tmp_path / f"{run}.csv").write_text(HEADER + "".join(lines))
    earlier = stall(local, "replay", tmp_path / "earlier.csv", option, report, at=("read", "/earlier.csv"))
    local.run("replay", tmp_path / "later.csv", option, report)
    newer = report.read_text()
    code, said = resume(earlier)
    assert code == 2 and "left alone" in said
    assert newer and report.read_text() == newer
    assert (tmp_path / "link").is_symlink() and report.stat().st_mode & 0o777 == 0o640


@pytest.mark.skipif(os.geteuid() != 0, reason="giving a file to another group needs root")
@pytest.mark.parametrize("through", [[], ["setpriv", "--bounding-set=-chown", "--inh-caps=-chown"]], ids=["root", "no member"])
def test_a_report_keeps_the_group_of_the_one_before(up, tmp_path, through):
    trace, report = tmp_path / "trace.csv", tmp_path / "report"
    trace.write_text(HEADER + "0,0,a,insert,1,0,0,1\n")
    report.touch(0o640)
    os.chown(report, -1, 1234)
    assert up().start("replay", trace, "--report", report, through=through).wait() == 0
    assert json.loads(report.read_text())
    assert (report.stat().st_gid, report.stat().st_mode & 0o777) == (1234, 0o640)


@pytest.mark.parametrize(("column", "cell"), [("#", "1"), ("n", "#1")])
def test_numbered_traces_can_be_put_end_to_end(up, tmp_path, column, cell):
    cluster, trace = up(), tmp_path / "trace.csv"
    trace.write_text("".join(f"{column},{HEADER}{cell},0,0,a,insert,{price},0,0,1\n" for price in (5, 6)))
    cluster.run("replay", trace)
    assert cluster.script(["walk a"]) == ["entry 5 0 0 1", "entry 6 0 0 1", "end 2"]


def test_orders_get_their_accounts_and_other_columns_are_named(up, tmp_path):
    (tmp_path / "trace.csv").write_text(HEADER.strip() + ",account,venue\n0,0,asks,insert,995,1,7,100,42,XNAS\n")
    cluster = up()
    replay = cluster.start("replay", tmp_path / "trace.csv", "--speed=0", stderr=subprocess.PIPE)
    assert "are ignored: venue\n" in replay.communicate()[1] and replay.returncode == 0
    assert cluster.script(["walk asks"]) == ["entry 995 1 7 100 42", "end 1"]


def test_endless_and_long_input_is_refused_in_little_memory(up, tmp_path):
    cluster = up()
    trace = tmp_path / "long.csv"
    with trace.open("w") as file:
        file.write(HEADER)
        file.writelines(f"0,0,a,insert,1,1,{n},1\n" for n in range(1_500_000))
        file.write("bad\n")
    where = ["--cluster", cluster.address]
    for words, cause in [
        (["replay", trace, *where], "line 1500002"),
        (["replay", "/dev/zero", *where], "zero byte"),
        (["restore", "/dev/zero", *where], "not a farlist dump"),
        (["floor", "/dev/zero"], "no workload"),
    ]:
        limited = ["prlimit", f"--data={100 << 20}", "--fsize=200000000", *command_line(*words)]
        done = subprocess.run(limited, capture_output=True, text=True)
        assert done.returncode == 2 and cause in done.stderr, done.stderr
