"""Nodes whose hypervisors say that their machines were loaded from snapshots.

No machine is restored. A file stands in for each node's /dev/vmclock0, and the test raises its generation.
"""

import struct
import time
from subprocess import PIPE

import pytest

from deployment import NAMES, Deployment, ask_all, deploy  # noqa: F401
from harness import eventually, long
from test_known_issues import StillThere, known_issue
from test_ledgers import await_service, power_off, record, start
from test_twins import BEATS_IN_LOCK, clone_lock_of, lock_of, outrun, write_word

COUNTS_GENERATIONS = 1 << 8


def write_vmclock(path, generation, flags=COUNTS_GENERATIONS):
    page = struct.pack("<4sI16xQ72xQ", b"VCLK", 4096, flags, generation).ljust(4096, b"\0")
    with open(path, "r+b" if path.exists() else "wb") as file:
        file.write(page)
    return path


@pytest.fixture
def cluster(deploy, tmp_path, monkeypatch):  # noqa: F811
    start = Deployment.start

    def start_with_vmclock(self, command, *options, **how):
        if command == "node":
            path = tmp_path / f"vmclock{options[1]}"
            options += ("--vmclock", path if path.exists() else write_vmclock(path, 7))
        return start(self, command, *options, **how)

    monkeypatch.setattr(Deployment, "start", start_with_vmclock)
    return deploy(3)


def reload(cluster, nodes, generation):
    cluster.freeze(*nodes)
    for node in nodes:
        write_vmclock(cluster.folder / f"vmclock{node}", generation)
    cluster.thaw(*nodes)


def await_pleas(cluster, count):
    def are_listed():
        done = cluster.start("vouch", stdout=PIPE, stderr=PIPE)
        return done.communicate()[0].count("and waits") == count and done.returncode == (2 if count else 0)

    eventually(are_listed)


def test_witnesses_vouch_for_one_machine_that_was_saved_and_resumed(cluster):
    for node in range(3):
        reload(cluster, [node], 8)
        cluster.await_protection()
        cluster.trade()
    cluster.assert_whole()
    await_pleas(cluster, 0)
    assert all(node.poll() is None for node in cluster.nodes.values())


def test_machines_that_were_loaded_together_keep_their_memory_for_the_operators_word(cluster):
    gateways = [cluster.gateway(deadline_ms=100) for _ in range(6)]
    cluster.end_janitor_at_rest()
    finds = [f"find {name} 0 0 0" for name in NAMES[:12]]
    for generation in 8, 9:  # The first word does not hold for the second load.
        reload(cluster, range(3), generation)
        assert all(answer.startswith("error unavailable") for answer in ask_all(gateways, finds))
        await_pleas(cluster, 3)
        assert all(answer.startswith("error unavailable") for answer in ask_all(gateways, finds))
        assert cluster.run("vouch", "--nothing-was-undone").count("may go on") >= 2
        eventually(lambda: set(ask_all(gateways, finds)) == {"ok 0"})
        await_pleas(cluster, 0)
    cluster.start_janitor()
    cluster.trade()
    cluster.assert_whole()
    assert "was loaded from a snapshot" in cluster.log_of(0)


@pytest.mark.parametrize("end", [Deployment.kill, long(power_off)])
def test_an_heir_takes_over_no_votes_that_were_loaded_and_not_vouched_for(cluster, end):
    def ledger_after_a_restart(generation):
        cluster.end_janitor_at_rest()  # So homes go on needing the node, and only a proof of its end will do.
        cluster.freeze(0)
        write_vmclock(cluster.folder / "vmclock0", generation)
        end(cluster, 0)
        start(cluster, 0)
        cluster.start_janitor()
        await_service(cluster)
        return record(cluster, "nodes/0").split("\t")[10]

    first = record(cluster, "nodes/0").split("\t")[10]
    assert ledger_after_a_restart(7) == first
    assert ledger_after_a_restart(8) != first


@pytest.mark.long
def test_a_load_is_saved_with_the_votes_though_the_node_beats_no_more(cluster):
    first = record(cluster, "nodes/0").split("\t")[10]
    cluster.end_janitor_at_rest()
    reload(cluster, range(3), 8)
    await_pleas(cluster, 3)
    time.sleep(2)  # For the sync.
    power_off(cluster, 0)
    write_vmclock(cluster.folder / "vmclock0", 7)  # After a reboot it counts anew.
    cluster.run("vouch", "--nothing-was-undone")
    start(cluster, 0)
    cluster.start_janitor()
    await_service(cluster)
    assert record(cluster, "nodes/0").split("\t")[10] != first


def retire_on_a_clone(cluster):
    """Node 0 and a partner are paused, and node 0 has crashed on a clone of its machine. Gives retire's status."""
    cluster.end_janitor_at_rest()
    cluster.freeze(0, 1)
    clone_lock_of(cluster.nodes[0])
    if (vmclock := cluster.folder / "vmclock0").exists():
        vmclock.unlink()  # The original keeps its own.
        write_vmclock(vmclock, 8)
    return cluster.start("retire", "--node", 0, stdout=PIPE, stderr=PIPE).wait()


def test_a_crash_on_a_clone_gives_up_no_memory_of_the_original(cluster):
    assert retire_on_a_clone(cluster) == 2
    cluster.kill(1)
    cluster.thaw(0)
    cluster.start_janitor()
    start(cluster, 1)
    await_service(cluster)


@known_issue
@pytest.mark.long
def test_without_a_vmclock_a_crash_on_a_clone_is_not_taken_for_the_nodes(deploy):  # noqa: F811
    if retire_on_a_clone(deploy(3)) == 0:
        raise StillThere("the paused original was retired, though its partner was silent too")


def test_an_heir_takes_over_no_votes_of_a_process_that_was_outrun(deploy):  # noqa: F811
    cluster = deploy(3)
    first = record(cluster, "nodes/0").split("\t")[10]
    locks = [lock_of(node) for node in cluster.nodes.values()]
    cluster.freeze(0)
    outrun(0, locks)
    cluster.thaw(0)
    assert cluster.nodes[0].wait() != 0
    for witness in locks[1:]:  # As if the heir reached only witnesses that had gone back too.
        write_word(witness, BEATS_IN_LOCK, 0)
    start(cluster, 0)
    await_service(cluster)
    assert record(cluster, "nodes/0").split("\t")[10] != first


def test_a_node_refuses_a_vmclock_that_cannot_tell(deploy, tmp_path):  # noqa: F811
    cluster = deploy(2)
    (tmp_path / "empty").touch()
    write_vmclock(tmp_path / "older", 0, flags=0)
    for name, words in {"absent": "cannot be read", "empty": "is no vmclock", "older": "does not count"}.items():
        node = cluster.start("node", "--id", 5, "--memory-mib", 4, "--vmclock", tmp_path / name, stderr=PIPE)
        assert words in node.communicate()[1] and node.returncode == 2


@pytest.mark.long
def test_the_operators_word_works_in_a_rebuilt_etcd(cluster):
    cluster.start_etcd("empty")
    cluster.run("recover")
    reload(cluster, range(3), 8)
    await_pleas(cluster, 3)
    cluster.run("vouch", "--nothing-was-undone")
    cluster.await_protection()
    cluster.assert_whole()


def test_machines_whose_memory_is_old_can_be_given_up_as_advised(cluster):
    reload(cluster, range(3), 8)
    await_pleas(cluster, 3)
    cluster.run("down", "--give-up-data")
    cluster.run("init", "--nodes", 3, "--memory-mib", 4, "--relay-columns", 0)
    assert cluster.script(["names"]) == ["end 0"]
