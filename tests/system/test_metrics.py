"""The endpoints for Prometheus: the cluster's, and a client's own."""

import signal
import socket
import subprocess
import urllib.request

import pytest

from harness import inserts, send


def scrape(url):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    samples = [line.split() for line in direct.open(url).read().decode().splitlines()]
    return {words[0]: float(words[1]) for words in samples if words[0] != "#"}


def serve(cluster):
    server = cluster.start("metrics", "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
    return server, server.stdout.readline().split()[-1]


def test_the_cluster_shows_a_dead_node_and_its_repairs(up, apart, transport):
    cluster = up(apart=apart, transport=transport)
    cluster.perform(["create a", *inserts("a", range(100))])
    server, url = serve(cluster)
    before = scrape(url)
    assert before["farlist_up"] == 1 and before["farlist_homes_without_mirror"] == 0
    assert before['farlist_slots{state="free"}'] > before['farlist_slots{state="live"}'] > 0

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
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = "%s:%d" % probe.getsockname()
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
