"""The Debian package's scripts, with a folder in place of the machine's root."""

import os
import subprocess
from pathlib import Path

import pytest

PREINST = Path(__file__).parents[2] / "deploy/debian/preinst"


def preinst(root, action):
    return subprocess.run([PREINST, action], env=os.environ | {"DPKG_ROOT": str(root)}, capture_output=True, text=True)


@pytest.mark.parametrize("action", ["install", "upgrade"])
@pytest.mark.parametrize("leftover", ["usr/local/bin/farlist", "etc/systemd/system/farlist-node.service"])
def test_the_package_is_not_installed_behind_an_older_program(tmp_path, action, leftover):
    assert preinst(tmp_path, action).returncode == 0
    (tmp_path / leftover).parent.mkdir(parents=True)
    (tmp_path / leftover).write_text("ExecStart=/usr/local/bin/farlist node\n")
    refused = preinst(tmp_path, action)
    assert refused.returncode == 1 and leftover in refused.stderr
    assert preinst(tmp_path, "abort-upgrade").returncode == 0


def test_a_link_to_the_packages_own_program_is_not_in_the_way(tmp_path):
    (tmp_path / "usr/local/bin").mkdir(parents=True)
    (tmp_path / "usr/local/bin/farlist").symlink_to("../../bin/farlist")
    assert preinst(tmp_path, "upgrade").returncode == 0
