"""`status --health` and the metrics come to the same judgement."""

import datetime
import json
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

import pytest

import harness
from deployment import deploy, pids  # noqa: F401
from harness import eventually, send
from test_metrics import scrape, serve

LEVELS = {"healthy": 0, "at_risk": 3, "failing": 1}  # With their exit codes.


def judge(cluster):
    status = cluster.start("status", "--health", "--json", stdout=subprocess.PIPE)
    seen = json.loads(status.communicate()[0])
    assert status.returncode == LEVELS[seen["health"]]
    return seen


def await_health(cluster, url, level, *codes):
    """Gives the status and the metrics, once both show just those problems."""

    def in_metrics(samples):
        found = {name.split('"')[1] for name in samples if name.startswith("farlist_problems")}
        return samples["farlist_health"] == list(LEVELS).index(level) and found == set(codes)

    def in_status(status):
        return status["health"] == level and {problem["code"] for problem in status["problems"]} == set(codes)

    return eventually(lambda: judge(cluster), in_status), eventually(lambda: scrape(url), in_metrics)


def seconds_of(text):
    return datetime.datetime.fromisoformat(text).timestamp()


def assert_promtool_accepts(url):
    text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url).read()
    subprocess.run(["promtool", "check", "metrics"], input=text, check=True)


def test_a_silent_machine_is_a_risk_since_it_fell_silent(deploy):  # noqa: F811
    cluster = deploy(4)
    _, url = serve(cluster)
    await_health(cluster, url, "healthy")
    before = int(time.time())
    cluster.freeze(2)
    status = eventually(lambda: judge(cluster), lambda s: s["health"] == "at_risk" and s["nodes"][2]["down_since"])
    since = seconds_of(status["nodes"][2]["down_since"])
    assert before <= since <= time.time()
    assert scrape(url)['farlist_node_down_since_timestamp_seconds{node="2",machine="m2"}'] == since
    assert f"machine m2 is down since {status['nodes'][2]['down_since']}" in cluster.run("status")
    assert_promtool_accepts(url)
    cluster.thaw(2)
    assert await_health(cluster, url, "healthy")[0]["nodes"][2]["down_since"] is None


@pytest.mark.sanitized
def test_one_death_in_three_is_a_risk_and_two_are_a_failure(up):
    cluster = up()
    _, url = serve(cluster)
    status, _ = await_health(cluster, url, "healthy")
    send(signal.SIGKILL, [status["nodes"][0], status["janitors"][0]])
    await_health(cluster, url, "at_risk", "node_down", "homes_without_standby", "janitor_down")
    send(signal.SIGKILL, [status["nodes"][1]])
    await_health(cluster, url, "failing", "node_down", "homes_without_standby", "janitor_down", "homes_without_mirror")


@pytest.mark.long
def test_busy_lists_that_use_up_the_fans_are_a_risk_until_they_calm_down(up):
    cluster = up(latency_us=4000)
    _, url = serve(cluster)
    assert await_health(cluster, url, "healthy")[0]["fans"]["in_use"] == 0
    books = ["instruments=4", "deepest=200", "at_best=0.6", "drift_ticks_per_s=20", "zipf=0"]
    load = ["gateways.count=4", "gateways.in_flight=256", "gateways.rate=15000", "checkers.count=0", "seconds=300"]
    settings = [f"--set={one}" for one in [*load, *(f"books.{one}" for one in books)]]
    floor = cluster.start("floor", Path(__file__).parents[2] / "workloads/storm.toml", *settings)

    def is_warned(status):
        return "fans_low" in {problem["code"] for problem in status["problems"]}

    fans = eventually(lambda: judge(cluster), is_warned)["fans"]
    samples = eventually(lambda: scrape(url), lambda seen: 'farlist_problems{code="fans_low",level="at_risk"}' in seen)
    assert fans["total"] / 2 < samples["farlist_fans_in_use"] <= samples["farlist_fans"] == fans["total"]
    floor.terminate()
    floor.wait()
    await_health(cluster, url, "healthy")


def test_a_dead_janitor_is_missed_until_it_is_replaced_or_forgotten(deploy):  # noqa: F811
    cluster = deploy(3)
    _, url = serve(cluster)
    library = next(Path("/usr/lib").glob("*/faketime/libfaketime.so.1"))
    slow_clock = ["env", f"LD_PRELOAD={library}", "FAKETIME=-1h", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    second = cluster.start("janitor", through=slow_clock, stderr=subprocess.DEVNULL)
    cluster.await_status(lambda status: [one["state"] for one in status["janitors"]] == ["up", "up"])
    assert "is up" in cluster.run("janitor", "--forget", 0, exits=2)

    before = int(time.time())
    send(signal.SIGKILL, pids([cluster.janitor, second]))
    status, samples = await_health(cluster, url, "at_risk", "no_janitor", "janitor_down")
    assert seconds_of(status["janitors"][0]["down_since"]) >= before - harness.PATIENCE_S
    assert [up for name, up in samples.items() if name.startswith("farlist_janitor_up")] == [0, 0]
    cluster.start_janitor()
    await_health(cluster, url, "at_risk", "janitor_down")
    cluster.run("janitor", "--forget", 1)
    assert len(await_health(cluster, url, "healthy")[0]["janitors"]) == 1


@pytest.mark.long
def test_etcd_loses_a_member_and_then_its_majority(up):
    cluster = up(transport="tcp", directory="etcd")
    _, url = serve(cluster)
    members = await_health(cluster, url, "healthy")[0]["etcd_members"]
    send(signal.SIGKILL, members[:1])
    eventually(lambda: sorted(m["state"] for m in cluster.status()["etcd"]["members"]) == ["down", "up", "up"])
    assert not await_health(cluster, url, "at_risk", "etcd_member_down")[0]["survives_next_failure"]
    send(signal.SIGSTOP, members[1:2])
    _, samples = await_health(cluster, url, "failing", "etcd_member_down", "etcd_down", "unreachable")
    assert samples["farlist_up"] == 0


def test_an_etcd_at_its_quota_is_a_failure(deploy, monkeypatch):  # noqa: F811
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", "4000000")
    cluster = deploy(3)
    _, url = serve(cluster)
    assert await_health(cluster, url, "healthy")[1]['farlist_etcd_alarm{alarm="NOSPACE"}'] == 0
    put = ["etcdctl", f"--endpoints={cluster.member}", "put", "filler"]
    eventually(lambda: subprocess.run(put, input=b"x" * 500_000, capture_output=True).returncode)
    status, samples = await_health(cluster, url, "failing", "etcd_alarm")
    assert status["etcd"]["alarms"] == ["NOSPACE"]
    assert samples['farlist_etcd_alarm{alarm="NOSPACE"}'] == 1


def test_promtool_accepts_the_rules_and_a_clients_metrics(up, farlist):
    rules = Path(__file__).parents[2] / "deploy/farlist-alerts.yml"
    subprocess.run(["promtool", "check", "rules", rules], check=True)
    with farlist.connect(up().address, metrics_listen=(address := harness.free_address())):
        assert_promtool_accepts(f"http://{address}/metrics")
