"""Members of etcd that come back with an empty disk or an old one, and answer as if nothing were amiss."""

import json
import random
import secrets
import shutil
import signal
import subprocess
import time

import pytest

from harness import Cluster, eventually, free_address, inserts, send, walk_lines

PRICES = range(500)
NEW_CLIENTS = 20  # Each begins with a random member.


class Floor(Cluster):
    """A cluster that is founded by hand, on an etcd whose disks are folders that a test can swap."""

    def __init__(self, folder, members):
        self.folder, self.etcd, self.nodes = folder, {}, {}
        self.members = [free_address() for _ in range(members)]
        self.peers = [f"http://{free_address()}" for _ in range(members)]
        super().__init__(f"etcd://{','.join(self.members)}/floor")

    def start_member(self, member, disk, *options):
        clients = f"http://{self.members[member]}"
        line = f"""etcd --name=e{member} --data-dir={self.folder / disk} --listen-peer-urls={self.peers[member]}
            --listen-client-urls={clients} --advertise-client-urls={clients}"""
        self.etcd[member] = subprocess.Popen([*line.split(), *options], stderr=subprocess.DEVNULL)
        self.children.append(self.etcd[member])

    def founding_options(self, member, members):
        everybody = ",".join(f"e{other}={self.peers[other]}" for other in range(members))
        return f"--initial-cluster={everybody}", f"--initial-advertise-peer-urls={self.peers[member]}"

    def start_etcd(self, members):
        for member in range(members):
            self.start_member(member, f"disk{member}", *self.founding_options(member, members))
        self.await_member(0)

    def etcdctl(self, member, *words):
        return subprocess.run(["etcdctl", f"--endpoints={self.members[member]}", *words], capture_output=True)

    def restore_snapshot(self, *words):
        """From 3.5 on etcd has another tool for this, and from 3.6 on only that."""
        subprocess.run([shutil.which("etcdutl") or "etcdctl", "snapshot", "restore", *words], check=True)

    def await_member(self, member):
        eventually(lambda: self.etcdctl(member, "get", "any").returncode == 0)

    def end_member(self, member):
        self.etcd[member].kill()
        self.etcd[member].wait()

    def come_back(self, member, disk):
        """As the only member of an etcd, which is a new one if the disk is empty."""
        if member in self.etcd:
            self.end_member(member)
        self.start_member(member, disk)
        self.await_member(member)

    def keep_disk(self, name):
        self.end_member(0)
        shutil.copytree(self.folder / "disk0", self.folder / name)
        self.come_back(0, "disk0")

    def start_node(self, node):
        with open(self.folder / f"node{node}.log", "w") as log:
            options = "--id", node, "--machine", f"m{node}", "--memory-mib", 4, "--listen", self.listen[node]
            self.nodes[node] = self.start("node", *options, stderr=log)

    def found(self, nodes):
        self.listen = [free_address() for _ in range(nodes)]
        for node in range(nodes):
            self.start_node(node)
        self.run("init", "--nodes", nodes, "--memory-mib", 4)
        self.janitor = self.start("janitor")
        self.perform(["create a", *inserts("a", PRICES)])

    def renew_nodes(self):
        """Afterwards the earlier records name no process that lives."""
        for node, process in list(self.nodes.items()):
            self.run("drain", "--node", node, "--wait-s", 120)
            process.terminate()
            process.wait()
            self.run("drain", "--node", node, "--undo")
            self.start_node(node)
            self.await_share(node)

    def write_unheard(self, member, node):
        """Puts the node's record again, with a trace and the head, as a process does that hears no objection."""

        def get(key):
            return self.etcdctl(member, "get", "--print-value-only", f"/farlist/floor/{key}").stdout.decode()[:-1]

        origin, etcd, _, count, *rest = get("history/head").split("\t")
        trace, count = random.randrange(1 << 16), int(count) + 1
        puts = {
            f"nodes/{node}": get(f"nodes/{node}"),
            f"history/trace/{trace}": f"{count:020}",
            "history/head": "\t".join([origin, etcd, str(trace), str(count), *rest]),
        }
        lines = [f"put /farlist/floor/{key} {json.dumps(value)}\n" for key, value in puts.items()]
        line = ["etcdctl", f"--endpoints={self.members[member]}", "txn"]
        subprocess.run(line, input="".join(["\n", *lines, "\n\n"]), text=True, check=True, stdout=subprocess.DEVNULL)
        assert get("history/head") == puts["history/head"]

    def witnesses(self):
        return [{"pid": process.pid} for process in (*self.nodes.values(), self.janitor)]

    def await_nodes_refusing(self):
        for node, process in self.nodes.items():
            eventually(lambda: process.poll() is not None or "back in time" in self.log_of(node))
            assert process.poll() is None, self.log_of(node)

    def log_of(self, node):
        return (self.folder / f"node{node}.log").read_text()

    def assert_new_clients_are_served(self):
        for _ in range(NEW_CLIENTS):
            assert self.script(["walk a"]) == walk_lines(PRICES)


@pytest.fixture
def floor(tmp_path, monkeypatch):
    """Makes a floor with `listed` addresses of members, of which the first `running` are one etcd."""
    (tmp_path / "secret").touch(0o600)
    (tmp_path / "secret").write_text(secrets.token_hex())
    monkeypatch.setenv("FARLIST_SECRET_FILE", str(tmp_path / "secret"))
    made = []

    def make(listed, running, nodes=3):
        made.append(Floor(tmp_path, listed))
        made[-1].start_etcd(running)
        made[-1].found(nodes)
        return made[-1]

    yield make
    for cluster in made:
        cluster.end_children()


def test_a_member_with_an_empty_disk_is_not_believed(floor):
    cluster = floor(listed=3, running=3, nodes=2)
    cluster.end_member(1)
    drain = cluster.start("drain", "--node", 1, "--wait-s", 10)  # On two machines it can never finish.
    eventually(lambda: drain.poll() is not None or cluster.status()["nodes"][1]["draining"])
    drain.send_signal(signal.SIGSTOP)
    cluster.come_back(1, "empty")
    cluster.assert_new_clients_are_served()

    for member in 0, 2:
        cluster.end_member(member)
    drain.send_signal(signal.SIGCONT)
    assert drain.wait() == 2
    assert "no trustworthy member" in cluster.run("init", "--nodes", 2, "--wait-s", 0, exits=2)


@pytest.mark.long
def test_a_drain_does_not_believe_its_only_member_once_that_has_an_empty_disk(floor):
    cluster = floor(listed=1, running=1, nodes=2)
    drain = cluster.start("drain", "--node", 1, "--wait-s", 10)
    eventually(lambda: drain.poll() is not None or cluster.status()["nodes"][1]["draining"])
    cluster.end_member(0)
    shutil.rmtree(cluster.folder / "disk0")
    cluster.start_etcd(1)  # With the same options, so that etcd has the same id.
    assert drain.wait() == 2


@pytest.mark.long
def test_new_clients_pass_over_a_member_with_an_old_disk(floor):
    cluster = floor(listed=2, running=1)
    cluster.keep_disk("old")
    cluster.renew_nodes()
    cluster.come_back(1, "old")
    cluster.assert_new_clients_are_served()


def test_a_member_that_is_restored_from_a_snapshot_takes_no_writes_from_the_others(floor):
    cluster = floor(listed=3, running=2)
    original = Cluster(f"etcd://{cluster.members[0]}/floor")
    snapshot = cluster.folder / "snapshot"
    cluster.etcdctl(0, "snapshot", "save", snapshot).check_returncode()
    cluster.restore_snapshot(snapshot, f"--data-dir={cluster.folder}/copy")
    cluster.come_back(2, "copy")
    for client in range(NEW_CLIENTS):
        draining = client % 2 == 0
        cluster.start("drain", "--node", 0, *(["--wait-s", 0] if draining else ["--undo"])).wait()
        assert original.status()["nodes"][0]["draining"] == draining


def test_a_member_that_rejoins_from_a_backup_with_higher_revisions_does_not_shut_out_the_others(floor):
    cluster = floor(listed=3, running=3)

    def revision(member):
        return json.loads(cluster.etcdctl(member, "get", "any", "--write-out=json").stdout)["header"]["revision"]

    for _ in range(10):  # Another program's writes, which the member will make a second time.
        cluster.etcdctl(0, "put", "other", "").check_returncode()
    snapshot = cluster.folder / "snapshot"
    cluster.etcdctl(0, "snapshot", "save", snapshot).check_returncode()
    *sound, rebuilt = range(3)
    for member in range(3):  # Only a new leader sends its log from the beginning.
        cluster.end_member(member)
    for member in sound:
        cluster.start_member(member, f"disk{member}")
    cluster.await_member(sound[0])
    options = f"--name=e{rebuilt}", f"--data-dir={cluster.folder}/rebuilt", *cluster.founding_options(rebuilt, 3)
    cluster.restore_snapshot(snapshot, *options)
    cluster.start_member(rebuilt, "rebuilt")
    cluster.await_member(rebuilt)
    assert revision(sound[0]) < revision(rebuilt)  # In this order, a write in between cannot close the gap.

    def through(*members):
        return Cluster(f"etcd://{','.join(cluster.members[member] for member in members)}/floor")

    for draining, writer in (True, cluster), (False, through(rebuilt)):
        writer.start("drain", "--node", 0, *(["--wait-s", 0] if draining else ["--undo"])).wait()
        assert through(*sound).status()["nodes"][0]["draining"] == draining
    cluster.end_member(rebuilt)
    cluster.assert_new_clients_are_served()


@pytest.mark.sanitized
def test_nodes_outlive_an_etcd_that_goes_back_in_time(floor):
    cluster = floor(listed=1, running=1)
    cluster.keep_disk("old")
    cluster.renew_nodes()
    cluster.come_back(0, "old")
    cluster.await_nodes_refusing()

    cluster.come_back(0, "disk0")
    assert cluster.script(["walk a"]) == walk_lines(PRICES)
    cluster.run("drain", "--node", 0, "--wait-s", 120)  # The janitor uses etcd again.


@pytest.mark.long
def test_nodes_do_not_believe_an_old_disk_that_has_overtaken_the_true_one(floor):
    cluster = floor(listed=1, running=1)
    cluster.keep_disk("old")
    cluster.renew_nodes()
    send(signal.SIGSTOP, cluster.witnesses())

    def revision():
        fields = cluster.etcdctl(0, "get", "any", "--write-out=fields").stdout.split()
        return int(fields[fields.index(b'"Revision"') + 2])

    reached = revision()
    cluster.come_back(0, "old")
    for _ in range(20):  # The versions of the nodes' records pass the true ones, too.
        for node in cluster.nodes:
            cluster.write_unheard(0, node)
    while revision() <= reached:
        cluster.write_unheard(0, 0)
    send(signal.SIGCONT, cluster.witnesses())
    cluster.await_nodes_refusing()

    cluster.come_back(0, "disk0")
    assert cluster.script(["walk a"]) == walk_lines(PRICES)


@pytest.mark.long
def test_a_new_process_does_not_believe_an_old_etcd(floor):
    old = floor(listed=1, running=1)
    old.run("drain", "--node", 0, "--wait-s", 120)
    old.keep_disk("old")
    old.run("drain", "--node", 0, "--undo")
    old.await_share(0)
    old.come_back(0, "old")
    assert "gone back in time" in old.run("drain", "--node", 0, "--wait-s", 0, exits=2)


@pytest.mark.long
def test_an_idle_gateway_does_not_believe_an_old_etcd(floor):
    """About a quarter of the homes look lost, and which is chance. So five gateways each get a disk of their time."""
    old = floor(listed=1, running=1)
    names = [f"list{n}" for n in range(200)]
    old.perform(f"create {name}" for name in names)
    gateways = {}
    for disk in (f"old{n}" for n in range(5)):
        gateway = gateways[disk] = old.shell(deadline_ms=400)
        for name in names:
            eventually(lambda: gateway.ask(f"find {name} 1 0 0") == "absent")
        gateway.process.send_signal(signal.SIGSTOP)
        old.keep_disk(disk)
        for node in old.nodes:  # So the homes leave the regions that the disk names.
            old.run("drain", "--node", node, "--wait-s", 120)
            old.run("drain", "--node", node, "--undo")
            old.await_share(node)
    for disk, gateway in gateways.items():
        old.come_back(0, disk)
        gateway.process.send_signal(signal.SIGCONT)
        assert not any(gateway.ask(f"find {name} 1 0 0").startswith("error lost") for name in names)


@pytest.mark.long
def test_a_drain_does_not_believe_an_old_etcd_that_knows_none_of_the_running_nodes(floor):
    old = floor(listed=1, running=1)
    old.run("drain", "--node", 0, "--wait-s", 120)
    old.keep_disk("old")
    old.renew_nodes()
    old.come_back(0, "old")
    assert old.start("drain", "--node", 0, "--wait-s", 0).wait() == 2


@pytest.mark.long
def test_a_drain_does_not_believe_an_old_member_that_has_overtaken_a_true_one(floor):
    cluster = floor(listed=2, running=1)
    cluster.run("drain", "--node", 0, "--wait-s", 120)
    cluster.keep_disk("old")
    cluster.run("drain", "--node", 0, "--undo")
    cluster.await_share(0)
    cluster.janitor.kill()
    cluster.janitor.wait()
    cluster.come_back(1, "old")

    def revision(member):
        return json.loads(cluster.etcdctl(member, "get", "any", "--write-out=json").stdout)["header"]["revision"]

    while revision(1) <= revision(0) + 10:
        cluster.write_unheard(1, 1)
    assert cluster.start("drain", "--node", 0, "--wait-s", 0).wait() == 2
    cluster.assert_new_clients_are_served()


@pytest.mark.long
def test_homes_that_have_moved_to_nodes_which_an_old_etcd_lacks_are_not_given_up(floor):
    """The first nodes run on with nothing but free regions, so no fence key tells of what has happened."""
    old = floor(listed=1, running=1)
    old.keep_disk("old")
    for node in range(3, 6):
        old.listen.append(free_address())
        old.start_node(node)
        eventually(lambda: len(old.status()["nodes"]) > node)
        old.run("drain", "--node", node - 3, "--wait-s", 120)
    assert old.status()["homes_lost"] == 0
    time.sleep(3)  # For the janitor to free the last regions. Any that is left makes it easier.
    old.come_back(0, "old")
    assert "gone back in time" in old.run("shell", stdin=b"find a 1 0 0\n", exits=2)
    assert "gone back in time" in old.run("status", exits=2)

    old.come_back(0, "disk0")
    assert old.status()["homes_lost"] == 0
    assert old.script(["walk a"]) == walk_lines(PRICES)
