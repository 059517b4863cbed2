"""An etcd that answers late, or comes and goes, beside nodes that need it."""

import contextlib
import itertools
import socket
import socketserver
import threading
import time

import pytest

import deployment
from deployment import deploy  # noqa: F401
from harness import eventually, free_ports

pytestmark = pytest.mark.long


class Delayer(socketserver.BaseRequestHandler):
    """Passes a connection on to its server's `target`, and holds the requests back for its `delay_s`.

    It hangs up on those for which its server's `fates` give false.
    """

    def handle(self):
        with contextlib.suppress(OSError), socket.create_connection(self.server.target) as etcd:
            threading.Thread(target=self.pump, args=(etcd, self.request), daemon=True).start()
            self.pump(self.request, etcd)

    def pump(self, source, sink):
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                if data.startswith(b"POST "):
                    if not next(self.server.fates):
                        break
                    time.sleep(self.server.delay_s)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


@pytest.fixture
def way_to_etcd(monkeypatch):
    """A proxy by which the nodes, and nobody else, reach etcd."""
    start = deployment.Deployment.start

    def start_behind_proxy(cluster, command, *arguments, **how):
        proxy.target = tuple(cluster.member.split(":"))
        with monkeypatch.context() as patch:
            if command == "node":
                patch.setattr(cluster, "address", "etcd://{}:{}/floor".format(*proxy.server_address))
            return start(cluster, command, *arguments, **how)

    with socketserver.ThreadingTCPServer(("127.0.0.1", *free_ports(1)), Delayer) as proxy:
        proxy.daemon_threads, proxy.delay_s, proxy.fates = True, 0, itertools.repeat(True)
        monkeypatch.setattr(deployment.Deployment, "start", start_behind_proxy)
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        yield proxy
        proxy.shutdown()


def test_the_last_machine_serves_a_dump_beside_a_slow_etcd(way_to_etcd, deploy, tmp_path):  # noqa: F811
    """A vote takes longer than any client waits for a node by itself."""
    cluster = deploy(2, neighbours=(0, 1))
    cluster.run("dump", tmp_path / "before")
    cluster.kill(1)
    cluster.assert_whole()
    way_to_etcd.delay_s = 0.16
    for options in [], ["--partial"]:
        cluster.run("dump", tmp_path / "after", *options)
        assert (tmp_path / "after").read_bytes() == (tmp_path / "before").read_bytes()


def test_a_node_waits_for_an_etcd_that_fails_at_any_step_of_its_start(way_to_etcd, deploy):  # noqa: F811
    """Each time that etcd comes back, it serves one request more, and then refuses all the tries of the next."""
    cluster = deploy(2, neighbours=(0, 1, 2))
    cluster.freeze(0, 1)  # So that the requests are those of the new node.
    spells = ([True] * served + [False] * 8 for served in range(1, 30))
    way_to_etcd.fates = itertools.chain([fate for spell in spells for fate in spell], itertools.repeat(True))
    cluster.start_node(2)
    eventually(lambda: cluster.has_served(2))
    assert "Starting again" in cluster.log_of(2)
    way_to_etcd.fates = itertools.repeat(True)
    cluster.thaw(0, 1)
    cluster.await_status(lambda status: status["nodes"][2]["homes"])
    cluster.assert_whole()
