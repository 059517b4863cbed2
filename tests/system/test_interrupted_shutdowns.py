"""Whatever befalls `down` and `init --restore`, running them again finishes the job, or it can be undone."""

import base64
import http.client
import http.server
import json
import re
import signal
import subprocess
import threading

import pytest

from deployment import deploy  # noqa: F401
from harness import eventually, farlist, free_address, inserts, send, walk_lines
from stall import resume, stall  # noqa: F401
from test_dump import forged
from test_etcd_disks import PRICES, floor  # noqa: F401
from test_shutdown import BACK, kill_a_save, save_to_a_small_disk
from test_stalled_commands import BEFORE_THE_LOCK


def as_etcd_spells(key):
    return base64.b64encode(f"/farlist/floor/{key}".encode()).decode()


def test_a_save_that_is_killed_just_before_the_removal_can_be_run_again(deploy, stall, tmp_path):  # noqa: F811
    cluster = deploy(3)
    stall(cluster, "down", "--save", tmp_path / "first", at=("send", "request_delete_range")).kill()
    cluster.run("down", "--save", tmp_path / "second")
    cluster.run("init", "--nodes", 3, *BACK, tmp_path / "second")
    cluster.assert_whole()


def test_a_second_save_that_fails_does_not_reopen_what_the_first_may_yet_stop(up, stall, tmp_path):  # noqa: F811
    cluster = up()
    cluster.perform(["create a", *inserts("a", range(100))])
    first = stall(cluster, "down", "--save", tmp_path / "first", at=BEFORE_THE_LOCK)
    said, code = save_to_a_small_disk(cluster, tmp_path / "second", "ignore")
    assert code == 2 and "too large" in said
    advice = cluster.run("shell", exits=2)
    assert "saved" in advice and "down --save" in advice
    assert resume(first)[0] == 0


def test_no_save_begins_while_etcd_is_too_full_to_remove_the_cluster(deploy, monkeypatch, tmp_path):  # noqa: F811
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", "4000000")
    cluster = deploy(3)
    put = ["etcdctl", f"--endpoints={cluster.member}", "put", "filler"]
    eventually(lambda: b"space exceeded" in subprocess.run(put, input=b"x" * 500_000, capture_output=True).stderr)
    said = cluster.run("down", "--save", tmp_path / "orders", exits=2)
    assert "NOSPACE" in said and "Nothing changed" in said
    cluster.assert_whole()


def test_a_save_whose_first_write_gets_no_answer_lets_clients_in_again(deploy, tmp_path):  # noqa: F811
    cluster, unanswered = deploy(3), []

    def settings_in(request):
        if isinstance(request, dict) and request.get("request_put", {}).get("key") == as_etcd_spells("settings"):
            yield request["request_put"]["value"]
        elif isinstance(request, (dict, list)):
            for part in request.values() if isinstance(request, dict) else request:
                yield from settings_in(part)

    class Proxy(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self):
            request = self.rfile.read(int(self.headers["Content-Length"]))
            etcd = http.client.HTTPConnection(cluster.member)
            etcd.request("POST", self.path, request)
            reply = etcd.getresponse()
            body, written = reply.read(), list(settings_in(json.loads(request)))
            unanswered.extend([] if unanswered else written)
            self.close_connection = bool(written) and written == unanswered
            if not self.close_connection:
                self.wfile.write(b"HTTP/1.1 %d -\r\nContent-Length: %d\r\n\r\n%s" % (reply.status, len(body), body))

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        url = f"etcd://127.0.0.1:{proxy.server_port}/floor"
        said = farlist("down", "--cluster", url, "--save", tmp_path / "orders", exits=2)
        proxy.shutdown()
    assert unanswered and "serves again" in said
    cluster.trade()


def test_an_undo_opens_the_homes_that_are_in_reach(up, stall, tmp_path):  # noqa: F811
    cluster, names = up(nodes=6, memory_mib=8), [f"book{number:02}" for number in range(60)]
    (tmp_path / "orders").write_bytes(forged(*((name.encode(), 5, range(5)) for name in names)))
    cluster.run("restore", tmp_path / "orders")
    kill_a_save(stall, cluster, tmp_path / "orders")
    with cluster.two_nodes_that_homes_need() as silent:
        send(signal.SIGSTOP, silent)
    assert "do not answer" in cluster.run("down", "--undo", exits=2)
    assert "Dumped 0 " not in cluster.run("dump", tmp_path / "rescued", "--partial", exits=1)


def test_a_quarter_of_the_lists_is_rescued_after_a_killed_save(up, stall, tmp_path):  # noqa: F811
    cluster = up(nodes=6, memory_mib=8, transport="tcp", directory="etcd")
    (tmp_path / "orders").write_bytes(forged(*((b"book%02d" % number, 5, range(5)) for number in range(60))))
    cluster.run("restore", tmp_path / "orders")
    kill_a_save(stall, cluster, tmp_path / "saved")
    with cluster.two_nodes_that_homes_need() as silent:
        send(signal.SIGSTOP, silent)
    assert "do not answer" in cluster.run("down", "--undo", exits=2)
    said = cluster.run("dump", tmp_path / "rescued", "--partial", exits=1)
    assert int(re.search(r"Dumped \d+ entries of (\d+) lists", said)[1]) >= 15


def test_of_two_restores_the_one_that_founds_the_cluster_goes_on(deploy, stall, tmp_path):  # noqa: F811
    cluster = deploy(3)
    cluster.run("down", "--save", tmp_path / "orders")
    words = "init", "--nodes", 3, *BACK, tmp_path / "orders"
    first, second = [stall(cluster, *words, at=("send", as_etcd_spells("barrier"))) for _ in range(2)]
    assert resume(first)[0] == 0
    code, said = resume(second)
    assert code == 2 and "another `init`" in said
    cluster.assert_whole()


@pytest.mark.long
@pytest.mark.parametrize("is_ahead", [False, True])
def test_a_save_passes_over_a_member_of_etcd_with_an_old_disk(floor, tmp_path, is_ahead):  # noqa: F811
    cluster = floor(listed=3, running=3)
    cluster.await_status(lambda status: status["survives_next_failure"])
    cluster.end_member(0)
    cluster.await_member(1)
    cluster.run("drain", "--node", 2, "--undo")  # A write that the member misses.
    cluster.peers[0] = f"http://{free_address()}"  # Or its peers would hear that they are removed, and exit.
    cluster.start_member(0, "disk0", "--force-new-cluster")
    cluster.await_member(0)
    assert cluster.script(["walk a"]) == walk_lines(PRICES)
    head = "/farlist/floor/history/head"
    value = cluster.etcdctl(0, "get", head, "--print-value-only").stdout.strip()
    for _ in range(100 if is_ahead else 0):  # Its revision is then the highest.
        cluster.etcdctl(0, "put", head, value).check_returncode()
    cluster.run("down", "--save", tmp_path / "orders")
    assert [member.poll() for member in cluster.etcd.values()] == [None] * 3
    eventually(lambda: all("has freed its memory" in cluster.log_of(node) for node in cluster.nodes))
