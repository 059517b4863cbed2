"""Half of the machines go on, with a witness's vote, while the others are cut off and live on."""

import os
import re
import signal
import subprocess
import time
from pathlib import Path

import pytest

import check
import record
from faults import Faults
from network import Network
from processes import Trader, wait_until
from scene import Scene, Shell

PROGRAMS = Path(os.environ.get("FARLIST", "build/release/bin/farlist")).resolve().parent
MANY_GATEWAYS = """
seed = 1
warmup_seconds = 1
seconds = 60
[cluster]
nodes = 2
[books]
instruments = 1
sides = 1
deepest = 400
zipf = 1.0
shallowest = 50
[gateways]
count = 16
in_flight = 64
rate = 0
[checkers]
count = 0
rate = 0
"""


@pytest.fixture
def stage(tmp_path):
    """Starts a scene, in the place of the last one."""
    if not Network.is_possible():
        assert not os.environ.get("FARLIST_REQUIRE_NAMESPACES"), "this host allows no network namespace"
        pytest.skip("network namespaces and nftables need root")
    running = []

    def start(machines, memory_mib):
        folder = tmp_path / f"scene{len(list(tmp_path.iterdir()))}"
        (folder / "records").mkdir(parents=True)
        if running:
            running.pop().stop()
        running.append(Scene(PROGRAMS, folder, machines, memory_mib))
        running[0].start()
        return running[0]

    yield start
    if running:
        running.pop().stop()


def spell(numbers):
    return " ".join(map(str, numbers))


def fill(scene, book):
    for name, entries in book.items():
        lines = [f"create {name}", *(f"insert {name} {spell(entry)}" for entry in entries)]
        assert scene.batch(lines) == ["ok"] * len(lines)


def start_churner(scene, number, lists):
    """A shell that inserts as fast as it can and without end, and cancels at random to keep 50 entries."""
    program = f"""BEGIN {{
        srand({scene.random.getrandbits(31)})
        for (serial = 0;; ++serial) {{
            key = sprintf("book%d %d %d {number + 1}", int(rand() * {lists}), int(rand() * 1e6), serial)
            print "insert", key, serial
            place = serial < 50 ? serial : int(rand() * 50)
            if (serial >= 50) print "cancel", resting[place]
            resting[place] = key
        }}
    }}"""
    feeder = subprocess.Popen(["awk", program], stdout=subprocess.PIPE)
    with feeder.stdout as lines:
        line = scene.on(None, scene.command("shell"))
        shell = subprocess.Popen(line, env=scene.environment, stdin=lines, stdout=subprocess.DEVNULL)
    scene.children += [feeder, shell]
    return shell


def crash_the_lone_machine_and_heal(scene):
    scene.nodes[1].end()
    scene.network.heal()
    scene.nodes[1].restart()
    scene.await_mirrors()


def test_what_a_lone_machine_has_shown_stays_so_when_it_crashes(stage):
    """The cut leaves changes half done, and their clients are killed."""
    scene = stage(machines=2, memory_mib=16)
    dice, names = scene.random, [f"book{number}" for number in range(8)]
    filled = {name: [(dice.randrange(10**6), at, 0, dice.getrandbits(64)) for at in range(100)] for name in names}
    fill(scene, filled)
    shells = [start_churner(scene, number, len(names)) for number in range(24)]
    time.sleep(2)
    wait_until(lambda: (scene.status() or {}).get("slots", {}).get("live", 0) > 1500, "most of the shells trade")
    assert all(shell.poll() is None for shell in shells)
    scene.network.isolate(["m0"])
    time.sleep(0.5)
    for shell in shells:
        shell.kill()
    time.sleep(7)
    scene.read(names)
    shown = scene.read(names)
    assert all(set(filled[name]) <= set(shown[name]) and shown[name] == sorted(shown[name]) for name in names)

    crash_the_lone_machine_and_heal(scene)
    assert scene.read(names) == shown
    assert scene.batch(f"insert {name} 1 2 99 4" for name in names) == ["ok"] * len(names)
    scene.farlist("check", "--patience-s", 60)


def test_a_cut_under_many_gateways_and_then_a_crash_need_no_operator(stage):
    scene = stage(machines=2, memory_mib=32)

    def dump():
        scene.farlist("dump", scene.folder / "dump")
        return (scene.folder / "dump").read_bytes()

    (scene.folder / "load.toml").write_text(MANY_GATEWAYS)
    floor = scene.spawn("floor", None, ["setsid", *scene.command("floor", scene.folder / "load.toml")])
    try:
        wait_until(lambda: (scene.status() or {}).get("slots", {}).get("live", 0) > 300, "the list is filled")
        time.sleep(5)
        assert floor.poll() is None
        scene.network.isolate(["m0"])
        time.sleep(9)
    finally:
        if floor.poll() is None:
            os.killpg(floor.pid, signal.SIGKILL)  # With its gateways.
    shown = dump()

    crash_the_lone_machine_and_heal(scene)
    assert dump() == shown


def regions_on_node_1(scene):
    """{home: (its epoch, the regions that its copies have there)}"""
    words = ["etcdctl", f"--endpoints={scene.etcd}", "get", "--prefix", "/farlist/outside/homes/", "-w", "fields"]
    homes = {}
    pattern = r'homes/(\d+)".*?"Version" : (\d+)\n"Value" : "(.*?)"'
    for home, epoch, value in re.findall(pattern, scene.run(words).stdout, re.S):
        fields = [int(field) for field in re.findall(r"\d+", value)]
        homes[int(home)] = int(epoch), [fields[at + 1] for at in (0, 2) if fields[at] == 1]
    assert homes
    return homes


def supersede_until_a_home_is_in_its_old_region(stage):
    """That is chance, so the fifth scene is taken as it is. Gives the old process too, and a gateway on its host."""
    for _ in range(5):
        scene = stage(machines=2, memory_mib=4)
        before = regions_on_node_1(scene)
        gateway = Shell(scene, "m1")
        book = {f"book{number}": [(10, 0, 0, 1), (30, 0, 0, 3)] for number in range(len(before))}
        for name, entries in book.items():
            lines = [f"create {name}", *(f"insert {name} {spell(entry)}" for entry in entries)]
            assert {gateway.ask(line) for line in lines} == {"ok"}
        scene.network.isolate(["m1"])
        old = scene.supersede(1)
        scene.await_node(1)
        scene.await_mirrors()
        after = regions_on_node_1(scene)
        if any(after[home] == (epoch + 1, regions) for home, (epoch, regions) in before.items()):
            break
    return scene, old, gateway, book


def test_the_memory_of_a_superseded_node_is_never_opened_as_a_new_copy(stage):
    """The old host reaches the other machines again, and not yet etcd."""
    scene, old, gateway, book = supersede_until_a_home_is_in_its_old_region(stage)
    scene.heal_all_but_the_way_to_etcd(["m1"])
    answers = {name: gateway.ask(f"insert {name} 20 0 0 2") for name in book}
    gateway.end()
    old.end()
    time.sleep(3)

    for name, entries in scene.read(book).items():
        assert answers[name].startswith(("ok", "error unavailable", "error unknown"))
        with_insert = sorted([*book[name], (20, 0, 0, 2)])
        allowed = {"ok": [with_insert], "unknown": [book[name], with_insert], "unavailable": [book[name]]}
        assert entries in allowed[answers[name].removeprefix("error ").split()[0]], (name, answers[name])
    scene.farlist("check", "--patience-s", 60)


def test_a_superseded_copy_and_its_standby_are_no_second_home_after_accept(stage):
    """Two of four machines are cut off with a gateway that is asleep. The newcomers and `accept` may refuse."""
    scene = stage(machines=4, memory_mib=16)
    wait_until(lambda: scene.status() and not scene.last_status["homes_without_standby"], "all homes have standbys")
    names = [f"book{number}" for number in range(60)]
    fill(scene, {name: [(10, 0, 0, 1), (30, 0, 0, 3)] for name in names})
    gateway, trader = Shell(scene, "m0", deadline_ms=100), Shell(scene, deadline_ms=100)
    for name in names:
        for shell in gateway, trader:
            wait_until(lambda: shell.ask(f"find {name} 10 0 0") == "ok 1", f"{name} is opened")

    gateway.process.send_signal(signal.SIGSTOP)
    scene.network.isolate(["m0", "m1"])
    for number in range(2):
        scene.supersede(number)
    time.sleep(7)
    scene.run(scene.command("accept", "--last-copy"))
    time.sleep(2)
    cancelled = []

    def cancel_some():
        cancelled.extend(name for name in names if trader.ask(f"cancel {name} 30 0 0") == "ok")
        return cancelled

    wait_until(cancel_some, "some order is cancelled")

    gateway.process.send_signal(signal.SIGCONT)
    assert not [name for name in cancelled if gateway.ask(f"find {name} 30 0 0") == "ok 3"]
    inserted = [name for name in cancelled if gateway.ask(f"insert {name} 20 0 0 2") == "ok"]
    gateway.end()
    scene.network.heal()
    time.sleep(5)
    assert not [name for name in inserted if scene.batch([f"find {name} 20 0 0"]) == ["absent"]]


def supersede_under_load(scene, faults, victims, gateways_sleep):
    """The nodes' hosts are cut off with their gateways, one after another, and new processes take the ids.

    The old ones live on. They reach each other, then the other nodes, and last of all etcd.
    """
    old, gateways = [], []
    for number in victims:
        host = scene.nodes[number].machine
        for deadline_ms in 50, 150, 150, 500:
            gateways.append(Trader(scene, f"gateway{len(scene.children)}", host, 500, deadline_ms))
            scene.processes.append(gateways[-1])
        time.sleep(2)
        island = [node.machine for node in old] + [host]
        scene.network.isolate(island)
        if gateways_sleep:
            faults.strike(gateways, signal.SIGSTOP)
        time.sleep(scene.random.choice([0, 1]))
        old.append(scene.supersede(number))
        scene.await_node(number)
        scene.await_mirrors()

    scene.heal_all_but_the_way_to_etcd(island)
    faults.strike(gateways, signal.SIGCONT)
    time.sleep(6)
    scene.network.heal()
    wait_until(lambda: not any(node.is_alive() for node in old), "the superseded nodes have exited")
    faults.strike(gateways, signal.SIGTERM)
    for gateway in gateways:
        gateway.finish()
    scene.processes = [process for process in scene.processes if process not in old + gateways]
    faults.await_mirrors()
    faults.await_progress()
    faults.require_alive()


def test_nodes_of_two_machines_are_superseded_under_load(stage):
    scene = stage(machines=2, memory_mib=4)
    faults, names = Faults(scene, print), record.list_names()
    scene.create_lists(*names)
    scene.start_traders()
    faults.await_progress()
    for victims, gateways_sleep in ([0], False), ([1], True), ([0, 1], True), ([1, 1], False):
        supersede_under_load(scene, faults, victims, gateways_sleep)
    check.read_what_is_left(scene, faults)
    assert check.violations_on_record(scene.options, scene.folder, loss_ns=0) == []

    wait_until(lambda: scene.status() and not scene.last_status["slots"]["awaiting_reuse"], "all slots are reused")
    book = scene.read(names)
    entries = sum(map(len, book.values()))
    assert f"with {entries} entries" in scene.farlist("check")
    assert sum(node["live_entries"] for node in scene.status()["nodes"]) == entries
    scene.farlist("dump", scene.folder / "dump")
    copy = scene.folder / "copy"

    def on_the_copy(verb, *words):
        scene.run([PROGRAMS / "farlist", verb, "--cluster", copy, *words]).check_returncode()

    on_the_copy("up", "--nodes", 3, "--memory-mib", 16)
    try:
        on_the_copy("restore", scene.folder / "dump")
        assert scene.read(names, copy) == book
    finally:
        on_the_copy("down")
