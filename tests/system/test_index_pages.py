"""The index has pages for a list that needs them, for as long as there are free slots."""

import pytest

from harness import cancels, inserts


def pages_in_use(cluster):
    return cluster.status()["index_pages"]["in_use"]


def test_status_shows_the_pages_of_the_index(up):
    cluster = up()
    status = cluster.status()
    pages = status["index_pages"]
    assert pages["in_use"] == 0
    # The slots, of 64 bytes each, have two thirds of the memory, fans a 16th, two tables a 128th each, and spares a 256th.
    memory = status["slots"]["total"] * 64 * 3 / 2
    rest = memory * (1 / 3 - 1 / 16 - 2 / 128 - 1 / 256)
    assert pages["total"] * pages["bytes_each"] == pytest.approx(rest, rel=0.02)
    assert f"{pages['total']} in all; 0 in use." in cluster.run("status")

    cluster.perform(["create a", *inserts("a", range(5000))])
    assert 5000 / 58 <= pages_in_use(cluster) <= 5000 / 10  # A leaf has room for 58 hints.
    cluster.perform(cancels("a", range(5000)))
    cluster.await_status(lambda status: status["index_pages"]["in_use"] < 5000 / 58)
