"""What the program and the Python package log, and that a log which is stuck holds up nobody."""

import fcntl
import logging
import os
import re
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from harness import PATIENCE_S, PROGRAM, eventually, send

NO_ETCD = "etcd://127.0.0.1:1/none"


def logged(cluster, name):
    return Path(cluster.address, "logs", f"{name}.log").read_text()


def test_nodes_and_janitors_log_starts_and_ends(up):
    cluster = up()
    line = r"\d{4}-\d\d-\d\dT[\d:.]+Z info node\[\d+\]: Node 0 of machine \S+ serves"
    eventually(lambda: re.match(line, logged(cluster, "node-0")))
    nodes = cluster.status()["nodes"]
    send(signal.SIGTERM, nodes[:1])
    eventually(lambda: "Node 0 stops" in logged(cluster, "node-0"))
    cluster.restart(0)
    send(signal.SIGKILL, nodes[1:2])
    janitors = lambda: logged(cluster, "janitor-0") + logged(cluster, "janitor-1")
    eventually(lambda: re.search("warning janitor.*process of node 1.*has ended", janitors()))


@pytest.mark.parametrize("level, words", [("", None), ("error", None), ("warning", "warning status[")])
def test_other_commands_log_only_if_asked(level, words):
    command = [PROGRAM, "status", "--cluster", NO_ETCD]
    done = subprocess.run(command, env=os.environ | {"FARLIST_LOG": level}, capture_output=True, text=True)
    *lines, complaint = done.stderr.splitlines()
    assert complaint.startswith("farlist status:")
    assert [words in line and "127.0.0.1:1" in line for line in lines] == ([True] if words else [])


@pytest.mark.parametrize("pipe", ["full", "closed"])
def test_a_node_serves_though_nobody_reads_its_log(up, pipe):
    cluster = up(transport="tcp")
    known = len(cluster.status()["nodes"])
    reader, writer = os.pipe()
    os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
    if pipe == "closed":
        os.close(reader)
    node = cluster.start("node", "--memory-mib=4", stderr=writer)
    os.close(writer)
    is_up = lambda: [node["state"] for node in cluster.status()["nodes"][known:]] == ["up"]
    eventually(is_up)
    host, port = cluster.status()["nodes"][known]["endpoint"].rsplit(":", 1)
    with socket.create_connection((host, int(port))) as outsider:
        outsider.sendall(bytes(4096))
    eventually(is_up)
    node.terminate()
    assert node.wait(PATIENCE_S) == 0
    if pipe == "full":
        os.close(reader)


def test_python_gets_the_lines_through_logging(farlist, caplog):
    def fail_to_connect():  # Repeatedly, since an earlier test may have used up the rate limit.
        pytest.raises(farlist.CannotConnect, farlist.connect, NO_ETCD)
        return caplog.text

    eventually(fail_to_connect, lambda text: "127.0.0.1:1" in text)
    assert caplog.record_tuples[-1][:2] == ("farlist", logging.WARNING)
