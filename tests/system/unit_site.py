"""Durable nodes that are started as the packaged unit does it: without --id, and with options that a test may spoil."""

import os
import secrets
import subprocess

import pytest

from deployment import NAMES
from harness import eventually, free_address
from test_disks import Site
from test_etcd import private_file


class UnitSite(Site):
    """Machine N gets the id N, since `found` starts them in turn."""

    memory_mib = 4

    def start_node(self, node, more=(), **changes):
        options = {"cluster": self.address, "machine": f"m{node}", "memory_mib": self.memory_mib}
        options |= {"listen": self.listen.setdefault(node, free_address())} | changes
        words = [word for name, value in options.items() for word in ("--" + name.replace("_", "-"), value)]
        variables = {"FARLIST_DATA_DIR": str(self.data_of(node)), "LD_PRELOAD": str(self.drive)}
        true_address, self.address = self.address, words[1]
        with open(self.folder / f"node{node}.log", "w") as log:
            self.nodes[node] = self.start("node", *words[2:], *more, stderr=log, env=os.environ | variables)
        self.address = true_address

    def found(self, machines):
        self.start_etcd()
        founding = self.start("init", "--nodes", machines, "--memory-mib", 4, "--relay-columns", 0, "--wait-s", 600)
        for node in range(machines):
            self.start_node(node)
            self.await_serving(node)
        assert founding.wait() == 0
        self.start_janitor()
        self.perform(f"create {name}" for name in NAMES)
        self.trade()
        if machines > 2:
            self.await_protection()

    def await_saying(self, node, words):
        return eventually(lambda: self.log_of(node), lambda log: words in log)

    def etcdctl(self, *words):
        return subprocess.check_output(["etcdctl", f"--endpoints={self.member}", *words], text=True)

    def record(self, key):
        return self.etcdctl("get", "--print-value-only", f"/farlist/floor/{key}").rstrip("\n")

    def await_problem(self, code):
        """Gives the texts of all problems, once one has this code."""
        status = self.await_status(lambda status: any(one["code"] == code for one in status["problems"]))
        return " ".join(one["text"] for one in status["problems"])

    def chronicle_of(self, node):
        file = self.data_of(node) / "chronicle"
        return file.read_bytes() if file.exists() else b""

    def files_of(self, node):
        return {file.name: file.read_bytes() for file in self.data_of(node).glob("[!.]*")}

    def assert_whole_after_resuming(self, *nodes):
        self.await_serving()
        self.await_protection()
        self.assert_whole()
        assert all(f"Node {node} resumes" in self.log_of(node) for node in nodes or self.nodes)


@pytest.fixture
def site(tmp_path, drive, monkeypatch):
    monkeypatch.setenv("FARLIST_SECRET_FILE", private_file(tmp_path / "secret", secrets.token_hex()))
    cluster = UnitSite(tmp_path, drive)
    yield cluster
    cluster.end_children()
    for log in tmp_path.glob("*.log"):
        assert "farlist bug" not in log.read_text(), log.read_text()
