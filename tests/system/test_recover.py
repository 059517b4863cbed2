"""`recover` rebuilds an etcd that has lost its data or was restored, while clients stay connected."""

import os
import secrets
import signal
import subprocess
import time

import pytest
from harness import Cluster, eventually, free_address, inserts, send, walk_lines
from test_etcd import guarded_etcd  # noqa: F401
from test_etcd_disks import PRICES, Floor

# A node reads the other nodes' records twice a second, and shows nobody that it has.
CHRONICLE_S = 3


class Recovering(Floor):
    """It has one list, and a gateway that stays connected and knows what the list must hold."""

    def begin(self, nodes):
        self.start_etcd(1)
        self.found(nodes)
        self.gateway = self.shell()
        self.prices = list(PRICES)
        self.await_protection()
        self.trade()

    def status(self):
        return super().status() | {"janitors": [{"pid": self.janitor.pid}]}

    def await_protection(self):
        self.await_status(lambda status: status["survives_next_failure"] and not status["homes_without_standby"])
        time.sleep(CHRONICLE_S)

    def trade(self, count=40):
        for price in range(len(self.prices), len(self.prices) + count):
            assert self.gateway.ask(inserts("a", [price])[0]) == "ok"
            self.prices.append(price)

    def signal(self, number, *nodes):
        send(number, [{"pid": self.nodes[node].pid} for node in nodes])

    def join(self):
        self.listen.append(free_address())
        self.start_node(node := len(self.listen) - 1)
        self.await_status(lambda status: len(status["nodes"]) > node)
        self.await_share(node)
        self.await_protection()
        return node

    def recover(self, *options):
        assert "is rebuilt" in (said := self.run("recover", *options))
        return said

    def start_recovering(self):
        return self.start("recover", stdout=subprocess.PIPE, stderr=subprocess.STDOUT)

    def generation(self):
        return int(self.etcdctl(0, "get", "/farlist/floor/history/generation", "--print-value-only").stdout or 0)

    def fallbacks(self):
        return self.etcdctl(0, "get", "--prefix", "/farlist/floor/homes/").stdout.count(b"fallback")

    def assert_whole(self):
        assert self.script(["walk a"]) == walk_lines(self.prices)
        self.await_mirrors()
        self.trade()
        assert self.script(["walk a"]) == walk_lines(self.prices)
        self.run("check")


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    for name in "secret", "other_secret":
        (tmp_path / name).touch(0o600)
        (tmp_path / name).write_text(secrets.token_hex())
    monkeypatch.setenv("FARLIST_SECRET_FILE", str(tmp_path / "secret"))
    made = Recovering(tmp_path, 1)
    yield made
    made.end_children()


def test_the_advice_leads_from_an_empty_etcd_back_to_the_lists_even_after_init(cluster):
    cluster.begin(nodes=3)
    cluster.come_back(0, "empty")
    assert "`farlist recover`" in cluster.run("status", exits=2)
    cluster.run("init", "--nodes", 3, "--memory-mib", 4, "--wait-s", 1, exits=2)
    assert "`farlist down --give-up-data`" in cluster.run("recover", exits=2)
    assert "`farlist recover`" in cluster.run("down", "--give-up-data")
    cluster.recover()
    cluster.assert_whole()


def test_an_empty_etcd_is_rebuilt_and_repairs_go_on(cluster):
    cluster.begin(nodes=3)
    cluster.come_back(0, "empty")
    cluster.trade()
    recovering = cluster.start_recovering()
    while recovering.poll() is None:
        cluster.trade(1)
        time.sleep(0.01)
    assert "is rebuilt" in recovering.stdout.read()
    cluster.await_protection()
    cluster.signal(signal.SIGKILL, 0)
    cluster.assert_whole()


@pytest.mark.long
def test_a_sound_etcd_and_a_wrong_name_or_secret_change_nothing(cluster):
    cluster.begin(nodes=3)
    elsewhere = Cluster(cluster.address + "s")
    assert "etcd is current" in cluster.run("recover")
    assert "no node has reported" in elsewhere.run("recover", exits=2)
    cluster.come_back(0, "empty")
    refusal = cluster.run("recover", "--secret-file", cluster.folder / "other_secret", exits=2)
    assert "Check the secret" in refusal and "Nothing changed" in refusal
    cluster.come_back(0, "disk0")
    assert cluster.generation() == 0
    cluster.assert_whole()


@pytest.mark.long
def test_three_machines_of_which_one_is_frozen(cluster):
    cluster.begin(nodes=3)
    cluster.come_back(0, "empty")
    cluster.signal(signal.SIGSTOP, 2)
    eventually(lambda: "answers nothing" in cluster.log_of(0))
    assert "may come back: m2." in cluster.recover()
    cluster.assert_whole()
    cluster.signal(signal.SIGCONT, 2)
    cluster.await_share(2)
    cluster.await_protection()
    cluster.signal(signal.SIGKILL, 0)
    cluster.assert_whole()


@pytest.mark.long
def test_homes_that_are_filling_lose_nothing_when_a_second_machine_falls_silent(cluster):
    """The silent one has the standby of some, and the copy that was kept of others."""
    cluster.begin(nodes=4)
    cluster.come_back(0, "empty")
    cluster.signal(signal.SIGSTOP, 0)
    time.sleep(2)  # The janitor fails homes over, and cannot renew them.
    cluster.signal(signal.SIGCONT, 0)
    cluster.trade()
    cluster.signal(signal.SIGSTOP, 1)
    cluster.recover()
    cluster.assert_whole()
    cluster.signal(signal.SIGCONT, 1)
    cluster.await_share(1)
    cluster.assert_whole()


@pytest.mark.long
def test_what_became_of_nodes_after_the_backup_is_remembered(cluster):
    cluster.begin(nodes=4)
    cluster.keep_disk("backup")
    cluster.signal(signal.SIGSTOP, retired := 3)
    cluster.await_status(lambda s: not s["nodes"][retired]["homes"] and not s["homes_without_mirror"])
    cluster.run("retire", "--node", retired)
    silent = cluster.join()
    cluster.come_back(0, "backup")
    cluster.signal(signal.SIGSTOP, silent)
    cluster.recover()
    nodes = cluster.status()["nodes"]
    assert nodes[retired]["retired"] and nodes[silent]["machine"] == f"m{silent}"
    cluster.trade()
    cluster.signal(signal.SIGCONT, retired, silent)
    assert cluster.nodes[retired].wait() == 2
    cluster.await_share(silent)
    cluster.assert_whole()


@pytest.mark.long
def test_the_true_disk_is_old_after_a_recovery_and_a_sleeper_catches_up(cluster):
    cluster.begin(nodes=3)
    sleepers = [{"pid": cluster.janitor.pid}, {"pid": cluster.gateway.process.pid}]
    send(signal.SIGSTOP, sleepers)
    cluster.come_back(0, "empty")
    cluster.recover()
    cluster.come_back(0, "disk0")
    send(signal.SIGCONT, sleepers)
    cluster.trade()
    assert "gone back in time" in cluster.run("shell", exits=2)
    cluster.recover()
    cluster.await_protection()
    cluster.assert_whole()


@pytest.mark.long
def test_a_run_that_pauses_is_overtaken_and_harms_nothing(cluster):
    cluster.begin(nodes=3)
    cluster.come_back(0, "empty")
    first = cluster.start_recovering()
    while first.poll() is None and not cluster.generation():  # It stops somewhere after its first half.
        send(signal.SIGCONT, [{"pid": first.pid}])
        time.sleep(0.005)
        send(signal.SIGSTOP, [{"pid": first.pid}])
    cluster.run("recover")
    cluster.await_protection()
    first.send_signal(signal.SIGCONT)
    first.wait()
    assert cluster.generation() % 2 == 0
    cluster.assert_whole()


@pytest.mark.long
def test_homes_that_need_silent_machines_are_refused_until_those_wake(cluster):
    cluster.begin(nodes=5)
    with cluster.two_nodes_that_homes_need() as pair:
        cluster.come_back(0, "empty")
        send(signal.SIGSTOP, pair)
        refusal = cluster.run("recover", exits=2)
        assert "the current copies of the homes" in refusal and "--give-up-data" in refusal
        send(signal.SIGCONT, pair)
    cluster.recover()
    cluster.assert_whole()


@pytest.mark.long
def test_machines_that_are_given_up_leave_homes_lost_and_never_serve_again(cluster):
    cluster.begin(nodes=5)
    with cluster.two_nodes_that_homes_need() as pair:
        cluster.come_back(0, "empty")
        send(signal.SIGSTOP, pair)
        said = cluster.recover("--give-up-data")
    assert "homes are lost" in said and "homes are unproven" in said
    send(signal.SIGCONT, pair)
    assert [cluster.nodes[node["id"]].wait() for node in pair] == [2, 2]
    cluster.run("accept", "--last-copy")
    cluster.await_status(lambda status: status["homes_lost"] and not status["homes_unproven"])


@pytest.mark.long
@pytest.mark.parametrize("goes_alone_first", [False, True])
def test_one_of_two_machines_keeps_the_silent_one_as_its_fallback(cluster, goes_alone_first):
    cluster.start_etcd(1)
    cluster.found(nodes=2)
    cluster.start("node", "--witness", "--id", 2, "--machine", "w", "--listen", free_address())
    cluster.await_status(lambda status: status["witnesses"] and status["survives_next_failure"])
    time.sleep(CHRONICLE_S)
    if goes_alone_first:
        cluster.signal(signal.SIGSTOP, 1)
        eventually(lambda: cluster.fallbacks() == cluster.status()["homes"])
        time.sleep(2 * CHRONICLE_S)
    cluster.come_back(0, "empty")
    cluster.signal(signal.SIGSTOP, 1)
    assert "have one copy" in cluster.recover()
    assert cluster.script(["walk a"]) == walk_lines(PRICES)
    assert cluster.fallbacks() == cluster.status()["homes"]

    cluster.signal(signal.SIGKILL, 0)
    cluster.signal(signal.SIGCONT, 1)
    cluster.start_node(0)
    cluster.await_share(0)
    assert cluster.script(["walk a"]) == walk_lines(PRICES)


@pytest.mark.long
def test_an_etcd_with_tls_and_a_password_is_rebuilt(guarded_etcd):  # noqa: F811
    for machine in "abc":
        guarded_etcd.start("node", "--machine", machine, "--memory-mib", 4)
    guarded_etcd.run("init", "--nodes", 3, "--memory-mib", 4)
    guarded_etcd.perform(["create a", *inserts("a", PRICES)])
    files = {"cacert": "CA", "cert": "CERT", "key": "KEY"}
    access = [f"--{option}={os.environ[f'FARLIST_ETCD_{name}_FILE']}" for option, name in files.items()]
    member = f"--endpoints={guarded_etcd.address.split('/')[2]}"
    subprocess.check_call(["etcdctl", member, *access, "--user=trader:sesame", "del", "--prefix", "/farlist/floor/"])
    assert "is rebuilt" in guarded_etcd.run("recover")
    assert guarded_etcd.script(["walk a"]) == walk_lines(PRICES)
