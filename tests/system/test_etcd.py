"""The directory on etcd: losing it, founding a cluster on it by hand, and who gets in."""

import json
import os
import secrets
import signal
import socketserver
import subprocess
import threading
import time
from pathlib import Path

import pytest

from apart import child_of, unshare_command
from harness import Cluster, eventually, free_ports, inserts, send, walk_lines
from traffic import Traffic


def succeeds(*line):
    return subprocess.run(list(map(str, line)), capture_output=True).returncode == 0


def private_file(path, text):
    path.touch(mode=0o600)
    path.write_text(text)
    return str(path)


def leader_of(cluster):
    members = Path(cluster.address, "directory").read_text().split("/")[2]
    line = ["etcdctl", "--endpoints", members, "endpoint", "status", "--write-out=json"]
    views = [view["Status"] for view in json.loads(subprocess.check_output(line))]
    leads = [view["header"]["member_id"] == view["leader"] for view in views]
    return cluster.status()["etcd_members"][leads.index(True)]


def test_with_etcd_down_clients_keep_trading_and_only_repairs_wait(up, apart):
    cluster = up(apart=apart, transport="tcp", directory="etcd")
    status = cluster.status()
    with Traffic(cluster) as traffic:
        send(signal.SIGSTOP, status["etcd_members"])
        traffic.await_progress(calls=1000)
        send(signal.SIGKILL, status["nodes"][:1])
        send(signal.SIGCONT, status["etcd_members"])
        traffic.await_progress()


@pytest.mark.parametrize(
    "fate",
    [signal.SIGKILL, pytest.param(signal.SIGSTOP, marks=pytest.mark.long)],
    ids=["killed", "frozen"],
)
def test_without_etcd_a_new_client_gives_up_and_says_why(up, fate):
    cluster = up(directory="etcd")
    send(fate, cluster.status()["etcd_members"])
    assert "no member of etcd" in cluster.run("status", exits=2)


@pytest.mark.parametrize("fate", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_a_machine_dies_together_with_the_leader_of_etcd(up, apart, fate):
    cluster = up(apart=apart, transport="tcp", directory="etcd")
    with Traffic(cluster) as traffic:
        node = cluster.status()["nodes"][0]
        send(fate, [leader_of(cluster)])
        send(signal.SIGKILL, [node])
        traffic.await_progress()


def test_a_wrong_secret_is_refused_in_words(up, tmp_path):
    cluster = up(transport="tcp")
    wrong = private_file(tmp_path / "wrong", secrets.token_hex())
    for command in "shell", "status", "janitor":
        assert "secret" in cluster.run(command, "--secret-file", wrong, exits=2)
    Path(wrong).chmod(0o644)
    assert "chmod" in cluster.run("shell", "--secret-file", wrong, exits=2)
    cluster.perform(["create a"])


def test_a_password_without_tls_brings_one_warning(tmp_path, monkeypatch):
    monkeypatch.setenv("FARLIST_ETCD_CREDENTIALS_FILE", private_file(tmp_path / "credentials", "trader:sesame"))
    assert Cluster("etcd://127.0.0.1:1/a").run("status", exits=2).count("in the clear") == 1


@pytest.mark.sanitized
def test_a_standby_in_a_region_that_its_node_lacks_is_replaced(up):
    """Each number is within its limit, so only the node's own record shows this one to be wrong."""
    cluster = up(directory="etcd")
    cluster.await_status(lambda status: status["homes_without_standby"] == 0)
    etcdctl = ["etcdctl", "--endpoints", Path(cluster.address, "directory").read_text().split("/")[2]]
    key = "/farlist/local/homes/0"

    def fields():
        return subprocess.check_output([*etcdctl, "get", "--print-value-only", key], text=True).split()

    assert succeeds(*etcdctl, "put", key, "\t".join([*fields()[:-1], "4095"]))
    send(signal.SIGKILL, cluster.status()["janitors"])
    janitor = cluster.start("janitor")  # A new one reads every record.
    eventually(lambda: janitor.poll() is not None or fields()[-1] != "4095")
    assert janitor.poll() is None


@pytest.fixture
def guarded_etcd(tmp_path, monkeypatch):
    """An etcd that wants TLS, a client's certificate and a password. The environment has them."""
    certificate, key = tmp_path / "certificate", tmp_path / "key"
    # With passwords on, etcd's gateway refuses a certificate that has a common name.
    assert succeeds(
        *"openssl req -x509 -newkey rsa:2048 -nodes -days 2 -subj /O=farlist".split(),
        *("-addext", "subjectAltName=IP:127.0.0.1", "-out", certificate, "-keyout", key),
    )
    clients, peers = (f"127.0.0.1:{port}" for port in free_ports(2))
    cluster = Cluster(f"etcd://{clients}/floor")
    line = f"""etcd --data-dir={tmp_path}/etcd --listen-peer-urls=http://{peers} --bcrypt-cost=4
        --listen-client-urls=https://{clients} --advertise-client-urls=https://{clients}
        --cert-file={certificate} --key-file={key} --client-cert-auth --trusted-ca-file={certificate}"""
    cluster.children.append(subprocess.Popen(line.split(), stderr=subprocess.DEVNULL))
    try:
        etcdctl = f"etcdctl --endpoints={clients} --cacert={certificate} --cert={certificate} --key={key}"
        eventually(lambda: succeeds(*etcdctl.split(), "user", "add", "root:unused"))
        for order in (
            "user add trader:sesame",
            "role add farlist",
            "role grant-permission farlist --prefix readwrite /farlist/floor/",
            "user grant-role trader farlist",
            "auth enable",
        ):
            assert succeeds(*etcdctl.split(), *order.split()), order
        for name, file in {
            "ETCD_CA": certificate,
            "ETCD_CERT": certificate,
            "ETCD_KEY": key,
            "ETCD_CREDENTIALS": private_file(tmp_path / "credentials", "trader:sesame\n"),
            "SECRET": private_file(tmp_path / "secret", secrets.token_hex()),
        }.items():
            monkeypatch.setenv(f"FARLIST_{name}_FILE", str(file))
        yield cluster
    finally:
        cluster.end_children()


def start_node(cluster, machine, port, through):
    where = ["--listen", f"0.0.0.0:{port}", "--advertise", "127.0.0.1"]
    return cluster.start("node", "--machine", machine, "--memory-mib", 4, *where, through=through)


@pytest.mark.sanitized
def test_a_cluster_is_founded_by_hand_and_a_node_comes_back_under_its_id(guarded_etcd, apart):
    cluster = guarded_etcd
    through = unshare_command() if apart else []
    assert "farlist init" in cluster.run("shell", exits=2)
    ports = dict(zip("abc", free_ports(3)))
    cluster.start("janitor")
    nodes = {machine: start_node(cluster, machine, port, through) for machine, port in ports.items()}
    cluster.run("init", "--nodes", 3, "--memory-mib", 4)
    assert "already" in cluster.run("init", "--nodes", 3, exits=2)
    cluster.perform(["create a", *inserts("a", range(1000))])

    [before] = cluster.nodes_of("b")
    os.kill(child_of(nodes["b"]) if through else nodes["b"].pid, signal.SIGTERM)
    assert nodes["b"].wait() == 0
    cluster.await_mirrors()
    successor = start_node(cluster, "b", ports["b"], through)
    cluster.await_share(before["id"])
    own_pid = 1 if through else successor.pid
    assert [(n["id"], n["pid"]) for n in cluster.nodes_of("b")] == [(before["id"], own_pid)]
    assert cluster.script(["walk a"]) == walk_lines(range(1000))


def test_passwords_are_turned_on_and_off_under_a_running_cluster(guarded_etcd, tmp_path):
    cluster, certificate = guarded_etcd, tmp_path / "certificate"
    etcdctl = ["etcdctl", "--endpoints", cluster.address.split("/")[2], "--user=root:unused"]
    etcdctl += [f"--cacert={certificate}", f"--cert={certificate}", f"--key={tmp_path}/key"]
    assert succeeds(*etcdctl, "auth", "disable")
    for machine, port in zip("abcd", free_ports(4)):
        start_node(cluster, machine, port, [])
    cluster.run("init", "--nodes", 4, "--memory-mib", 4)
    with open(tmp_path / "janitor.log", "w") as log:
        cluster.start("janitor", stderr=log)
    eventually(lambda: " serves " in (tmp_path / "janitor.log").read_text())
    assert succeeds(*etcdctl, "auth", "enable")
    cluster.run("drain", "--node", 0)  # The janitor must read and write etcd for this.
    assert succeeds(*etcdctl, "auth", "disable")
    cluster.run("drain", "--node", 0, "--undo")
    cluster.await_share(0)


def test_an_etcd_without_its_gateway_is_named_as_the_cause(tmp_path):
    clients, peers = (f"http://127.0.0.1:{port}" for port in free_ports(2))
    cluster = Cluster(clients.replace("http", "etcd") + "/floor")
    line = f"""etcd --data-dir={tmp_path}/etcd --listen-peer-urls={peers} --enable-grpc-gateway=false
        --listen-client-urls={clients} --advertise-client-urls={clients}"""
    cluster.children.append(subprocess.Popen(line.split(), stderr=subprocess.DEVNULL))
    try:
        eventually(lambda: "enable-grpc-gateway" in cluster.run("status", exits=2))
    finally:
        cluster.end_children()


def test_a_port_that_hangs_up_as_one_for_grpc_alone_does_is_named_as_the_cause():
    with socketserver.TCPServer(("127.0.0.1", 0), socketserver.BaseRequestHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        complaint = Cluster(f"etcd://127.0.0.1:{server.server_address[1]}/floor").run("status", exits=2)
        server.shutdown()
    assert "--listen-client-http-urls" in complaint


def test_a_policy_of_openssl_that_rules_out_every_handshake_is_named_as_the_cause(up, tmp_path, monkeypatch):
    cluster = up(transport="tcp")
    sections = "openssl_conf = init\n[init]\nssl_conf = ssl\n[ssl]\nsystem_default = policy\n[policy]\n"
    with monkeypatch.context() as strict:
        strict.setenv("OPENSSL_CONF", private_file(tmp_path / "policy", sections + "Protocol = -TLSv1.3\n"))
        assert "openssl.cnf" in cluster.run("shell", exits=2)


@pytest.mark.long
def test_with_a_password_retire_outwaits_a_login_that_is_lost_in_an_election(guarded_etcd):
    """That keeps a node from etcd for 12 s. A pause stands in for it."""
    if not unshare_command():  # `retire` would see that the node is only stopped.
        pytest.skip("this host allows no pid namespace")
    cluster = guarded_etcd
    nodes = [start_node(cluster, machine, port, unshare_command()) for machine, port in zip("ab", free_ports(2))]
    cluster.run("init", "--nodes", 2, "--memory-mib", 4)
    [silent] = cluster.nodes_of("a")
    pid = child_of(nodes[0])
    os.kill(pid, signal.SIGSTOP)
    retirement = cluster.start("retire", "--node", silent["id"])
    time.sleep(14)
    os.kill(pid, signal.SIGCONT)
    assert retirement.wait() == 2


def test_nobody_gets_in_who_does_not_belong(guarded_etcd, tmp_path, monkeypatch):
    cluster = guarded_etcd
    assert "0 of 2 nodes" in cluster.run("init", "--nodes", 2, "--wait-s", 0, exits=2)
    for name, value in [
        ("CA", ""),
        ("CA", "/etc/ssl/certs/ca-certificates.crt"),
        ("CERT", ""),
        ("CREDENTIALS", ""),
        ("CREDENTIALS", private_file(tmp_path / "guess", "trader:guess")),
    ]:
        with monkeypatch.context() as lacking:
            lacking.setenv(f"FARLIST_ETCD_{name}_FILE", value)
            assert "farlist init" not in cluster.run("shell", exits=2), "it read the directory"
    monkeypatch.delenv("FARLIST_SECRET_FILE")
    assert "secret" in cluster.run("node", "--listen", "0.0.0.0:0", "--advertise", "x", exits=2)
