"""No other user of the machine can change a cluster through the etcd that `up` starts."""

import contextlib
import http.client
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
from pathlib import Path

import pytest

import harness
from apart import fail_if_namespaces_are_required
from harness import PATIENCE_S, Cluster, eventually, is_running, send
from test_floor import children_of
from test_trust import SMALL, STRANGER, as_root, sticky  # noqa: F401

pytestmark = as_root
OWNER = 65533
NO_NETWORKS = 'echo 0 > /proc/sys/user/max_net_namespaces && exec "$@"'
STARTERS = {
    "root": (0, []),
    "a user": (OWNER, ["setpriv", f"--reuid={OWNER}", f"--regid={OWNER}", "--clear-groups"]),
    "no namespaces": (0, ["unshare", "--map-root-user", "sh", "-c", NO_NETWORKS, "sh"]),
}


def socket_of(user):
    os.seteuid(user)
    try:
        return socket.socket()
    finally:
        os.seteuid(0)


def is_answered(user, port, host="127.0.0.1", tls=None):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
        connection.sock = socket_of(user)
        connection.sock.settimeout(PATIENCE_S)
        try:
            connection.sock.connect((host, port))
            if tls:
                connection.sock = tls.wrap_socket(connection.sock)
            connection.request("GET", "/version")
            return b"etcdserver" in connection.getresponse().read()
        except (ConnectionError, ssl.SSLError, http.client.HTTPException):
            return False


def port_of(member, kind):
    return int(re.search(rf"--listen-{kind}-urls=[^\0]*:(\d+)", Path(f"/proc/{member['pid']}/cmdline").read_text())[1])


def check_wants_the_certificate(port, folder):
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    assert not is_answered(STRANGER, port, "127.0.0.2")
    assert not is_answered(STRANGER, port, "127.0.0.2", tls)
    assert (folder / "key.pem").stat().st_mode & 0o077 == 0
    tls.load_cert_chain(folder / "certificate.pem", folder / "key.pem")
    assert is_answered(STRANGER, port, "127.0.0.2", tls)


@pytest.mark.parametrize("starter", STARTERS)
def test_only_its_owner_reaches_it(sticky, monkeypatch, starter):  # noqa: F811
    owner, wrapper = STARTERS[starter]
    # In a chroot even root gets no user namespace, though it gets the other kinds.
    if "unshare" in wrapper and subprocess.run(["unshare", "--map-root-user", "true"], capture_output=True).returncode:
        fail_if_namespaces_are_required("this host allows no user namespace")
        pytest.skip("without a user namespace, the variant of a user has no network of its own either")
    monkeypatch.setattr(harness, "PROGRAM", shutil.copy(harness.PROGRAM, sticky))
    monkeypatch.setattr(harness, "WRAPPER", wrapper)
    cluster = Cluster(sticky / "cluster")
    cluster.run("up", *SMALL, "--directory=etcd")
    try:
        cluster.perform(["create a"])
        members = cluster.status()["etcd_members"]
        gates = [gate for member in members for gate in children_of(member["pid"])]
        for member in members:
            eventually(lambda: is_answered(owner, port_of(member, "client")))
            assert not is_answered(STRANGER, port_of(member, "client"))
            assert not is_answered(STRANGER, port_of(member, "peer"))
            if starter == "no namespaces":
                check_wants_the_certificate(port_of(member, "client"), sticky / "cluster/etcd")
        ask = ["etcdctl", f"--endpoints=127.0.0.1:{port_of(members[0], 'client')}", "get", "--prefix", "/farlist/"]
        eventually(lambda: b"settings" in subprocess.run(ask, capture_output=True).stdout)
    finally:
        cluster.run("down")
    assert len(gates) == 3
    eventually(lambda: not any(map(is_running, gates)))


def test_a_caller_that_has_hung_up_is_not_taken_for_root(up):
    member = up(directory="etcd").status()["etcd_members"][0]
    port, gate = port_of(member, "client"), [{"pid": pid} for pid in children_of(member["pid"])]
    send(signal.SIGSTOP, [member, *gate])
    with socket_of(STRANGER) as caller:
        caller.connect(("127.0.0.1", port))
        caller.sendall(b"x" * 0x3039)
        # Only once its end has been acknowledged does the kernel forget whose a socket was.
        ask = ["ss", "-Htn", "state", "fin-wait-1", f"sport = {caller.getsockname()[1]} and dport = {port}"]
    eventually(lambda: not subprocess.check_output(ask))
    with socket.create_connection(("127.0.0.1", port)) as later:
        later.sendall(b"x" * 0x2EE7)
        send(signal.SIGCONT, gate)
        queues = eventually(Path(f"/proc/{member['pid']}/net/tcp").read_text, lambda text: ":00002EE7 " in text)
    assert ":00003039 " not in queues and ":0000303A " not in queues  # The end of a stream counts as a byte.


def test_a_stranger_at_the_port_of_a_dead_member_is_not_asked(up):
    cluster = up(directory="etcd")
    member = cluster.status()["etcd_members"][0]
    port, gates = port_of(member, "client"), children_of(member["pid"])
    send(signal.SIGKILL, [member])
    eventually(lambda: not any(map(is_running, gates)))
    with socket_of(STRANGER) as impostor:
        impostor.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        impostor.bind(("127.0.0.1", port))
        impostor.listen()
        assert "another user listens there" in cluster.run("status")
        with impostor.accept()[0] as call:
            assert call.recv(1) == b""
