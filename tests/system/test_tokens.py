"""A token of `changed` that is damaged, or from a history that has been undone, names every list (P141)."""

import shutil
import signal
import time

import pytest

from deployment import NAMES, deploy, pids  # noqa: F401
from harness import eventually, inserts, send
from test_changed import Follower
from test_disks import drive, lose_power_and_etcd, site, start_and_await_doubt  # noqa: F401
from test_recover import CHRONICLE_S
from test_verdicts import await_homes_without


def era_of(token):
    return token % (1 << 24)


def current_token(cluster):
    follower = Follower(cluster)
    follower.catch_up()
    return follower.token


def named_by(cluster, token):
    follower = Follower(cluster)
    follower.token = token
    return [name for name in follower.next() if name != "*"]


def assert_names_all(cluster, token, names=NAMES):
    """At once, and when the eras have caught up with it."""
    assert named_by(cluster, token) == sorted(names)
    eventually(lambda: era_of(current_token(cluster)) > era_of(token))
    assert named_by(cluster, token) == sorted(names)


def test_a_damaged_token_names_every_list(up):
    cluster = up()
    cluster.perform(["create a", "create b"])
    token, shell = current_token(cluster), cluster.shell()
    eventually(lambda: era_of(current_token(cluster)) > era_of(token) + 4)
    damaged = {int(float(token)), int(f"{token:.15g}".replace(".", "").split("e")[0].ljust(19, "0")), token // 10}
    damaged |= {token + by for by in (-1, 1, 500)} | {token ^ 1 << bit for bit in range(64)}
    for one in damaged - {token}:
        shell.tell(f"changed {one}")
        rows = iter(lambda: shell.hear().split()[1].strip("0123456789"), "")
        assert [name for name in rows if name != "*"] == ["a", "b"], one - token


def test_a_copied_folder(up, tmp_path):
    cluster, again = up(durable=True), ("up", "--nodes", 3, "--durable")
    cluster.perform(["create a", "create b", *inserts("a", range(3))])
    cluster.run("down")
    shutil.copytree(cluster.address, tmp_path / "copy")
    cluster.run(*again)
    cluster.perform(["cancel a 1 0 0"])
    token = current_token(cluster)
    cluster.run("down")
    shutil.rmtree(cluster.address)
    shutil.copytree(tmp_path / "copy", cluster.address)
    cluster.run(*again)
    assert_names_all(cluster, token, ["a", "b"])
    cluster.run("down", "--give-up-data")


def trade_and_put_the_disks_back(cluster, start_etcd):
    """Gives a token from the time that is undone. All is then switched off."""
    cluster.end_janitor_at_rest()
    lose_power_and_etcd(cluster, "disk")
    for node in cluster.nodes:
        cluster.nodes[node].wait()
        shutil.copytree(cluster.data_of(node), cluster.folder / f"backup{node}")
    cluster.back_up_etcd("backup")
    cluster.switch_on()
    cluster.trade()
    token = current_token(cluster)
    cluster.cut_power()
    for node in cluster.nodes:
        cluster.nodes[node].wait()
        shutil.rmtree(cluster.data_of(node))
        shutil.copytree(cluster.folder / f"backup{node}", cluster.data_of(node))
    cluster.prices.pop()
    cluster.start_etcd(start_etcd)
    return token


@pytest.mark.long
@pytest.mark.parametrize("way", ["restored", "recovered", "trusted"])
def test_disks_that_are_put_back(site, way):  # noqa: F811
    site.found(3)
    token = trade_and_put_the_disks_back(site, "backup" if way == "restored" else "empty")
    if way == "trusted":
        start_and_await_doubt(site, [0, 1], more=["--trust-disk"])
    else:
        start_and_await_doubt(site, site.nodes)
    if way != "restored":
        site.run("recover")
    site.start_janitor()
    site.assert_whole()
    assert_names_all(site, token)


@pytest.mark.long
def test_an_old_copy_that_is_recovered_and_accepted(deploy):  # noqa: F811
    cluster = deploy(3)
    cluster.freeze(2)
    await_homes_without(cluster, 2)
    time.sleep(CHRONICLE_S)
    early = current_token(cluster)  # Its routes are those that node 0 remembers.
    cluster.freeze(0)
    cluster.thaw(2)
    await_homes_without(cluster, 0)
    cluster.trade()
    late = current_token(cluster)
    cluster.kill(1, 2)
    send(signal.SIGKILL, pids([cluster.janitor]))
    cluster.start_etcd("empty")
    cluster.thaw(0)
    cluster.run("recover", "--give-up-data")
    cluster.run("accept", "--last-copy")
    cluster.prices.pop()
    cluster.assert_whole()
    assert named_by(cluster, early) == named_by(cluster, late) == sorted(NAMES)
