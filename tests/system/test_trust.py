"""Another user of the machine must not choose what farlist writes, reads or kills."""

import fcntl
import functools
import json
import os
import re
import shutil
import struct
import subprocess
import tempfile
import threading
from pathlib import Path

import pytest

import harness
from harness import Cluster, is_running

STRANGER = 65534
SMALL = ["--nodes=2", "--memory-mib=4"]
SHORT_FLOOR = [Path(__file__).parents[2] / "workloads/lone.toml", "--set=seconds=0.1", "--set=warmup_seconds=0"]
COMMANDS = [["up", *SMALL], ["down"], ["restart", "--node=0"], ["node"], ["janitor"], ["status"], ["shell"]]
COMMANDS += [["floor", *SHORT_FLOOR]]

as_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act for another user")


@pytest.fixture
def victim(tmp_path):
    """A file that nothing may change."""
    file = tmp_path / "victim"
    file.write_text("precious")
    yield file
    assert file.read_text() == "precious"


@pytest.fixture
def sticky():
    """A folder like /tmp."""
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o1777)
        yield Path(folder)


def give_away(path):
    os.lchown(path, STRANGER, STRANGER)


def open_to_a_group(path):
    os.chown(path, -1, STRANGER)
    path.chmod(0o770)


def open_by_an_access_list(path):
    """What `setfacl -m u:nobody:rwx` does."""
    owner, named_user, group, mask, others = 1, 2, 4, 16, 32
    entries = [(owner, 7, 0), (named_user, 7, STRANGER), (group, 0, 0), (mask, 7, 0), (others, 0, 0)]
    packed = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)
    try:
        os.setxattr(path, "system.posix_acl_access", packed)
    except OSError:
        pytest.skip("this file system has no access control lists")


def make_private(path):
    os.chown(path, os.geteuid(), os.getegid())
    path.chmod(0o700)


EXPOSURES = [
    pytest.param(give_away, marks=as_root),
    pytest.param(open_to_a_group, marks=as_root),
    open_by_an_access_list,
    pytest.param(lambda path: path.chmod(0o777), id="open_to_all"),
]


@pytest.mark.parametrize("expose", EXPOSURES)
@pytest.mark.parametrize("level", ["folder", "parent"])
def test_a_cluster_that_others_could_change_is_refused_and_left_alone(up, farlist, expose, level):
    cluster = up()
    pids = [node["pid"] for node in cluster.status()["nodes"]]
    exposed = Path(cluster.address) if level == "folder" else Path(cluster.address).parent
    expose(exposed)
    try:
        for command in COMMANDS:
            assert "cannot use the folder" in cluster.run(*command, exits=2), command
        pytest.raises(farlist.CannotConnect, farlist.connect, cluster.address)
    finally:
        make_private(exposed)
    assert all(map(is_running, pids))
    cluster.perform(["create a"])


@pytest.mark.parametrize("expose", EXPOSURES)
def test_up_makes_nothing_in_or_below_a_folder_of_others(tmp_path, expose):
    expose(tmp_path)
    for folder in tmp_path, tmp_path / "new/book":
        assert "cannot use the folder" in Cluster(folder).run("up", *SMALL, exits=2)
    assert not any(tmp_path.iterdir())


def test_a_sticky_folder_will_do_as_a_parent_only(sticky):
    assert "chmod" in Cluster(sticky).run("up", *SMALL, exits=2)
    assert not any(sticky.iterdir())


def serves(folder):
    cluster = Cluster(folder)
    cluster.run("up", *SMALL)
    try:
        cluster.perform(["create a"])
    finally:
        cluster.run("down")


def test_ordinary_folders_work(sticky, tmp_path, monkeypatch):
    serves(sticky / "book")
    serves(sticky / "book")  # Now with the logs of the last time.
    (tmp_path / "open").mkdir(0o755)
    (sticky / "link").symlink_to(tmp_path / "open")
    serves(sticky / "link")
    monkeypatch.chdir(tmp_path / "open")
    serves("../new/book/")


@as_root
def test_a_umask_of_002_works_for_a_user_with_a_private_group(tmp_path, monkeypatch):
    monkeypatch.setattr(harness, "WRAPPER", ["sh", "-c", 'umask 002; exec "$@"', "sh"])
    subprocess.run([*harness.WRAPPER, "mkdir", "-p", tmp_path / "work/book"], check=True)
    serves(tmp_path / "work/book")


@as_root
def test_a_user_other_than_root_works_and_root_distrusts_that_user(sticky, monkeypatch):
    monkeypatch.setattr(harness, "PROGRAM", shutil.copy(harness.PROGRAM, sticky))
    user = ["setpriv", f"--reuid={STRANGER}", f"--regid={STRANGER}", "--clear-groups"]
    with monkeypatch.context() as unprivileged:
        unprivileged.setattr(harness, "WRAPPER", user)
        serves(sticky / "book")
    assert "another user" in Cluster(sticky / "book").run("up", *SMALL, exits=2)


@as_root
def test_a_strangers_link_to_our_folder_is_not_followed(up, sticky):
    cluster = up()
    (sticky / "book").symlink_to(cluster.address)
    give_away(sticky / "book")
    for command in COMMANDS:
        assert "another user" in Cluster(sticky / "book").run(*command, exits=2), command
    cluster.perform(["create a"])


@pytest.mark.parametrize("plant", [os.symlink, os.link, lambda _, at: os.mkfifo(at)], ids=["symbolic", "hard", "pipe"])
@pytest.mark.parametrize("name", ["logs/node-1.log", "logs", "processes", "shm-name", "secret", "etcd"])
def test_what_was_planted_before_the_folder_became_private_is_not_used(tmp_path, victim, plant, name):
    planted = tmp_path / "book" / name
    planted.parent.mkdir(0o700, parents=True)
    plant(tmp_path if plant is os.symlink and name in ("logs", "processes") else victim, planted)
    assert name in Cluster(tmp_path / "book").run("up", *SMALL, exits=2)
    assert sorted(file.name for file in tmp_path.iterdir()) == ["book", "victim"]


def test_down_spares_a_process_that_a_file_names_exactly(up):
    cluster = up()
    stranger = subprocess.Popen(["sleep", "600"])
    cluster.children.append(stranger)
    host = Path(cluster.address, "processes/janitor-0").read_text().split()[0]
    forged = Path(cluster.address, "processes/janitor-7")
    forged.write_text(f"{host} {stranger.pid} {harness.process_fields(stranger.pid)[19]}")
    complaint = cluster.run("down", exits=2)
    forged.unlink()
    assert "janitor-7" in complaint and stranger.poll() is None


@pytest.mark.parametrize("suffix", ["", ".directory", ".panel"])
@pytest.mark.parametrize("planted", ["link", pytest.param("file", marks=as_root)])
def test_shared_memory_that_somebody_else_made_is_not_used(up, suffix, planted):
    """After a reboot the folder is still there, and the names in /dev/shm are anybody's to take."""
    cluster = up()
    file = Path("/dev/shm", Path(cluster.address, "shm-name").read_text() + suffix)
    moved = file.with_name(file.name + ".moved")
    if planted == "link":
        file.rename(moved)
        file.symlink_to(moved)
    else:
        give_away(file)
    try:
        command = ["restart", "--node=0"] if suffix == ".panel" else ["shell"]
        assert file.name in cluster.run(*command, exits=2)
    finally:
        moved.unlink(missing_ok=True)


@as_root
def test_roots_copy_of_a_users_folder_leaves_that_cluster_its_memory(up, tmp_path):
    cluster = up()
    name = Path(cluster.address, "shm-name").read_text()
    (tmp_path / "copy").mkdir(mode=0o700)
    shutil.copy(Path(cluster.address, "shm-name"), tmp_path / "copy")
    owner = Path("/dev/shm", name + ".owner")
    give_away(owner)
    try:
        Cluster(tmp_path / "copy").run("down")
        cluster.perform(["create a"])
    finally:
        os.chown(owner, 0, 0)


def test_a_secret_that_everybody_can_write_is_refused(up, tmp_path):
    cluster = up(transport="tcp")
    secret = Path(shutil.copy(Path(cluster.address, "secret"), tmp_path))
    secret.chmod(0o602)
    assert "chmod" in cluster.run("shell", "--secret-file", secret, exits=2)


@as_root
def test_another_users_secret_is_refused_and_root_is_warned_of_it(up, sticky, monkeypatch):
    cluster = up(transport="tcp")
    secret = Path(shutil.copy(Path(cluster.address, "secret"), sticky))
    os.chown(secret, STRANGER - 1, STRANGER)
    secret.chmod(0o640)
    line = harness.command_line("status", "--cluster", cluster.address, "--secret-file", secret)
    assert "another user" in subprocess.run(line, capture_output=True, text=True, check=True).stderr
    os.mkfifo(sticky / "pipe", 0o600)
    give_away(sticky / "pipe")
    assert "another user" in cluster.run("status", "--secret-file", sticky / "pipe", exits=2)

    with monkeypatch.context() as unprivileged:
        user = ["setpriv", f"--reuid={STRANGER}", f"--regid={STRANGER}", "--clear-groups"]
        unprivileged.setattr(harness, "PROGRAM", shutil.copy(harness.PROGRAM, sticky))
        unprivileged.setattr(harness, "WRAPPER", user)
        assert "another user" in Cluster("etcd://127.0.0.1:1/a").run("shell", "--secret-file", secret, exits=2)


def test_whoever_can_only_read_the_folder_cannot_hold_up_a_command(tmp_path):
    folder = os.open(tmp_path, os.O_RDONLY)
    fcntl.flock(folder, fcntl.LOCK_EX)
    serves(tmp_path)
    os.close(folder)
    assert [file.name for file in tmp_path.iterdir()] == ["logs"]


@pytest.fixture
def trace(tmp_path):
    """A replay of one row is the quickest way to a report."""
    (tmp_path / "trace").write_text("at_ns,gateway,list,op,price,time,id,value\n0,0,a,insert,1,1,1,1\n")
    return tmp_path / "trace"


@pytest.fixture
def replay(up, trace):
    return functools.partial(up().run, "replay", trace)


@as_root
def test_outputs_do_not_go_where_a_stranger_points(up, replay, sticky, victim):
    cluster = up()
    (sticky / "symbolic").symlink_to(victim)
    (sticky / "dangling").symlink_to(victim.with_name("new"))
    (sticky / "folder").symlink_to(victim.parent)
    (sticky / "file").touch()
    os.mkfifo(sticky / "pipe")
    for planted in sticky.iterdir():
        give_away(planted)
    os.link(victim, sticky / "hard")
    for name in "symbolic", "dangling", "folder/victim", "file", "pipe", "hard":
        for option in "--report", "--html":
            assert "cannot write" in replay(option, sticky / name, exits=2)
        cluster.run("dump", sticky / name, exits=0 if name in ("file", "hard") else 2)  # It replaces those.
    assert not victim.with_name("new").exists()


@as_root
def test_a_link_that_comes_and_goes_is_never_followed(up, trace, sticky, victim):
    line = harness.command_line("replay", trace, "--cluster", up().address, "--report", sticky / "report")
    report, draft, done = sticky / "report", sticky / "draft", threading.Event()

    def swap():
        while not done.is_set():
            draft.symlink_to(victim)
            give_away(draft)
            draft.rename(report)
            draft.touch()
            draft.rename(report)

    swapper = threading.Thread(target=swap)
    swapper.start()
    try:
        for _ in range(20):
            assert subprocess.run(line, capture_output=True).returncode in (0, 2)
    finally:
        done.set()
        swapper.join()


def test_ordinary_outputs_work(replay, sticky, tmp_path, monkeypatch):
    (tmp_path / "old").write_text("longer than a report " * 10_000)
    (sticky / "link").symlink_to(tmp_path / "old")
    monkeypatch.chdir(sticky)
    for name in "new", "link":
        replay("--report", name, "--html", "/dev/null")
        assert "updates" in json.loads(Path(name).read_text())
    assert (sticky / "link").is_symlink()
    assert '"updates"' in replay("--report", "/dev/stdout")


def test_down_frees_the_memory_though_its_owner_file_has_a_second_name(up):
    local = up()
    maps = Path(f"/proc/{local.status()['nodes'][0]['pid']}/maps").read_text()
    name = re.search(r"/dev/shm/(farlist-[0-9a-f]{16})", maps)[1]
    second_name = Path(f"/dev/shm/link-to-{name}")
    second_name.hardlink_to(f"/dev/shm/{name}.owner")
    try:
        local.run("down")
    finally:
        second_name.unlink(missing_ok=True)
    left = list(Path("/dev/shm").glob(f"{name}*"))
    for file in left:
        file.unlink()
    assert not left
