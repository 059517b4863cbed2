"""A cluster that the last release has started is named as that."""

import subprocess
from pathlib import Path

WIRE_FIELD, LAST_WIRE_VERSION = 7, "8"


def test_a_cluster_with_the_last_releases_messages_is_of_another_version(up, tmp_path):
    """Its host has no copy of the directory, so it would otherwise pass for dead."""
    cluster = up(directory="etcd")
    members, name = Path(cluster.address, "directory").read_text().removeprefix("etcd://").split("/")
    etcdctl, key = ["etcdctl", f"--endpoints={members}"], f"/farlist/{name}/settings"
    fields = subprocess.check_output([*etcdctl, "get", "--print-value-only", key], text=True).rstrip("\n").split("\t")
    fields[WIRE_FIELD] = LAST_WIRE_VERSION
    subprocess.check_output([*etcdctl, "put", key, "\t".join(fields)])
    assert "another version of farlist" in cluster.run("down", "--save", tmp_path / "dump", exits=2)
