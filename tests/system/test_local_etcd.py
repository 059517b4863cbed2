"""The directories of clusters on shared memory, which have neither leases nor a council."""

import shutil
import signal
import subprocess
from pathlib import Path

import pytest

import harness
from harness import Cluster, eventually, inserts, send, walk_lines


class LocalEtcd:
    """Takes the members over from `up`."""

    def __init__(self, cluster):
        self.cluster, self.disks = cluster, Path(cluster.address) / "etcd"
        self.members = cluster.status()["etcd_members"]
        self.lines = [Path(f"/proc/{one['pid']}/cmdline").read_text().split("\0")[:-1] for one in self.members]

    def back_up(self, to):
        send(signal.SIGSTOP, self.members)
        shutil.copytree(self.disks, to, ignore=shutil.ignore_patterns("*.tmp"))
        send(signal.SIGCONT, self.members)

    def restart_from(self, disks):
        send(signal.SIGKILL, self.members)
        addresses = by_url(self.cluster).address.split("/")[2].split(",")
        for address in addresses:  # A member's gate keeps its port until it has noticed the end.
            eventually(lambda: not subprocess.check_output([*harness.WRAPPER, "ss", "-Hltn", "src", address]))
        lines = [[word.replace(str(self.disks), str(disks)) for word in line] for line in self.lines]
        started = [subprocess.Popen([*harness.WRAPPER, *line], stderr=subprocess.DEVNULL) for line in lines]
        self.cluster.children += started
        self.members = [{"pid": member.pid} for member in started]
        for address in addresses:
            ask = [*harness.WRAPPER, "etcdctl", f"--endpoints={address}", "get", "any"]
            eventually(lambda: subprocess.run(ask, capture_output=True).returncode == 0)


def by_url(cluster):
    return Cluster((Path(cluster.address) / "directory").read_text())


def test_retire_by_url_does_not_take_a_paused_node(up):
    cluster = up(directory="etcd")
    cluster.perform(["create book", *inserts("book", range(5))])
    paused = cluster.status()["nodes"][:2]
    send(signal.SIGSTOP, paused)
    assert "paused" in by_url(cluster).run("retire", "--node", 0, exits=2)
    send(signal.SIGCONT, paused)
    assert cluster.script(["walk book"]) == walk_lines(range(5))


@pytest.mark.parametrize("disks", ["backup", "empty"])
def test_an_old_etcd_is_refused_until_it_is_recovered(up, tmp_path, disks):
    cluster, names = up(directory="etcd"), [f"list{n}" for n in range(20)]
    etcd = LocalEtcd(cluster)
    cluster.perform(f"create {name}" for name in names)
    etcd.back_up(tmp_path / "backup")
    cluster.run("drain", "--node", 0)
    cluster.run("drain", "--node", 0, "--undo")
    cluster.perform(line for name in names for line in inserts(name, [1]))

    etcd.restart_from(tmp_path / disks)
    for way in cluster, by_url(cluster):
        complaint = way.run("shell", stdin=b"count list0\n", exits=2)
        assert ("farlist recover" if disks == "backup" else "no such cluster") in complaint
    assert "is rebuilt" in cluster.run("recover")
    assert "is current" in cluster.run("recover")

    cluster.await_status(lambda status: not status["homes_without_standby"])
    send(signal.SIGKILL, cluster.nodes_of("m1"))
    cluster.await_mirrors()
    cluster.restart(1)
    cluster.perform(line for name in names for line in inserts(name, [2]))
    assert cluster.script(f"walk {name}" for name in names) == walk_lines([1, 2]) * len(names)

    etcd.restart_from(etcd.disks)
    assert "gone back" in cluster.run("status", exits=2)


def test_an_old_copy_of_the_embedded_directory_is_refused(up):
    cluster = up()
    cluster.perform(["create book"])
    file = Path((Path(cluster.address) / "directory").read_text())
    old, true = file.with_suffix(".old"), file.with_suffix(".true")
    subprocess.run(["cp", file, old], check=True)
    cluster.run("drain", "--node", 0)
    file.rename(true)
    old.rename(file)
    try:
        assert "gone back" in cluster.run("shell", stdin=b"count book\n", exits=2)
    finally:
        true.rename(file)
    assert cluster.script(["count book"]) == ["ok 0"]
