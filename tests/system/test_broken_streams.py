"""What becomes of a command's stdout and stderr neither leaves a cluster closed, nor ends or hangs a server."""

import contextlib
import os
import urllib.request

import pytest

from harness import PATIENCE_S, eventually, free_address, inserts
from test_dump import forged

UNBUFFERED = ["stdbuf", "--output=0"]  # As on a terminal, where each line is written at once.


@pytest.fixture(params=["full_disk", "closed_pipe", "full_pipe"])
def broken(request):
    """A descriptor that takes no byte."""
    reader, writer = os.pipe()
    with open(reader) as reading, open(writer, "w"), open("/dev/full", "w") as disk:
        os.set_blocking(writer, False)
        with contextlib.suppress(BlockingIOError):
            while os.write(writer, bytes(4096)):
                pass
        os.set_blocking(writer, True)
        if request.param == "closed_pipe":
            reading.close()
        yield disk.fileno() if request.param == "full_disk" else writer


def test_a_save_that_fails_reopens_the_cluster(up, broken, tmp_path):
    cluster = up()
    cluster.perform(["create a", *inserts("a", range(100))])
    small_disk = ["env", "--ignore-signal=XFSZ", "prlimit", "--fsize=1000"]
    down = cluster.start("down", "--save", tmp_path / "orders", through=small_disk, stdout=broken, stderr=broken)
    assert down.wait(PATIENCE_S) == 2
    cluster.perform(["cancel a 0 0 0"])


def test_a_save_that_succeeds_ends_the_cluster(up, broken, tmp_path):
    cluster = up()
    cluster.perform(["create a", *inserts("a", [1])])
    cluster.start("down", "--save", tmp_path / "orders", through=UNBUFFERED, stdout=broken, stderr=broken)
    eventually(lambda: not os.path.exists(f"{cluster.address}/shm-name"))
    assert (tmp_path / "orders").read_bytes() == forged((b"a", 1, [1]))


def test_metrics_go_on_through_an_outage(up, broken):
    cluster, address = up(), free_address()
    server = cluster.start("metrics", "--listen", address, stdout=broken, stderr=broken)

    def scrape():
        assert server.poll() is None
        with contextlib.suppress(OSError):
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return opener.open(f"http://{address}/metrics", timeout=PATIENCE_S).read().decode()
        return ""

    eventually(lambda: "farlist_up 1" in scrape())
    cluster.run("down")
    assert all("farlist_up 0" in scrape() for _ in range(2))
    server.terminate()
    assert server.wait(PATIENCE_S) == 0
