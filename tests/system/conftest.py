import ctypes
import importlib
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from _pytest.runner import runtestprotocol

import harness
from apart import ApartCluster, fail_if_namespaces_are_required, unshare_command
from harness import BUILD, Cluster

NO_PID_NAMESPACES = "this host allows no pid namespace, so the fault tests' nodes share pids with their clients"
CLONE_NEWNET = 0x40000000
LINES_OF_A_LOG = 25
HAS_FAILED = pytest.StashKey()
TRIES_OF_A_KNOWN_ISSUE = 5


def pytest_runtest_protocol(item, nextitem):
    """A lucky timing may hide a known issue. So it counts as mended, and fails the run, only after several passes."""
    if not any(mark.kwargs.get("strict") for mark in item.iter_markers("xfail")):
        return None
    item.ihook.pytest_runtest_logstart(nodeid=item.nodeid, location=item.location)
    for _ in range(TRIES_OF_A_KNOWN_ISSUE):
        reports = runtestprotocol(item, log=False, nextitem=nextitem)
        if [str(report.longrepr).startswith("[XPASS(strict)]") for report in reports if report.failed] != [True]:
            break
    for report in reports:
        item.ihook.pytest_runtest_logreport(report=report)
    item.ihook.pytest_runtest_logfinish(nodeid=item.nodeid, location=item.location)
    return True


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    """Deletes a test's folder as soon as it has ended. One that failed keeps all but etcd's preallocated logs.

    CI keeps no folder, so a failure's report also has the end of each log.
    """
    report = (yield).get_result()
    if report.failed and (folder := item.funcargs.get("tmp_path")):
        for log in sorted(filter(Path.is_file, folder.glob("**/*.log"))):
            lines = log.read_text(errors="replace").splitlines()[-LINES_OF_A_LOG:]
            report.sections.append((str(log.relative_to(folder)), "\n".join(line[:300] for line in lines)))
    item.stash[HAS_FAILED] = item.stash.get(HAS_FAILED, False) or report.failed
    if report.when == "teardown" and (folder := item.funcargs.get("tmp_path")):
        for doomed in list(folder.glob("**/member/wal")) if item.stash[HAS_FAILED] else [folder]:
            shutil.rmtree(doomed, ignore_errors=True)


def pytest_terminal_summary(terminalreporter):
    if not unshare_command():
        terminalreporter.section("WARNING: the fault tests were weaker than they are meant to be", red=True)
        terminalreporter.line(f"Run them as root, or allow user namespaces: {NO_PID_NAMESPACES}.")


@pytest.fixture(autouse=True, scope="session")
def own_network():
    """Gives each worker a loopback of its own, if it may make one, so that no test can take another's ports."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


@pytest.fixture(autouse=True, scope="session")
def state_directory(tmp_path_factory):
    """Nodes that are killed would otherwise leave their votes in /var/tmp."""
    os.environ["STATE_DIRECTORY"] = str(tmp_path_factory.mktemp("state"))


@pytest.fixture(autouse=True)
def no_process_stays_stopped():
    """`down` does not know of a node whose id has passed to another, and a stopped one cannot exit by itself."""
    yield
    harness.end_stopped_processes()


@pytest.fixture
def up(tmp_path):
    """Starts clusters, and stops them however the test ends. apart.py explains `apart`."""
    clusters = []

    def start(nodes=3, memory_mib=4, apart=False, **options):
        folder = tmp_path / f"cluster{len(clusters)}"
        cluster = ApartCluster(folder, memory_mib) if apart else Cluster(folder)
        options |= {"nodes": nodes, "memory_mib": memory_mib}
        given = {name.replace("_", "-"): value for name, value in options.items() if value is not None}
        cluster.run("up", *(f"--{name}" if value is True else f"--{name}={value}" for name, value in given.items()))
        clusters.append(cluster)
        if apart:
            if not unshare_command():
                fail_if_namespaces_are_required(NO_PID_NAMESPACES)
            cluster.replace_nodes()
        return cluster

    yield start
    for cluster in clusters:
        cluster.end_children()
        cluster.run("down")
    for log in tmp_path.glob("*/logs/[nj]*.log"):
        text = log.read_text()
        assert not any(sign in text for sign in ("farlist bug", "Sanitizer", "runtime error")), text


@pytest.fixture
def nft(monkeypatch):
    """Puts every process of the test in a network of its own, and gives orders to its firewall."""
    line = ["unshare", "--net", "sh", "-c", "ip link set lo up && echo ready && exec cat"]
    with subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as keeper:
        if not keeper.stdout.readline():
            fail_if_namespaces_are_required("this host allows no network namespace")
            pytest.skip("making a network namespace needs root")
        inside = ["nsenter", "--net", f"--target={keeper.pid}"]
        monkeypatch.setattr(harness, "WRAPPER", inside)
        yield lambda orders: subprocess.check_output([*inside, "nft", orders], text=True)


@pytest.fixture
def farlist(monkeypatch):
    """The Python package that was built beside the program."""
    monkeypatch.syspath_prepend(BUILD / "python")
    return importlib.import_module("farlist")


@pytest.fixture(params=["shm", "tcp"])
def transport(request):
    return request.param


@pytest.fixture(params=[True, pytest.param(False, marks=pytest.mark.long)], ids=["apart", "together"])
def apart(request):
    """Fault tests run their nodes apart. CI repeats them on the nodes of `up` and `restart`."""
    return request.param
