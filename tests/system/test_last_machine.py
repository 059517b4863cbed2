"""What is left when machines die one after another, and what silence does not prove."""

import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from apart import unshare_command
from harness import cancels, inserts, long, send, walk_lines

PRICES = range(300)  # Enough for an index of several pages.
KEPT_EVERY = 12  # So few stay that those pages merge again.
# A node is given up after about 4 s of silence. A test that silence changes nothing outlasts that.
SILENCE_S = 7


def churn_until_killed(cluster, name):
    """A shell fills a list and thins it out, and is killed on the way, perhaps in a split or merge.

    Returns the prices that are certainly in the list, and those that may be.
    """
    order = random.sample(PRICES, len(PRICES))
    going = [price for price in random.sample(PRICES, len(PRICES)) if price % KEPT_EVERY]
    lines = inserts(name, order) + cancels(name, going)
    shell = cluster.shell()
    shell.tell("\n".join(lines))
    for _ in range(random.randrange(len(order) * 3 // 4, len(lines))):
        assert shell.hear() == "ok"
        lines.pop(0)
    shell.process.kill()
    rest = shell.process.stdout.read().split()
    assert set(rest) <= {"ok"}
    answered = len(order) + len(going) - len(lines) + len(rest)

    def after(count):
        return set(order[:count]) - set(going[: max(0, count - len(order))])

    before, later = after(answered), after(answered + 1)
    return before & later, before | later


def read_everything(cluster, lists):
    """Walks each list, and finds every price that it ever held. Returns what the walks printed."""
    shell, printed = cluster.shell(), []
    for name, (certain, possible) in lists.items():
        entries, last_line = shell.walk(name)
        prices = [price for price, *_ in entries]
        assert last_line == f"end {len(entries)}", name
        assert entries == [(price, 0, 0, price) for price in sorted(set(prices))]
        assert certain <= set(prices) <= possible
        shell.tell("\n".join(f"find {name} {price} 0 0" for price in PRICES))
        for price in PRICES:
            assert shell.hear() == (f"ok {price}" if price in prices else "absent"), (name, price)
        printed += walk_lines(prices)
    return printed


@pytest.mark.parametrize("transport, machines", [("shm", 2), ("tcp", 3), long("shm", 3), long("tcp", 2)])
def test_the_last_machine_serves_walks_finds_and_a_dump(up, apart, transport, machines, tmp_path):
    cluster = up(apart=apart, nodes=machines, memory_mib=16, transport=transport)
    status = cluster.status()
    names = [f"list{n}" for n in range(120)]
    cluster.perform(f"create {name}" for name in names)
    *doomed_first, doomed_last, _ = random.sample(status["nodes"], machines)
    send(signal.SIGKILL, doomed_first)
    cluster.await_mirrors()

    send(signal.SIGSTOP, status["janitors"])  # Or they might finish what the shells left half done.
    with ThreadPoolExecutor(4) as threads:
        lists = dict(zip(names, threads.map(lambda name: churn_until_killed(cluster, name), names)))
    send(signal.SIGKILL, [doomed_last])
    send(signal.SIGCONT, status["janitors"])

    printed = read_everything(cluster, lists)
    [answer] = cluster.script(inserts(names[0], [len(PRICES)]), deadline_ms=300)
    assert answer.startswith("error unavailable"), answer
    assert cluster.status()["homes_lost"] == 0
    cluster.run("dump", tmp_path / "dump")
    walks = [f"walk {name}" for name in names]
    copy = up(memory_mib=16)
    copy.run("restore", tmp_path / "dump")
    assert copy.script(walks) == printed

    cluster.restart(doomed_last["id"])
    cluster.await_mirrors()
    assert cluster.script(walks) == printed
    cluster.perform(inserts(names[0], [len(PRICES)]))


@pytest.mark.parametrize("directory", ["embedded", long("etcd")])
def test_the_last_machine_serves_without_janitors_while_the_others_are_only_paused(up, directory):
    cluster = up(apart=True, transport="tcp", directory=directory)
    if directory == "etcd":
        cluster.add_witness()
    status = cluster.status()
    cluster.perform(["create a", *inserts("a", range(3000))])
    send(signal.SIGSTOP, status["nodes"][:1])
    cluster.await_mirrors()
    send(signal.SIGKILL, status["janitors"])
    send(signal.SIGSTOP, status["nodes"][1:2])
    assert cluster.script(["walk a"]) == walk_lines(range(3000))

    send(signal.SIGCONT, status["nodes"][:2])
    cluster.run("restart", "--janitor", 0)
    cluster.await_mirrors()
    cluster.perform(inserts("a", [3000]))
    assert cluster.script(["walk a"]) == walk_lines(range(3001))


@pytest.mark.parametrize("transport, directory", [("tcp", "etcd"), long("shm", "embedded")])
def test_a_long_pause_and_then_the_crash_of_the_other_machine_lose_nothing(up, apart, transport, directory):
    cluster = up(apart=apart, nodes=2, transport=transport, directory=directory)
    if directory == "etcd":
        cluster.add_witness()
    paused, doomed = cluster.status()["nodes"]
    cluster.perform(["create a", *inserts("a", range(3000))])
    send(signal.SIGSTOP, [paused])
    assert cluster.script(["walk a"]) == walk_lines(range(3000))  # So its homes have gone on alone.

    send(signal.SIGKILL, [doomed])
    send(signal.SIGCONT, [paused])
    cluster.restart(doomed["id"])
    assert cluster.await_mirrors()["homes_lost"] == 0
    cluster.perform(inserts("a", [3000]))
    assert cluster.script(["walk a"]) == walk_lines(range(3001))


@pytest.mark.parametrize("fate", [signal.SIGKILL, long(signal.SIGSTOP)], ids=["killed", "paused"])
def test_silence_makes_no_home_lost_until_an_operator_retires_the_nodes(up, fate):
    if not unshare_command():
        pytest.skip("nodes that share pids with the janitors can be seen to have ended")
    cluster = up(apart=True, nodes=4, memory_mib=16, transport="tcp")
    names, prices = [f"list{n}" for n in range(200)], range(5)
    cluster.perform(line for name in names for line in [f"create {name}", *inserts(name, prices)])
    walks = [f"walk {name}" for name in names]
    with cluster.two_nodes_that_homes_need() as doomed:
        send(signal.SIGSTOP, doomed)
    send(fate, doomed)

    shell, codes, end = cluster.shell(deadline_ms=100), set(), time.monotonic() + SILENCE_S
    while time.monotonic() < end or "unavailable" not in codes:
        last_line = shell.walk(random.choice(names))[1]
        codes.add(last_line.removeprefix("error ").split()[0])
        assert codes <= {"end", "unavailable"}, last_line
    assert cluster.status()["homes_lost"] == 0

    if fate == signal.SIGSTOP:
        send(signal.SIGCONT, doomed)
        assert cluster.script(walks) == walk_lines(prices) * len(names)
        assert cluster.await_mirrors()["homes_lost"] == 0
        return
    for node in doomed:
        cluster.run("retire", "--node", node["id"])
    cluster.await_status(lambda status: status["homes_lost"])
    cluster.run("accept", "--last-copy")  # For the homes that lost one copy and their standby.
    errors = [line for line in cluster.script(walks) if line.startswith("error")]
    assert errors and all(line.startswith("error lost") for line in errors)
