"""Hosts with few files, locked memory, other users, and secrets and certificates of every kind."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from harness import PATIENCE_S, Cluster, command_line, eventually, free_ports

as_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act for another user")


def shared_files(cluster):
    return list(Path("/dev/shm").glob(Path(cluster.address, "shm-name").read_text() + "*"))


def test_idle_clients_make_way_at_nodes_that_are_short_of_files(up):
    cluster = up(transport="tcp", directory="etcd", nodes=5)
    cluster.perform(["create a"])
    for node in cluster.status()["nodes"]:
        limit = len(os.listdir(f"/proc/{node['pid']}/fd")) + 40
        subprocess.run(["prlimit", f"--pid={node['pid']}", f"--nofile={limit}"], check=True)
    for price in range(30):
        assert cluster.shell().ask(f"insert a {price} 0 0 1") == "ok"
    eventually(lambda: any("open files" in log.read_text() for log in Path(cluster.address).glob("logs/n*.log")))


@pytest.mark.parametrize("steps", ["lock(); client = connect()", "client = connect(); lock()"])
def test_a_client_that_locks_its_memory_does_not_fill_shared_memory(farlist, up, steps):
    program = f"""if True:
        import ctypes, farlist, sys
        def lock():
            if ctypes.CDLL(None).mlockall(3) != 0:  # MCL_CURRENT | MCL_FUTURE
                sys.exit(9)
        def connect():
            return farlist.connect(sys.argv[1], deadline_s={PATIENCE_S})
        {steps}
        client.create("a")"""
    cluster = up()
    status = subprocess.call([sys.executable, "-c", program, cluster.address], cwd=Path(farlist.__file__).parents[1])
    if status == 9:
        pytest.skip("this host allows no mlockall")
    assert status == 0 and 0 < sum(file.stat().st_blocks * 512 for file in shared_files(cluster)) < 100 << 20


def test_a_client_that_locks_its_future_memory_connects_without_the_right_to_lock_more(farlist, up):
    program = """if True:
        import ctypes, farlist, sys
        assert ctypes.CDLL(None).mlockall(2) == 0  # MCL_FUTURE
        farlist.connect(sys.argv[1]).names()"""
    limits = ["prlimit", f"--memlock={8 << 20}", *(["setpriv", "--bounding-set=-ipc_lock"] * (os.geteuid() == 0))]
    subprocess.run(
        [*limits, sys.executable, "-c", program, up(transport="tcp").address],
        cwd=Path(farlist.__file__).parents[1],
        check=True,
    )


@as_root
def test_the_owner_is_served_though_another_user_takes_the_names_of_deleted_shared_memory(up):
    cluster = up()
    cluster.perform(["create a", "insert a 1 2 3 4"])
    files = [file for file in shared_files(cluster) if file.is_file()]
    try:
        for file in files:
            file.unlink()
            file.touch()
            os.chown(file, 65534, 65534)
        assert files and cluster.script(["find a 1 2 3"]) == ["ok 4"]
    finally:
        for file in files:
            file.unlink(missing_ok=True)


def test_the_secret_may_come_from_a_pipe(up):
    cluster = up(transport="tcp", directory="etcd")
    for command, answer in ("shell", "ok"), ("status", "live_entries"):
        line = command_line(command, "--cluster", cluster.address)
        piped = ["bash", "-c", '"$@" --secret-file <(cat "$0")', f"{cluster.address}/secret", *line]
        assert answer in subprocess.check_output(piped, input="help\n", text=True).lower()


def test_an_intermediate_authority_is_enough_for_etcd(tmp_path, monkeypatch):
    def certify(name, more=""):
        line = f"""openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2
            -subj /O={name} -keyout {name}.key -out {name}.pem {more}"""
        subprocess.run(line.split(), check=True)

    monkeypatch.chdir(tmp_path)
    certify("top")
    certify("middle", "-CA top.pem -CAkey top.key")
    certify("other", "-CA top.pem -CAkey top.key")
    certify("member", "-CA middle.pem -CAkey middle.key -addext subjectAltName=IP:127.0.0.1")
    clients, peers = (f"127.0.0.1:{port}" for port in free_ports(2))
    cluster = Cluster(f"etcd://{clients}/floor")
    line = f"""etcd --data-dir=etcd --listen-peer-urls=http://{peers} --cert-file=member.pem --key-file=member.key
        --listen-client-urls=https://{clients} --advertise-client-urls=https://{clients}"""
    cluster.children.append(subprocess.Popen(line.split(), stderr=subprocess.DEVNULL))
    try:
        for authority, words in ("middle", "no such cluster"), ("other", "issuer"):
            monkeypatch.setenv("FARLIST_ETCD_CA_FILE", f"{tmp_path}/{authority}.pem")
            eventually(lambda: cluster.run("shell", exits=2), lambda complaint: words in complaint)
    finally:
        cluster.end_children()
