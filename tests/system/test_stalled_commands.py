"""However long a command stalls, it neither touches the next cluster of its name nor replaces a newer file."""

import pytest

from deployment import deploy  # noqa: F401
from harness import inserts, walk_lines
from stall import resume, stall  # noqa: F401
from test_dump import forged

SIZE = ("--nodes", 3, "--memory-mib", 4, "--relay-columns", 0)
BEFORE_THE_RENAME = ("rename", "orders$")
WHILE_IT_READS_THE_LISTS = ("write", ".draft")
BEFORE_THE_LOCK = ("flock", ".farlist-lock")
AFTER_THE_LOCK = ("flock", ".farlist-lock (deleted)")


@pytest.mark.parametrize("moment", [BEFORE_THE_RENAME, WHILE_IT_READS_THE_LISTS], ids=["writing", "reading"])
@pytest.mark.parametrize("words", [["dump"], ["down", "--save"]], ids=["dump", "save"])
def test_a_stalled_writer_leaves_a_later_save_alone(up, stall, tmp_path, words, moment):  # noqa: F811
    cluster, file = up(), tmp_path / "orders"
    cluster.perform(["create a", *inserts("a", [1])])
    earlier = stall(cluster, *words, file, at=moment)
    cluster.run("down", "--undo")
    cluster.perform(["cancel a 1 0 0", *inserts("a", [2])])
    cluster.run("down", "--save", file)
    assert resume(earlier)[0] == 2
    cluster.run("up", *SIZE, "--restore", file)
    assert cluster.script(["walk a"]) == walk_lines([2])


def test_a_save_outdoes_a_dump_that_ends_meanwhile(up, stall, tmp_path):  # noqa: F811
    cluster, file = up(), tmp_path / "orders"
    cluster.perform(["create a", *inserts("a", [1])])
    dump = stall(cluster, "dump", file, at=BEFORE_THE_RENAME)
    cluster.perform(inserts("a", [2]))
    save = stall(cluster, "down", "--save", file, at=("fsync", ".draft"))
    assert resume(dump)[0] == 0
    assert resume(save)[0] == 0
    assert file.read_bytes() == forged((b"a", 2, [1, 2]))


def test_a_dump_removes_the_drafts_of_its_own_file_only(up, stall, tmp_path):  # noqa: F811
    cluster = up()
    killed = stall(cluster, "dump", tmp_path / "orders", at=BEFORE_THE_RENAME)
    killed.kill()
    other = stall(cluster, "dump", tmp_path / "orders-more-orders", at=BEFORE_THE_RENAME)
    cluster.run("dump", tmp_path / "orders")
    assert resume(other)[0] == 0
    assert not list(tmp_path.glob(".draft*"))


@pytest.mark.parametrize("founder", ["up", "init"])
def test_a_dump_does_not_go_on_in_the_next_cluster(up, request, stall, tmp_path, founder):  # noqa: F811
    cluster, file = up() if founder == "up" else request.getfixturevalue("deploy")(3), tmp_path / "orders"
    whole = forged(*((b"book%03d" % number, 3, range(3)) for number in range(100)))
    file.write_bytes(whole)
    cluster.run("restore", file)
    dump = stall(cluster, "dump", file, at=WHILE_IT_READS_THE_LISTS)
    cluster.run("down", "--give-up-data")
    cluster.run(founder, *SIZE)
    assert resume(dump)[0] == 2
    assert file.read_bytes() == whole


@pytest.mark.parametrize(
    "words, moment",
    [
        (["up", *SIZE, "--restore", "orders"], AFTER_THE_LOCK),
        (["down"], BEFORE_THE_LOCK),
        (["down", "--save", "orders"], BEFORE_THE_LOCK),
        (["restore", "orders"], ("read", "/orders")),
        (["replay", "flow.csv"], ("read", "/flow.csv")),
    ],
    ids=["up", "down", "save", "restore", "replay"],
)
def test_a_stalled_command_leaves_the_next_cluster_alone(up, stall, tmp_path, monkeypatch, words, moment):  # noqa: F811
    cluster = up()
    monkeypatch.chdir(tmp_path)
    (tmp_path / "orders").write_bytes(forged((b"old", 1, [1])))
    (tmp_path / "flow.csv").write_text("at_ns,gateway,list,op,price,time,id,value\n0,0,old,insert,1,0,0,1\n")
    if words[0] == "up":
        cluster.run("down")
    command = stall(cluster, *words, at=moment)
    cluster.run("down")
    cluster.run("up", *SIZE)
    cluster.perform(["create new"])
    code, said = resume(command)
    assert cluster.script(["names"]) == ["name new", "end 1"]
    assert code == 2 and "another" in said


def test_a_stalled_founder_does_not_bring_back_an_outdated_file(up, stall, tmp_path):  # noqa: F811
    cluster, file = up(), tmp_path / "orders"
    cluster.run("down", "--save", file)
    founder = stall(cluster, "up", *SIZE, "--restore", file, at=("read", "/orders"))
    cluster.run("up", *SIZE, "--restore", file)
    cluster.perform(["create a"])
    cluster.run("down", "--save", file)
    code, said = resume(founder)
    assert code == 2 and "has been replaced" in said
    assert "no cluster" in cluster.run("status", exits=2)
