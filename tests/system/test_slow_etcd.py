"""An etcd that answers everything, but late, beside nodes that need its vote."""

import contextlib
import socket
import socketserver
import threading
import time

import pytest

import deployment
from deployment import deploy  # noqa: F401
from harness import free_ports

pytestmark = pytest.mark.long


class Delayer(socketserver.BaseRequestHandler):
    """Passes a connection on to its server's `target`, and holds the requests back for its `delay_s`."""

    def handle(self):
        with contextlib.suppress(OSError), socket.create_connection(self.server.target) as etcd:
            threading.Thread(target=self.pump, args=(etcd, self.request), daemon=True).start()
            self.pump(self.request, etcd)

    def pump(self, source, sink):
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                if data.startswith(b"POST "):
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
        proxy.daemon_threads, proxy.delay_s = True, 0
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
