"""Known issues of the commands, and those that show only in some timings. See test_known_issues.py."""

import signal
import subprocess
import time
from pathlib import Path

import pytest

from deployment import deploy, outlast_leases  # noqa: F401
from harness import eventually
from stall import resume, stall  # noqa: F401
from test_known_issues import StillThere, known_issue, within_ten_seconds
from test_slow_etcd import way_to_etcd  # noqa: F401

pytestmark = pytest.mark.long
# For a bug that must show within some time, which a crowded host can keep it from doing.
timed_known_issue = pytest.mark.xfail(strict=False, raises=StillThere, reason="a known issue")


def outcome(command):
    said = command.communicate()[1]
    return command.returncode, said


@known_issue
def test_an_embedded_directory_that_was_replaced_by_an_old_copy_is_rebuilt(up):
    local = up()
    local.perform(["create book"])
    file = Path((Path(local.address) / "directory").read_text())
    subprocess.run(["cp", file, file.with_suffix(".old")], check=True)
    local.run("drain", "--node", 0)
    file.with_suffix(".old").rename(file)
    local.start("recover").wait()
    code, said = outcome(local.start("shell", stdin=subprocess.DEVNULL, stderr=subprocess.PIPE))
    if code != 0:
        assert "gone back" in said
        raise StillThere("no new client can reach the lists")
    assert local.script(["count book"]) == ["ok 0"]


@timed_known_issue
def test_the_last_machine_serves_an_idle_client_beside_a_slow_etcd(way_to_etcd, deploy):  # noqa: F811
    def answer_after_a_rest(number):
        gateway.process.send_signal(signal.SIGSTOP)  # A shell that runs has calls of its own.
        time.sleep(1)
        gateway.process.send_signal(signal.SIGCONT)
        return gateway.ask(f"find list{number} 0 0 0").split()[0]

    def answers_after_rests():
        return set(map(answer_after_a_rest, range(3)))

    pair = deploy(2, neighbours=(0, 1))
    pair.kill(1)
    pair.assert_whole()
    gateway = pair.gateway(deadline_ms=2000)
    eventually(lambda: answers_after_rests() == {"ok"})
    way_to_etcd.delay_s = 0.8
    if answers_after_rests() != {"ok"}:
        raise StillThere("a call has failed")


@known_issue
def test_two_of_three_machines_serve_without_etcd(deploy):  # noqa: F811
    trio = deploy(3, neighbours=(0, 1, 2))
    gateway = trio.gateway(deadline_ms=2000)
    trio.kill(2)
    trio.trade()
    trio.await_mirrors()
    eventually(lambda: gateway.ask("find list0 0 0 0") == "ok 0")
    trio.etcd.kill()
    outlast_leases()
    if not within_ten_seconds(lambda: gateway.ask("find list0 0 0 0") == "ok 0"):
        trio.start_etcd()
        eventually(lambda: gateway.ask("find list0 0 0 0") == "ok 0")
        raise StillThere("calls were served only once etcd was back")
