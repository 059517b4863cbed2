"""A janitor that starts while its cluster is in trouble."""

import subprocess

import pytest

from deployment import deploy  # noqa: F401
from test_known_issues import within_ten_seconds

pytestmark = pytest.mark.long


def test_a_janitor_waits_for_the_council_to_have_its_majority(deploy):  # noqa: F811
    trio = deploy(3)
    trio.freeze(0, 1)
    janitor = trio.start("janitor", stderr=subprocess.PIPE)
    assert not within_ten_seconds(lambda: janitor.poll() is not None)
    trio.thaw(0, 1)
    assert any("This janitor serves" in line for line in janitor.stderr)
