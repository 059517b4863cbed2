"""Wherever `up`, `init` or `down` is killed, or loses its power, the cluster is whole or gone (Q10)."""

import contextlib
import fcntl
import os
import shutil
import signal
import struct
import subprocess
from pathlib import Path

import pytest

from deployment import deploy, outlast_leases  # noqa: F401
from harness import Cluster, inserts, is_running, long, send, walk_lines
from stall import resume, stall  # noqa: F401
from test_dump import forged
from test_stalled_commands import AFTER_THE_LOCK

SIZE = "--nodes", 3, "--memory-mib", 4
DURABLE = *SIZE, "--durable"
ORDERS = forged((b"book", 10, range(10)))
SHUT_DOWN, WITHOUT_A_FLUSH = 0x8004587D, 2  # EXT4_IOC_SHUTDOWN


def before(call, file, after=""):
    return {"at": (call, file), "after": after}


WITH_ONE_MEMBER_OF_ETCD = before("rename", "etcd-1$")
WITH_ONE_NODE = before("rename", "node-1$")
BEFORE_THE_OPENING = before("rename", "pending$", after="janitor-1$")
AT_THE_OPENING = before("read", "/.farlist-pending")
AFTER_THE_OPENING = before("unlink", "/.farlist-pending")


def processes_of(cluster):
    """Each has the folder in its arguments."""
    found = []
    for file in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if cluster.address in file.read_text(errors="replace") and is_running(file.parent.name):
                found.append({"pid": int(file.parent.name)})
    return found


def kill_all_of(cluster):
    while processes := processes_of(cluster):
        with contextlib.suppress(ProcessLookupError):  # A gate ends with its member.
            send(signal.SIGKILL, processes)


class Book(Cluster):
    """A cluster's folder. If it is on a drive of its own, `strike` cuts the power."""

    def __init__(self, drive, image):
        super().__init__(drive / "book")
        self.drive, self.image = drive, image

    def strike(self, command):
        if self.image:
            root = os.open(self.drive, os.O_RDONLY)
            fcntl.ioctl(root, SHUT_DOWN, struct.pack("I", WITHOUT_A_FLUSH))
            os.close(root)
        if command:
            command.kill()
            command.wait()
        if self.image:
            kill_all_of(self)
            # A killed process may still hold the file system for a moment, so the next gets a copy.
            subprocess.check_call(["umount", "--lazy", self.drive])
            subprocess.check_call(["cp", "--sparse=always", self.image, f"{self.image}.next"])
            os.replace(f"{self.image}.next", self.image)
            subprocess.check_call(["mount", "-o", "loop", self.image, self.drive])

    def fill(self):
        self.perform(["create book", *inserts("book", range(10))])

    def assert_whole(self):
        assert self.script(["walk book"]) == walk_lines(range(10))

    def assert_gone(self):
        assert [name for name in os.listdir(self.address) if not name.startswith(".draft")] in ([], ["logs"])
        assert not processes_of(self)


@pytest.fixture(params=["kill", long("power cut")])
def book(request, tmp_path):
    drive, image = tmp_path / "drive", tmp_path / "image" if request.param == "power cut" else None
    drive.mkdir()
    if image:
        script = 'truncate -s 1G "$0" && mkfs.ext4 -qF "$0" && mount -o loop "$0" "$1"'
        if subprocess.run(["sh", "-c", script, image, drive], capture_output=True).returncode:
            pytest.skip("a drive that can lose its power takes root, and a loop device")
    cluster = Book(drive, image)
    yield cluster
    cluster.end_children()
    try:
        cluster.run("down", "--give-up-data")
    finally:
        kill_all_of(cluster)
        if image:
            subprocess.check_call(["umount", "--lazy", drive])


@pytest.mark.parametrize(
    "moment",
    [before("rename", "secret$"), WITH_ONE_NODE, BEFORE_THE_OPENING, AFTER_THE_OPENING],
    ids=["at once", "one node", "founded", "open"],
)
def test_a_durable_up_can_be_run_again_and_keeps_what_a_client_has_put_in(book, stall, moment):  # noqa: F811
    command = stall(book, "up", *DURABLE, **moment)
    if moment == AFTER_THE_OPENING:
        book.fill()
    else:
        book.run("shell", exits=2)
    book.strike(command)
    book.run("up", *DURABLE)
    if moment != AFTER_THE_OPENING:
        book.fill()
    assert "its lists stay" in book.run("down")
    book.run("up", *DURABLE)
    book.assert_whole()


def test_the_next_up_opens_a_cluster_that_had_all_its_lists(book, stall, tmp_path):  # noqa: F811
    (tmp_path / "orders").write_bytes(ORDERS)
    command = stall(book, "up", *DURABLE, "--restore", tmp_path / "orders", **AT_THE_OPENING)
    assert "being founded" in book.run("shell", exits=2)
    book.strike(command)
    assert "the lists that it had" in book.run("up", *DURABLE)
    book.assert_whole()


@pytest.mark.parametrize("size", [SIZE, DURABLE], ids=["in memory", "durable"])
def test_a_restore_is_begun_anew_once_its_command_has_ended(book, stall, tmp_path, size):  # noqa: F811
    (tmp_path / "orders").write_bytes(ORDERS)
    words = "up", *size, "--restore", tmp_path / "orders"
    command = stall(book, *words, at=AFTER_THE_LOCK)
    assert "another command is starting" in book.run(*words, exits=2)
    book.strike(command)
    book.run(*words)
    book.assert_whole()


@pytest.mark.parametrize("moment", [WITH_ONE_MEMBER_OF_ETCD, WITH_ONE_NODE], ids=["one member", "one node"])
def test_a_revival_can_be_run_again(book, stall, moment):  # noqa: F811
    book.run("up", *DURABLE)
    book.fill()
    book.run("down")
    book.strike(stall(book, "up", *DURABLE, **moment))
    book.run("up", *DURABLE)
    book.assert_whole()
    status = book.status()
    assert [one["state"] for kind in ("nodes", "janitors", "etcd_members") for one in status[kind]] == ["up"] * 8


@pytest.mark.parametrize("moment", [before("unlink", "/durable/node-1/"), None], ids=["among the logs", "afterwards"])
def test_lists_that_were_given_up_do_not_come_back(book, stall, moment):  # noqa: F811
    book.run("up", *DURABLE)
    book.fill()
    if moment:
        book.strike(stall(book, "down", "--give-up-data", **moment))
    else:
        book.run("down", "--give-up-data")
        book.strike(None)
    book.run("up", *DURABLE)
    assert book.script(["names"]) == ["end 0"]


@pytest.mark.parametrize(
    "moment",
    [before("write", ".draft-orders"), before("unlink", "/durable/node-1/"), AFTER_THE_OPENING],
    ids=["writing", "among the logs", "at the end"],
)
def test_a_durable_save_can_be_run_again(book, stall, tmp_path, moment):  # noqa: F811
    book.run("up", *DURABLE)
    book.fill()
    book.strike(stall(book, "down", "--save", tmp_path / "orders", **moment))
    if moment["at"][0] == "write":
        assert "down --undo" in book.run("up", *DURABLE, exits=2)
        book.run("down")
    else:
        assert str(tmp_path / "orders") in book.run("down", "--save", tmp_path / "other", exits=2)
    book.run("down", "--save", tmp_path / "orders")
    book.assert_gone()
    assert (tmp_path / "orders").read_bytes() == ORDERS


def test_a_save_that_is_killed_once_it_has_stopped_the_nodes_can_be_run_again(up, stall, tmp_path):  # noqa: F811
    cluster = up()
    cluster.perform(["create book", *inserts("book", range(10))])
    stall(cluster, "down", "--save", tmp_path / "orders", **before("unlink", "/dev/shm/")).kill()
    assert "has saved the lists" in cluster.run("down", "--save", tmp_path / "orders")
    assert os.listdir(cluster.address) == ["logs"] and (tmp_path / "orders").read_bytes() == ORDERS


def test_a_note_of_an_earlier_cluster_does_not_make_a_later_one_dispensable(up, stall, tmp_path):  # noqa: F811
    earlier, cluster = Cluster(tmp_path / "earlier"), up(durable=True)
    stall(earlier, "up", *DURABLE, **before("rename", "shm-name$")).kill()
    shutil.copy(tmp_path / "earlier/.farlist-pending", cluster.address)
    assert "its lists stay" in cluster.run("down")


def test_release_0_2_0_would_refuse_the_name_of_a_durable_cluster(up):
    """It knows no such cluster, and its plain `down` clears any folder whose name has this prefix."""
    assert not Path(up(durable=True).address, "shm-name").read_text().startswith("farlist-")


def stall_a_restore(stall, cluster, file):  # noqa: F811
    """Once it has founded the cluster, when it looks whether the file is still the same. Gives its words too."""
    cluster.run("down", "--save", file)
    words = "init", *SIZE, "--restore", file
    return stall(cluster, *words, at=("lstat", file.name), skip=1), words


def test_an_init_that_is_killed_while_it_restores_can_be_run_again(deploy, stall, tmp_path):  # noqa: F811
    cluster = deploy(3)
    command, words = stall_a_restore(stall, cluster, tmp_path / "orders")
    command.kill()
    assert "run the same `farlist up` or `init` again" in cluster.run("shell", exits=2)
    assert "founded already" in cluster.run("init", *SIZE, exits=2)
    cluster.run(*words)
    cluster.assert_whole()


@pytest.mark.long
def test_init_removes_no_cluster_that_an_old_etcd_shows_half_restored(deploy, stall, tmp_path):  # noqa: F811
    cluster = deploy(3)
    command, words = stall_a_restore(stall, cluster, tmp_path / "orders")
    cluster.back_up_etcd("backup")
    assert resume(command)[0] == 0
    cluster.trade()
    cluster.start_etcd("backup")
    assert "the nodes do not confirm" in cluster.run(*words, exits=2)
    cluster.run("recover")
    cluster.assert_whole()


def test_recover_does_not_let_init_remove_a_cluster_whose_restore_may_have_ended(deploy, stall, tmp_path):  # noqa: F811
    """The nodes cannot tell this restore from one that ended a moment before etcd was lost."""
    cluster = deploy(3)
    command, words = stall_a_restore(stall, cluster, tmp_path / "orders")
    command.kill()
    cluster.await_status(lambda status: not status["homes_without_standby"])
    outlast_leases()
    cluster.start_etcd("empty")
    assert "`farlist down --undo` lets clients in" in cluster.run("recover")
    assert "founded already" in cluster.run(*words, exits=2)
    cluster.run("down", "--undo")
    cluster.perform(["create book"])
