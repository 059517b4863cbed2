"""Nodes that keep their lists on disk. Their drives have a write cache (drive.cc), so a kill is a power cut."""

import os
import random
import secrets
import shutil
import signal
import struct
import subprocess
from pathlib import Path

import pytest

from deployment import Deployment, pids
from harness import DEADLINE_MS, Cluster, eventually, farlist, free_address, inserts, long, send, walk_lines
from test_etcd import private_file
from test_reloads import await_pleas, reload, write_vmclock
from traffic import Traffic

BLOCK = 4096


@pytest.fixture(scope="session")
def drive(tmp_path_factory):
    library = tmp_path_factory.mktemp("drive") / "drive.so"
    source = Path(__file__).with_name("drive.cc")
    subprocess.check_call(["g++", "-std=c++20", "-O1", "-shared", "-fPIC", "-o", library, source])
    return library


class Site(Deployment):
    def __init__(self, folder, drive):
        super().__init__(folder)
        self.drive, self.has_vmclocks = drive, False

    def data_of(self, node):
        (self.folder / f"m{node}").mkdir(exist_ok=True)
        return self.folder / f"m{node}" / "data"

    def start_node(self, node, memory_mib=4, is_durable=True, more=()):
        """It gets its folder as the packaged unit gives it."""
        options = ["--id", node, "--machine", f"m{node}", "--memory-mib", memory_mib, *more]
        options += ["--listen", self.listen.setdefault(node, free_address())]
        options += ["--vmclock", self.folder / f"vmclock{node}"] if self.has_vmclocks else []
        variables = {"FARLIST_DATA_DIR": str(self.data_of(node)) if is_durable else "", "LD_PRELOAD": str(self.drive)}
        with open(self.folder / f"node{node}.log", "w") as log:
            self.nodes[node] = self.start("node", *options, stderr=log, env=os.environ | variables)

    def perform(self, lines):
        """Many at once, so that they share their syncs."""
        text = "".join(line + "\n" for line in lines).encode()
        assert set(self.run("shell", "--deadline-ms", DEADLINE_MS, "--in-flight", 64, stdin=text).split()) == {"ok"}

    def set_fault(self, node, name, is_on=True):
        mark = self.data_of(node).with_name(name)
        mark.touch() if is_on else mark.unlink()

    def cut_power(self):
        running = [one for one in (*self.nodes.values(), self.etcd, self.janitor) if one.returncode is None]
        send(signal.SIGSTOP, pids(running))
        send(signal.SIGKILL, pids(running))

    def switch_on(self):
        for node in self.nodes:
            self.start_node(node)
        self.start_etcd()
        self.start_janitor()

    def await_serving(self, *nodes):
        for node in nodes or self.nodes:
            eventually(lambda: self.has_served(node))

    def await_trouble(self, node, words):
        """Both the node's log and `status` must name it."""
        eventually(lambda: self.log_of(node), lambda log: words in log)
        self.await_status(lambda status: words in (status["nodes"][node]["disk_trouble"] or {"text": ""})["text"])
        assert f"disk of node {node}" in self.run("status")

    def await_rejoin(self, node):
        self.await_serving(node)
        self.await_share(node)
        self.await_protection()

    def groups_of(self, node):
        """The offset of each group that the log's ring has, from the oldest on (src/disk/format.h)."""
        ring = (self.data_of(node) / "log").read_bytes()[2 * BLOCK :]
        headers = {at: struct.unpack_from("<8xQ", ring, at)[0] for at in range(0, len(ring), BLOCK)}
        numbers = {at: struct.unpack_from("<16xQ", ring, at)[0] for at in headers}
        found = [at for at, position in headers.items() if position % len(ring) == at and 0 < numbers[at] < 1 << 32]
        return [2 * BLOCK + at for at in sorted(found, key=headers.get)]

    def flip_bit(self, node, offset):
        with open(self.data_of(node) / "log", "r+b") as log:
            byte = os.pread(log.fileno(), 1, offset)[0]
            os.pwrite(log.fileno(), bytes([byte ^ 1]), offset)


@pytest.fixture
def site(tmp_path, drive, monkeypatch):
    monkeypatch.setenv("FARLIST_SECRET_FILE", private_file(tmp_path / "secret", secrets.token_hex()))
    cluster = Site(tmp_path, drive)
    yield cluster
    cluster.end_children()
    for log in tmp_path.glob("*.log"):
        assert "farlist bug" not in log.read_text(), log.read_text()


def traffic_on(site):
    return Traffic(site, others=60 * len(site.prices))


@pytest.mark.parametrize("machines", [3, long(5)])
def test_power_cuts_under_load_lose_no_acknowledged_update(site, machines):
    site.found(machines)
    assert site.status()["durable"] is True
    with traffic_on(site) as traffic:
        for _ in range(2):
            site.cut_power()
            site.switch_on()
            traffic.await_progress(50)
            site.await_serving()
            assert all("resumes" in site.log_of(node) for node in site.nodes)
        pair = random.sample(sorted(site.nodes), 2)
        site.kill(*pair)
        for node in pair:
            site.start_node(node)
        traffic.await_progress(50)
        site.await_protection()
    site.assert_whole()


def put_back(site, copy):
    shutil.rmtree(site.data_of(1))
    shutil.copytree(copy, site.data_of(1))


# What happens to the disk of node 1 while the power is off, and what it is then called.
MISHAPS = {
    "old": (lambda site: put_back(site, site.folder / "backup"), "out of date"),
    "empty": (lambda site: shutil.rmtree(site.data_of(1)), "is missing"),
    "copied": (lambda site: put_back(site, site.data_of(2)), "that of node 2"),
    "flipped": (lambda site: site.flip_bit(1, site.groups_of(1)[-20] + 100), "damaged (group"),
    "cut_short": (lambda site: os.truncate(site.data_of(1) / "log", 3 * BLOCK), "cut short"),
}


@pytest.mark.parametrize("mishap", ["old", "flipped", long("empty"), long("copied"), long("cut_short")])
def test_a_node_whose_disk_is_not_as_it_left_it_catches_up(site, mishap):
    happen, name = MISHAPS[mishap]
    site.found(4)
    with traffic_on(site) as traffic:
        site.freeze(1)
        shutil.copytree(site.data_of(1), site.folder / "backup")
        site.thaw(1)
        site.await_rejoin(1)
        traffic.await_progress(50)
        site.await_protection()
        site.cut_power()
        happen(site)
        site.switch_on()
        site.await_rejoin(1)
        site.await_trouble(1, name)
        assert "resumes" not in site.log_of(1)
        traffic.await_progress(50)
    site.assert_whole()
    # Another node's log might be the last copy of something, for all that this one knows.
    assert len(list(site.data_of(1).glob("log.old-*"))) == (mishap == "copied")


@pytest.mark.long
def test_one_of_two_machines_that_has_lost_its_disk_is_retired_and_catches_up(site):
    site.found(2)
    site.cut_power()
    shutil.rmtree(site.data_of(1))
    site.switch_on()
    eventually(lambda: site.log_of(0), lambda log: "too few of its witnesses" in log)
    for option in "--trust-etcd", "--give-up-data":  # Node 0's disk may be old, or may have everything.
        refusal = site.run("retire", "--node", 1, option, exits=2)
        assert "--trust-disk" in refusal and "--give-up-data" not in refusal
    site.kill(0)
    site.start_node(0, more=["--trust-disk"])
    site.await_serving(0)
    site.run("retire", "--node", 1, "--trust-etcd")
    site.await_serving()
    site.await_share(1)
    site.assert_whole()
    site.trade()


def test_a_node_that_stops_in_order_hands_nothing_on_and_a_torn_tail_costs_nothing(site):
    site.found(3)
    site.end_janitor_at_rest()  # So nobody could move a home.
    for node in site.nodes.values():
        node.terminate()
    assert [node.wait() for node in site.nodes.values()] == [0] * 3
    site.flip_bit(1, site.groups_of(1)[-1] + 100)
    for node in site.nodes:
        site.start_node(node)
    site.await_serving(0, 2)
    site.start_janitor()
    site.await_serving(1)
    site.await_trouble(1, "torn")
    site.assert_whole()
    site.trade()


def test_a_sync_that_fails_or_stalls_costs_time_and_no_data(site):
    site.found(4)
    with traffic_on(site) as traffic:
        site.set_fault(1, "stalls")
        site.await_trouble(1, "a sync has stalled")
        traffic.await_progress(50)
        site.set_fault(1, "stalls", False)
        site.await_trouble(1, "has ended")
        site.await_rejoin(1)

        site.set_fault(2, "fails")
        site.await_trouble(2, "Input/output error")
        assert site.nodes[2].wait() != 0
        traffic.await_progress(50)
        site.set_fault(2, "fails", False)
        site.start_node(2)
        site.await_rejoin(2)
        assert "resumes" in site.log_of(2)
    site.assert_whole()


@pytest.mark.long
def test_a_full_disk_gives_up_an_old_log_only_once_no_home_needs_it(site):
    site.found(4)
    site.set_fault(1, "full")
    site.trade()
    site.end_janitor_at_rest()
    site.kill(1)
    site.start_node(1, memory_mib=8)
    assert site.nodes[1].wait() != 0
    site.await_trouble(1, "No space left")
    assert [file.name for file in site.data_of(1).glob("log*")] == ["log"]

    def is_back():
        if site.nodes[1].poll() is not None:
            site.start_node(1, memory_mib=8)
        return " regions at " in site.log_of(1)

    site.start_janitor()
    eventually(is_back)
    site.await_rejoin(1)
    site.assert_whole()


@pytest.mark.long
def test_wrong_options_after_a_power_cut_cost_nothing(site):
    site.found(3)
    site.cut_power()
    site.start_etcd()
    for node in site.nodes:
        site.start_node(node, memory_mib=8)
    for node in site.nodes:
        eventually(lambda: site.log_of(node), lambda log: "its log is for 4 MiB" in log and "Waiting" in log)
    site.kill(*site.nodes)
    site.switch_on()
    site.await_serving()
    site.await_protection()
    site.assert_whole()


@pytest.mark.parametrize("is_noticed_first", [True, False])
def test_a_restart_is_no_word_for_machines_that_were_loaded_from_snapshots(site, is_noticed_first):
    site.has_vmclocks = True
    for node in range(3):
        write_vmclock(site.folder / f"vmclock{node}", 7)
    site.found(3)
    if is_noticed_first:
        reload(site, range(3), 8)
        await_pleas(site, 3)
    site.kill(*site.nodes)
    for node in range(3):
        # Once the log says so, even a generation that counts anew is no word.
        write_vmclock(site.folder / f"vmclock{node}", 7 if is_noticed_first else 8)
        site.start_node(node)
    for node in range(3):
        said = eventually(lambda: site.log_of(node), lambda log: "from a snapshot" in log or "resumes" in log)
        assert "from a snapshot" in said

    def is_vouched_for():
        site.run("vouch", "--nothing-was-undone")
        return all(site.has_served(node) for node in range(3)) and site.status()["survives_next_failure"]

    assert not any(site.has_served(node) for node in range(3))
    eventually(is_vouched_for)
    site.assert_whole()


def test_a_cluster_is_durable_on_all_its_nodes_or_on_none(site):
    site.start_etcd()
    for node in range(3):
        site.start_node(node, is_durable=node != 2)
    found = "init", "--nodes", 3, "--memory-mib", 4
    assert "nodes 0, 1 have --data-dir, and nodes 2 do not" in site.run(*found, exits=2)
    site.kill(2)
    site.start_node(2)
    site.await_serving()
    site.run(*found)
    assert "Durable: yes" in site.run("status")
    site.start_node(3, is_durable=False)
    assert site.nodes[3].wait() == 2 and "each node needs --data-dir" in site.log_of(3)

    site.run("down", "--give-up-data")
    eventually(lambda: not any(site.folder.glob("m*/data/log")))
    for node in range(3):
        site.kill(node)
        site.start_node(node, is_durable=False)
    site.run(*found)
    assert site.status()["durable"] is False
    site.start_node(3)
    assert site.nodes[3].wait() == 2 and "no node may have --data-dir" in site.log_of(3)


def test_the_packaged_unit_has_a_data_folder_that_its_environment_can_take_away():
    unit = (Path(__file__).parents[2] / "deploy/farlist-node.service").read_text().splitlines()
    assert "Environment=FARLIST_DATA_DIR=/var/lib/farlist/data" in unit and "StateDirectory=farlist" in unit
    assert "RequiresMountsFor=/var/lib/farlist/data" in unit[: unit.index("[Service]")]
    assert not any(line.startswith("ExecStart") and "--data-dir" in line for line in unit)


@pytest.mark.sanitized
def test_up_and_restart_bring_a_durable_cluster_back(up):
    cluster = up(durable=True)
    cluster.perform(["create book", *inserts("book", range(100))])

    def kill(*kinds):
        status = cluster.status()
        doomed = [process for kind in kinds for process in status[kind]]
        send(signal.SIGSTOP, doomed)
        send(signal.SIGKILL, doomed)

    def reboot():
        kill("nodes", "janitors", "etcd_members")
        name = (Path(cluster.address) / "shm-name").read_text()
        for file in Path("/dev/shm").glob(f"{name}*"):
            file.unlink()

    reboot()
    assert "`farlist down" in cluster.run("up", "--nodes", 3, exits=2)
    assert "the lists that it had" in cluster.run("up", "--nodes", 3, "--durable")
    assert cluster.script(["walk book"]) == walk_lines(range(100))
    cluster.perform(inserts("book", range(100, 200)))

    reboot()
    for node in range(3):
        cluster.restart(node)
    status = cluster.await_status(lambda status: status["health"] == "healthy")
    assert status["durable"] and len(status["janitors"]) == 2
    assert cluster.script(["walk book"]) == walk_lines(range(200))


def test_down_keeps_a_durable_cluster_unless_told_otherwise_and_a_copy_does_not_start_beside_it(up, tmp_path):
    cluster = up(durable=True)
    again = "up", "--nodes", 3, "--durable"
    cluster.perform(["create book", *inserts("book", range(10))])
    assert "its lists stay" in cluster.run("down")
    assert "up --durable" in cluster.run("status", exits=2)
    copy = Cluster(shutil.copytree(cluster.address, tmp_path / "copy"))
    cluster.run(*again)
    assert cluster.script(["walk book"]) == walk_lines(range(10))
    assert "a copy of a running cluster" in copy.run(*again, exits=2)
    cluster.run("down", "--give-up-data")
    assert os.listdir(cluster.address) == ["logs"]


def test_up_says_what_a_durable_cluster_takes(tmp_path):
    said = farlist("up", "--cluster", tmp_path, "--nodes=3", "--durable", "--transport=shm", exits=2)
    assert "--durable takes --transport tcp" in said


def lose_power_and_etcd(site, disk="empty"):
    """A node saves what it remembers of the directory about a second late."""
    for node in range(min(len(site.nodes), 5)):
        chronicle = site.data_of(node) / "chronicle"
        eventually(lambda: chronicle.exists() and b"snapshot homes/" in chronicle.read_bytes())
    site.cut_power()
    site.start_etcd(disk)


def start_and_await_doubt(site, nodes, **how):
    for node in nodes:
        site.start_node(node, **how)
    for node in nodes:
        eventually(lambda: site.log_of(node), lambda log: "cannot tell yet" in log or "resumes" in log)


@pytest.mark.parametrize("disk", ["empty", long("backup")])
def test_recover_works_from_the_disks_after_a_power_cut_that_has_lost_etcd(site, disk):
    site.found(3)
    site.back_up_etcd("backup")
    with traffic_on(site) as traffic:
        site.run("drain", "--node", 0)
        site.run("drain", "--node", 0, "--undo")
        site.await_rejoin(0)
        traffic.await_progress(50)
        lose_power_and_etcd(site, disk)
        start_and_await_doubt(site, site.nodes)
        site.run("recover")
        site.start_janitor()
        traffic.await_progress(50)
        site.await_protection()
        assert all("resumes" in site.log_of(node) for node in site.nodes)
        site.cut_power()
        site.start_etcd(disk)
        start_and_await_doubt(site, site.nodes)
        site.start_janitor()
        traffic.await_progress(50)
        site.await_protection()
    site.assert_whole()


@pytest.mark.long
def test_nodes_that_wait_for_recover_take_the_true_etcd_too(site):
    site.found(3)
    lose_power_and_etcd(site)
    start_and_await_doubt(site, site.nodes)
    assert "run `farlist recover`" in eventually(lambda: site.log_of(0), lambda log: "etcd lacks" in log)
    site.start_etcd()
    site.await_serving()
    site.assert_whole()


@pytest.mark.long
def test_an_init_by_mistake_costs_no_log(site):
    site.found(3)
    lose_power_and_etcd(site)
    start_and_await_doubt(site, [0, 1])
    founding = site.start("init", "--nodes", 3, "--memory-mib", 4)
    site.start_node(2)
    for node in site.nodes:
        eventually(lambda: site.log_of(node), lambda log: "a new cluster is being founded" in log)
    founding.kill()
    founding.wait()
    site.run("down", "--give-up-data")
    site.run("recover")
    site.await_serving()
    site.assert_whole()


@pytest.mark.parametrize("mishap", ["old", long("empty"), long("copied"), long("flipped")])
def test_recover_passes_no_bad_disk_off_as_current(site, mishap):
    site.found(5)
    site.freeze(1)
    shutil.copytree(site.data_of(1), site.folder / "backup")
    site.thaw(1)
    site.await_rejoin(1)
    site.trade()
    site.end_janitor_at_rest()
    lose_power_and_etcd(site)
    MISHAPS[mishap][0](site)
    site.start_node(1)
    start_and_await_doubt(site, [0, 2, 3, 4])
    assert "m1" in site.run("recover")
    site.assert_whole()
    site.start_janitor()
    site.await_rejoin(1)
    assert "resumes" not in site.log_of(1)
    site.assert_whole()


@pytest.mark.long
def test_two_of_three_disks_are_recovered_only_on_the_operators_word(site):
    site.found(3)
    site.end_janitor_at_rest()
    lose_power_and_etcd(site)
    start_and_await_doubt(site, [0, 1])
    assert "its log says what it is waiting for" in site.run("recover", exits=2)
    assert "Start nodes 2. If their disks are gone, see --trust-disk" in site.log_of(0)
    site.kill(0, 1)
    start_and_await_doubt(site, [0, 1], more=["--trust-disk"])
    site.run("recover")
    site.assert_whole()
    site.start_janitor()
    site.start_node(2)
    site.await_rejoin(2)
    assert "resumes" in site.log_of(2)
    site.assert_whole()
