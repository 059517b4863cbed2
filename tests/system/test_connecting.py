"""`connect` beside slow machines, and with too few files."""

import subprocess

import pytest

from deployment import deploy  # noqa: F401
from test_known_issues import within_ten_seconds


@pytest.mark.long
def test_a_client_connects_if_the_council_answers_within_its_deadline(deploy):  # noqa: F811
    trio = deploy(3)
    trio.freeze(0, 1)
    shell = trio.start("shell", "--deadline-ms", 60_000, stdin=subprocess.DEVNULL, stderr=subprocess.PIPE)
    within_ten_seconds(lambda: shell.poll() is not None)
    trio.thaw(0, 1)
    assert (shell.communicate()[1], shell.returncode) == ("", 0)


def test_a_client_that_is_out_of_files_blames_no_machine(deploy):  # noqa: F811
    cluster, pipes = deploy(5), {name: subprocess.PIPE for name in ("stdin", "stdout", "stderr")}
    for files in range(5, 40):
        shell = cluster.start("shell", through=["prlimit", f"--nofile={files}"], **pipes)
        said = shell.communicate()[1]
        assert shell.returncode == 0 or "open files" in said.splitlines()[-1], (files, said)
    assert shell.returncode == 0
