import importlib

import pytest

from harness import BUILD, Cluster


@pytest.fixture
def up(tmp_path):
    """Starts clusters, and stops them however the test ends."""
    clusters = []

    def start(nodes=3, memory_mib=4, **options):
        cluster = Cluster(tmp_path / f"cluster{len(clusters)}")
        options |= {"nodes": nodes, "memory_mib": memory_mib}
        given = {name.replace("_", "-"): value for name, value in options.items() if value is not None}
        cluster.run("up", *(f"--{name}={value}" for name, value in given.items()))
        clusters.append(cluster)
        return cluster

    yield start
    for cluster in clusters:
        cluster.end_children()
        cluster.run("down")
    for log in tmp_path.glob("*/logs/[nj]*.log"):
        text = log.read_text()
        assert not any(sign in text for sign in ("farlist bug", "Sanitizer", "runtime error")), text


@pytest.fixture
def farlist(monkeypatch):
    """The Python package that was built beside the program."""
    monkeypatch.syspath_prepend(BUILD / "python")
    return importlib.import_module("farlist")


@pytest.fixture(params=["shm", "tcp"])
def transport(request):
    return request.param
