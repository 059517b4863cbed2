"""`farlist dump` and `restore`."""

import hashlib
import secrets
import signal
import struct
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import harness
from harness import Cluster, cancels, eventually, inserts, send, walk_lines
from test_etcd import private_file
from test_twins import ETCD, FAR, NEAR, host, ip

EXTREMES = [
    f"{-2**63} 0 0 0",
    f"-1 {2**64 - 1} 0 1",
    f"{2**63 - 1} {2**64 - 1} {2**64 - 1} {2**64 - 1}",
]


@pytest.fixture
def dumped(up, tmp_path):
    """A cluster with the prices 0 to 299 in the list `a`, and its dump."""
    cluster = up()
    cluster.perform(["create a", *inserts("a", range(300))])
    cluster.run("dump", tmp_path / "dump")
    return cluster, tmp_path / "dump"


def forged(*lists, version=2, account=0):
    """A file with a right checksum, whatever it holds."""
    body = b"farlist dump %d\n" % version
    for name, count, prices in lists:
        body += struct.pack("<Q", len(name)) + name + struct.pack("<Q", count)
        body += b"".join(struct.pack("<qQQQQ", price, 0, 0, price, account) for price in prices)
    return body + hashlib.blake2b(body, digest_size=32).digest()


@pytest.mark.sanitized
def test_lists_outlive_their_cluster(up, tmp_path, transport):
    old = up()
    old.perform(["create empty", "create ends", *(f"insert ends {entry}" for entry in EXTREMES)])
    old.perform(["create a", *inserts("a", range(300))])
    walks = ["walk empty", "walk ends", "walk a"]
    before = old.script(walks)
    assert "303 entries of 3 lists" in old.run("dump", tmp_path / "dump")
    new = up(nodes=4, transport=transport)
    assert "303 entries to 3 lists" in new.run("restore", tmp_path / "dump")
    assert new.script(walks) == before


@pytest.mark.sanitized
def test_a_damaged_file_changes_nothing(up, dumped):
    _, file = dumped
    whole = file.read_bytes()
    assert whole == forged((b"a", 300, range(300)))
    places = [0, 15, 24, len(whole) // 2, len(whole) - 1]
    damaged = [whole[:i] + bytes([whole[i] ^ 1]) + whole[i + 1 :] for i in places]
    damaged += [whole[:i] for i in places] + [whole + b"\0"]
    good = (b"a", 1, [1])
    bad_lists = [(b"b", 2, [2, 1]), (b"b", 2, [1, 1]), (b"b", 2**60, [1]), (b"b c", 0, []), good]
    damaged += [forged(good, bad) for bad in bad_lists] + [forged(good, account=2**32)]
    new = up()
    for contents in damaged:
        file.write_bytes(contents)
        assert "nothing changed" in new.run("restore", file, exits=2)
    assert new.script(["walk a"])[0].startswith("error no_such_list")


@pytest.mark.parametrize("made, entries", [("7bea43d", "45 entries to 7 lists"), ("format2", "6 entries to 3 lists")])
def test_a_dump_that_an_earlier_release_made_is_restored(up, made, entries):
    """dumps/README.md says how the file was made. It must never be made anew."""
    dumps = Path(__file__).with_name("dumps")
    given = [line.split() for line in (dumps / f"{made}.commands").read_text().splitlines()]
    lists = {words[1]: [] for words in given if words[0] == "create"}
    for command, name, *numbers in given:
        if command == "insert":
            lists[name].append(tuple(map(int, numbers)))
    cluster = up()
    assert entries in cluster.run("restore", dumps / f"{made}.dump")
    shell = cluster.shell()
    for name, entries in lists.items():
        assert shell.walk(name) == (sorted(entries), f"end {len(entries)}")


def test_accounts_outlive_their_cluster(up, tmp_path):
    old, new, file = up(), up(), tmp_path / "dump"
    old.perform(["create a", "insert a 1 0 0 1 4294967295", "insert a 2 0 0 2"])
    old.run("dump", file)
    new.run("restore", file)
    assert new.script(["walk a"]) == ["entry 1 0 0 1 4294967295", "entry 2 0 0 2", "end 2"]


def test_a_format_that_is_unknown_is_refused_by_its_version(up, tmp_path):
    cluster, file = up(), tmp_path / "dump"
    for version in 0, 1000:
        file.write_bytes(forged((b"a", 1, [1]), version=version))
        assert f"format has version {version}," in cluster.run("restore", file, exits=2)
    file.write_text("create a\n")
    assert "not a farlist dump" in cluster.run("restore", file, exits=2)
    assert cluster.script(["walk a"])[0].startswith("error no_such_list")


def test_a_list_with_entries_is_added_to_only_by_a_merge(dumped):
    cluster, file = dumped
    cluster.perform([*cancels("a", range(100)), "insert a 300 0 0 300"])
    assert "--merge" in cluster.run("restore", file, exits=2)
    assert cluster.script(["walk a"]) == walk_lines(range(100, 301))
    assert "200 were there already" in cluster.run("restore", file, "--merge")
    assert cluster.script(["walk a"]) == walk_lines(range(301))

    cluster.perform(["replace a 7 0 0 7 8"])
    assert "1 were there with another value" in cluster.run("restore", file, "--merge", exits=1)
    assert cluster.script(["find a 7 0 0"]) == ["ok 8"]


def test_a_dump_is_restored_from_a_pipe(up, dumped):
    cluster = up()
    with subprocess.Popen(["cat", dumped[1]], stdout=subprocess.PIPE) as cat:
        assert cluster.start("restore", "/dev/stdin", stdin=cat.stdout).wait() == 0
    assert cluster.script(["walk a"]) == walk_lines(range(300))


@pytest.mark.sanitized
def test_a_merge_cuts_its_runs_at_the_entries_that_are_there(up, tmp_path):
    cluster, there = up(), [1, 501, 502, 3001, 7998, 9000]
    cluster.perform(["create a", *inserts("a", there)])
    (tmp_path / "dump").write_bytes(forged((b"a", 4000, range(0, 8000, 2))))
    assert "2 were there already" in cluster.run("restore", tmp_path / "dump", "--merge")
    assert cluster.script(["walk a"]) == walk_lines(sorted({*there, *range(0, 8000, 2)}))
    cluster.run("check")


@pytest.mark.parametrize("victim", ["restore", "node"])
def test_a_restore_ends_whole_and_leaks_nothing_after_a_kill(up, tmp_path, victim):
    """There are enough entries for `check` to keep most of them as runs."""
    cluster, file = up(nodes=4, memory_mib=32, latency_us=1000), tmp_path / "dump"
    whole = forged(*((b"list%d" % n, 50_000, range(50_000)) for n in range(4)), account=2**31 + 5)
    file.write_bytes(whole)
    restore = cluster.start("restore", file)
    cluster.await_status(lambda status: status["slots"]["live"])
    if victim == "node":
        send(signal.SIGKILL, cluster.status()["nodes"][1:2])
        assert restore.wait() == 0
        cluster.await_mirrors()
    else:
        restore.kill()
        restore.wait()
        cluster.run("restore", file, "--merge")
    cluster.run("dump", file)
    assert file.read_bytes() == whole
    assert "200000 entries" in cluster.run("check")


def test_a_cluster_that_is_too_small_is_left_alone(up, tmp_path):
    cluster = up()
    count = cluster.status()["slots"]["total"] + 1
    (tmp_path / "dump").write_bytes(forged((b"a", count, range(count))))
    assert "has room for" in cluster.run("restore", tmp_path / "dump", exits=2)
    assert cluster.status()["slots"]["live"] == 0


def test_a_dump_that_fails_leaves_the_last_one(up, apart, tmp_path):
    cluster, file = up(apart=apart), tmp_path / "dump"
    cluster.perform(["create a", *inserts("a", range(300))])
    cluster.run("dump", file)
    before = file.read_bytes()
    send(signal.SIGKILL, cluster.status()["nodes"])
    cluster.run("dump", file, exits=2)
    assert file.read_bytes() == before


def test_a_dump_that_a_signal_ends_leaves_no_draft(dumped):
    cluster, file = dumped
    before = {path: path.is_file() and path.read_bytes() for path in file.parent.iterdir()}
    dump = cluster.start("dump", file, through=["prlimit", "--core=0", "--fsize=1000"])
    assert dump.wait() == -signal.SIGXFSZ
    assert {path: path.is_file() and path.read_bytes() for path in file.parent.iterdir()} == before


def test_homes_that_are_out_of_reach_are_not_taken_for_a_lack_of_room(dumped, up):
    cluster = up()
    status = cluster.status()
    send(signal.SIGSTOP, status["nodes"])
    assert f"{status['homes']} of {status['homes']} homes are" in cluster.run("restore", dumped[1], exits=2)


def test_homes_that_take_no_writes_are_not_taken_for_room(dumped, up):
    cluster = up(nodes=2)
    send(signal.SIGKILL, cluster.status()["nodes"][1:])
    # Janitors must first have found that there is no room for a second copy.
    eventually(lambda: cluster.run("restore", dumped[1], exits=2), lambda said: "take no writes" in said)
    cluster.restart(1)
    cluster.await_mirrors()
    assert "300 entries" in cluster.run("restore", dumped[1])


def test_a_dump_under_load_has_all_that_stayed(up, tmp_path):
    cluster = up()
    staying, passing = range(0, 400, 2), range(1, 400, 2)
    cluster.perform(["create a", *inserts("a", staying)])
    (tmp_path / "load").write_text("\n".join((inserts("a", passing) + cancels("a", passing)) * 500))
    with open(tmp_path / "load") as load:
        cluster.start("shell", stdin=load, stdout=subprocess.DEVNULL)
    cluster.await_status(lambda status: status["slots"]["live"] > len(staying))
    cluster.run("dump", tmp_path / "dump")
    new = up()
    new.run("restore", tmp_path / "dump")
    prices = {price for price, *_ in new.shell().walk("a")[0]}
    assert set(staying) <= prices <= set(range(400))


class FarFromTheOffice(Cluster):
    """A cluster on etcd whose commands run beside it, until the operator moves to the far end of a narrow link."""

    def __init__(self, floor, office, folder, monkeypatch):
        super().__init__(f"etcd://{NEAR}:2379/floor")
        self.floor, self.office, self.folder, self.monkeypatch = floor, office, folder, monkeypatch

    def found(self, nodes, dump):
        line = f"etcd --data-dir={self.folder}/etcd --listen-client-urls={ETCD} --advertise-client-urls={ETCD}"
        self.children.append(subprocess.Popen([*self.floor, *line.split()], stderr=subprocess.DEVNULL))
        eventually(lambda: "no such cluster" in self.start("status", stderr=subprocess.PIPE).stderr.read())
        self.nodes = [
            self.start("node", "--id", n, "--machine", f"m{n}", "--memory-mib", 16, "--listen", f"{NEAR}:{7400 + n}")
            for n in range(nodes)
        ]
        self.run("init", "--nodes", nodes, "--memory-mib", 16)
        self.janitor = self.start("janitor")
        (self.folder / "whole").write_bytes(dump)
        self.run("restore", self.folder / "whole")

    def move_to_the_office(self, rate):
        subprocess.run([*self.floor, *f"tc qdisc add dev wire root tbf rate {rate} burst 64k latency 100ms".split()], check=True)
        self.monkeypatch.setattr(harness, "WRAPPER", self.office)


@pytest.fixture
def distant(tmp_path, monkeypatch):
    monkeypatch.setenv("FARLIST_SECRET_FILE", private_file(tmp_path / "secret", secrets.token_hex()))
    with host() as (floor, _), host() as (office, office_pid):
        ip(floor, f"link add wire type veth peer name wire netns {office_pid}", f"address add {NEAR}/24 dev wire",
           "link set wire up")
        ip(office, f"address add {FAR}/24 dev wire", "link set wire up")
        monkeypatch.setattr(harness, "WRAPPER", floor)
        cluster = FarFromTheOffice(floor, office, tmp_path, monkeypatch)
        try:
            yield cluster
        finally:
            cluster.end_children()


@pytest.mark.long
def test_a_dump_over_a_narrow_link_is_whole(distant, tmp_path):
    """The link needs several deadlines for the batches that a dump first asks for."""
    whole = forged(*((b"list%02d" % n, 2000, range(2000)) for n in range(32)))
    distant.found(nodes=3, dump=whole)
    distant.move_to_the_office("15mbit")
    for options in [], ["--partial"]:
        distant.run("dump", tmp_path / "dump", *options)
        assert (tmp_path / "dump").read_bytes() == whole


@pytest.mark.long
def test_a_partial_dump_goes_on_if_etcd_ends_while_it_reads_the_names(distant, tmp_path):
    whole = forged(*((b"list%04d" % n, 3, range(3)) for n in range(3000)))
    distant.found(nodes=4, dump=whole)
    distant.await_status(lambda status: not status["homes_without_standby"])
    distant.move_to_the_office("500kbit")
    dump = distant.start("dump", tmp_path / "dump", "--partial")

    def bytes_sent():
        counters = subprocess.check_output([*distant.floor, *"tc -s qdisc show dev wire".split()])
        return int(counters.split(b"Sent")[1].split()[0])

    eventually(lambda: bytes_sent() > 120_000)  # More than it takes to connect.
    distant.children[0].kill()
    subprocess.run([*distant.floor, "tc", "qdisc", "del", "dev", "wire", "root"], check=True)
    assert dump.wait() == 0 and (tmp_path / "dump").read_bytes() == whole


def lose_homes(distant, choose):
    """`choose` is `min` or `max`, and picks two nodes by the number of homes that they share."""
    distant.await_status(lambda status: not status["homes_without_standby"])
    distant.janitor.send_signal(signal.SIGSTOP)
    line = f"etcdctl --endpoints={ETCD} get --prefix /farlist/floor/homes/ --print-value-only"
    records = subprocess.run([*distant.floor, *line.split()], capture_output=True, text=True, check=True).stdout
    shared = Counter(frozenset(map(int, record.split()[0:3:2])) for record in records.splitlines() if record)
    doomed = choose(shared, key=shared.get)
    for node in doomed:
        distant.nodes[node].kill()
    distant.janitor.send_signal(signal.SIGCONT)
    with ThreadPoolExecutor() as threads:
        list(threads.map(lambda node: distant.run("retire", "--node", node, "--give-up-data"), doomed))
    distant.await_status(lambda status: not status["homes_out_of_reach"])
    distant.run("accept", "--last-copy")
    distant.await_mirrors()


@pytest.mark.long
def test_a_rescue_over_a_narrow_link_finds_the_lists_in_full_homes(distant, tmp_path):
    """Names are nearly always lost too, so that every home is searched. A full one takes seconds on this link."""
    short = [(b"list%03d" % n, 2, range(2)) for n in range(200)]
    distant.found(nodes=5, dump=forged(*short, *((b"long%d" % n, 45_000, range(45_000)) for n in range(2))))
    lose_homes(distant, max)
    distant.run("dump", tmp_path / "near", "--partial", exits=1)
    distant.move_to_the_office("400kbit")
    assert distant.start("dump", tmp_path / "far", "--partial").wait() == 1
    assert (tmp_path / "far").read_bytes() == (tmp_path / "near").read_bytes()


@pytest.mark.long
def test_lost_lists_do_not_make_a_dump_over_a_narrow_link_leave_out_sound_ones(distant, tmp_path):
    """Each list spans so many homes that the loss of one or two breaks most lists."""
    distant.found(nodes=8, dump=forged(*((b"list%03d" % n, 1500, range(1500)) for n in range(128))))
    lose_homes(distant, min)
    distant.run("dump", tmp_path / "near", "--partial", exits=1)
    distant.move_to_the_office("5mbit")
    distant.run("dump", tmp_path / "far", "--partial", exits=1)
    assert (tmp_path / "far").read_bytes() == (tmp_path / "near").read_bytes()


@pytest.mark.long
def test_lists_that_wait_in_vain_do_not_make_a_dump_over_a_narrow_link_leave_out_sound_ones(distant, tmp_path):
    """Two nodes die while etcd takes no writes. So some homes have a copy in sight, and yet cannot serve."""
    distant.found(nodes=8, dump=forged(*((b"list%03d" % n, 1500, range(1500)) for n in range(48))))
    distant.await_status(lambda status: not status["homes_without_standby"])
    read_only_proxy = f"""if True:
        import asyncio
        async def pipe(source, sink):
            while (data := await source.read(65536)) and b"request_put" not in data:
                sink.write(data)
            sink.close()
        async def serve(*client):
            etcd = await asyncio.open_connection("{NEAR}", {ETCD.split(":")[-1]})
            await asyncio.gather(pipe(client[0], etcd[1]), pipe(etcd[0], client[1]), return_exceptions=True)
        async def main():
            await (await asyncio.start_server(serve, "{NEAR}", 7399)).serve_forever()
        asyncio.run(main())"""
    distant.children.append(subprocess.Popen([*distant.floor, sys.executable, "-c", read_only_proxy]))
    distant.janitor.kill()
    distant.address = f"etcd://{NEAR}:7399/floor"
    eventually(lambda: distant.start("status").wait() == 0)
    line = f"etcdctl --endpoints={ETCD} get /farlist/floor/homes/9 --print-value-only"
    fields = subprocess.check_output([*distant.floor, *line.split()]).split()
    for node in fields[0], fields[5]:  # Its primary, and its standby.
        distant.nodes[int(node)].kill()
        near = distant.run("dump", tmp_path / "near", "--partial", exits=int(node == fields[5]))
    distant.move_to_the_office("1500kbit")
    assert distant.start("dump", tmp_path / "far", "--partial").wait() == 1 and "Dumped 0 " not in near
    assert (tmp_path / "far").read_bytes() == (tmp_path / "near").read_bytes()


@pytest.mark.long
def test_lists_that_are_out_of_reach_do_not_each_take_a_deadline(up, tmp_path):
    """Each list spans many homes, so its beginning can be read, and its end cannot."""
    cluster = up(nodes=5, memory_mib=32, transport="tcp")
    (tmp_path / "whole").write_bytes(forged(*((b"list%02d" % n, 2000, range(2000)) for n in range(80))))
    cluster.run("restore", tmp_path / "whole")
    with cluster.two_nodes_that_homes_need() as paused:
        send(signal.SIGSTOP, paused)
    began = time.monotonic()
    assert "out of reach" in cluster.run("dump", tmp_path / "dump", "--partial", exits=1)
    assert time.monotonic() - began < 60
