"""The endpoints for Prometheus: the cluster's, and a client's own."""

import collections
import contextlib
import multiprocessing
import os
import signal
import socket
import struct
import subprocess
import time
import urllib.error
import urllib.parse
import urllib.request

import pytest

import harness
from harness import PATIENCE_S, eventually, inserts, send


def scrape(url):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    samples = [line.split() for line in direct.open(url, timeout=PATIENCE_S).read().decode().splitlines()]
    return {words[0]: float(words[1]) for words in samples if words[0] != "#"}


def serve(cluster):
    server = cluster.start("metrics", "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
    return server, server.stdout.readline().split()[-1]


def test_the_cluster_shows_a_dead_node_and_its_repairs(up, apart, transport):
    cluster = up(apart=apart, transport=transport)
    cluster.perform(["create a", *inserts("a", range(100))])
    server, url = serve(cluster)
    # The janitors may still be moving copies to the nodes, and a move fills its home.
    before = eventually(lambda: scrape(url), lambda seen: seen["farlist_homes_without_mirror"] == 0)
    assert before["farlist_up"] == 1
    assert before['farlist_slots{state="free"}'] > before['farlist_slots{state="live"}'] > 0
    assert before["farlist_index_pages"] > before["farlist_index_pages_in_use"] > 0

    send(signal.SIGKILL, cluster.status()["nodes"][:1])
    cluster.await_mirrors()
    after = scrape(url)
    assert after['farlist_node_up{node="0",machine="m0"}'] == 0
    assert after["farlist_repairs_total"] > before["farlist_repairs_total"]
    server.terminate()
    assert server.wait() == 0


def test_an_address_that_cannot_be_served_is_refused(up):
    cluster = up()
    _, url = serve(cluster)
    assert "taken" in cluster.run("metrics", "--listen", url.split("/")[2], exits=2)
    assert "HOST:PORT" in cluster.run("metrics", "--listen", "9464", exits=2)


def test_a_client_shows_its_waits(up, farlist):
    address = harness.free_address()
    with farlist.connect(up().address, deadline_s=60, metrics_listen=address) as client:
        book = client.create("a")
        for price in range(10):
            book.insert((price, 0, 0), 0)
        pytest.raises(farlist.Absent, book.cancel, (10, 0, 0))
        seen = scrape(f"http://{address}/metrics")
    assert seen['farlist_client_wait_seconds_bucket{call="insert",le="+Inf"}'] == 10
    assert seen['farlist_client_wait_seconds_sum{call="insert"}'] > 0
    assert seen['farlist_client_errors_total{code="absent"}'] == 1
    assert seen["farlist_client_round_trips_total"] > 10


def test_a_client_shows_its_round_trips_and_the_gaps_between_its_polls(up, farlist):
    address = harness.free_address()
    with farlist.connect(up().address, deadline_s=60, metrics_listen=address) as client:
        book = client.create("a")

        def trips():
            assert len(list(book)) == 0
            seen = scrape(f"http://{address}/metrics")
            return [value for name, value in seen.items() if name.startswith("farlist_client_round_trip_seconds_sum{node=")]

        eventually(lambda: len(trips()) >= 2)
        assert all(value > 0 for value in trips())
        assert scrape(f"http://{address}/metrics")["farlist_client_poll_gap_seconds_count"] > 0


FILES = 128  # That the process behind `endpoint` may have open.
NUISANCES = {
    "silent": b"",
    "unfinished": b"GET /metrics HTTP/1.1\r\nHost: a",
    "garbage": b"\xff" * 10_000,
    "unread": b"GET /metrics HTTP/1.1\r\nHost: a\r\n\r\n",
}


@pytest.fixture(params=["cluster", "client"])
def endpoint(request, up, monkeypatch):
    """The process, the address and the URL of each kind of endpoint."""
    cluster = up()
    monkeypatch.setattr(harness, "WRAPPER", ["prlimit", f"--nofile={FILES}"])
    if request.param == "cluster":
        process, url = serve(cluster)
    else:
        url = f"http://{harness.free_address()}/metrics"
        process = cluster.start("janitor", "--metrics-listen", url.split("/")[2])
    address = ("127.0.0.1", urllib.parse.urlsplit(url).port)

    def listens():
        with socket.socket() as probe:
            return probe.connect_ex(address) == 0

    eventually(listens)
    return process, address, url


def is_healthy(process, url):
    return scrape(url).get("farlist_up", 1) == 1 and len(os.listdir(f"/proc/{process.pid}/fd")) < FILES // 2


@pytest.mark.sanitized
@pytest.mark.parametrize("nuisance", NUISANCES)
def test_idle_connections_neither_block_a_scrape_nor_use_up_descriptors(endpoint, nuisance):
    process, address, url = endpoint
    with contextlib.ExitStack() as held:
        for _ in range(4 * FILES):
            connection = held.enter_context(socket.create_connection(address, PATIENCE_S))
            with contextlib.suppress(ConnectionError):
                connection.sendall(NUISANCES[nuisance])
        assert is_healthy(process, url)
        process.terminate()
        assert process.wait(PATIENCE_S) in (0, -signal.SIGTERM)


def flood(address, message, attempts):
    held = collections.deque(maxlen=500)
    while True:
        held.append(socket.socket())
        held[-1].setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))  # Frees its port at once.
        held[-1].settimeout(0.01)
        with contextlib.suppress(OSError):
            held[-1].connect(address)
            held[-1].send(message)
        attempts.value += 1


@pytest.mark.parametrize("nuisance", ["silent", "unread"])
def test_scrapes_are_answered_during_a_flood(endpoint, nuisance):
    process, address, url = endpoint
    attempts = multiprocessing.RawValue("q")
    stranger = multiprocessing.get_context("fork").Process(target=flood, args=(address, NUISANCES[nuisance], attempts))
    stranger.start()
    try:
        eventually(lambda: attempts.value > 5000)
        for _ in range(5):
            assert is_healthy(process, url)
    finally:
        stranger.kill()
        stranger.join()


def test_no_part_of_a_request_is_endless(endpoint):
    process, address, url = endpoint
    start = b"GET /metrics HTTP/1.1\r\nHost: a\r\n"
    chunked = start + b"Transfer-Encoding: chunked\r\n\r\n"
    letters = b"a" * 400
    field = b": " + letters + b"\r\nX"  # A parser can tell from the X that the field has ended.
    for opening, more in (chunked + b"1;", letters), (chunked + b"0\r\nX", field), (start + b"X", field):
        with socket.create_connection(address, PATIENCE_S) as stranger, pytest.raises(ConnectionError):
            stranger.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            stranger.sendall(opening)
            for _ in range(2000):
                time.sleep(0.001)  # So that each piece arrives by itself.
                stranger.sendall(more)
    assert is_healthy(process, url)


@pytest.mark.sanitized
def test_neither_many_short_fields_nor_a_folded_one_get_past_the_limit(endpoint):
    process, address, url = endpoint
    start = b"GET /metrics HTTP/1.1\r\n"
    # Reads of any multiple of four bytes end just inside a field, where a parser could keep all before it.
    with socket.create_connection(address, PATIENCE_S) as stranger, pytest.raises(ConnectionError):
        stranger.sendall(start + b"a" + b":\r\na" * 2**22)
    with socket.create_connection(address, PATIENCE_S) as stranger, contextlib.suppress(ConnectionError):
        stranger.sendall(start + b"a: b" + b"\r\n bbbbbbb" * 800 + b"\r\n\r\n")
        stranger.recv(1)
    assert is_healthy(process, url)


def test_other_paths_are_not_found(endpoint):
    *_, url = endpoint
    assert scrape(url + "?format=text")
    assert pytest.raises(urllib.error.HTTPError, scrape, url + "/more").value.code == 404
