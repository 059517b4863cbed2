"""A floor on five durable machines trades through a mistyped start, a late mount and a power cut, and loses nothing."""

# flake8: noqa: F811

import time

import pytest

from harness import eventually, free_address
from test_data_folders import await_exit, mount
from test_disks import drive  # noqa: F401
from test_floor import workload  # noqa: F401
from test_main_job import MACHINES, SECONDS_FOR_A_STEP, Floor, await_rest
from unit_site import site  # noqa: F401


def mistype(site):
    site.kill(1)
    site.start_node(1, machine="m1.example")
    assert await_exit(site, 1) == 2 and "--machine m1" in site.log_of(1)
    site.start_node(1)


def mount_late(site):
    site.kill(2)
    true_drive = site.data_of(2).rename(site.folder / "drive")
    site.start_node(2)
    site.await_serving(2)  # It has begun a log beneath the mount.
    eventually(lambda: site.status()["nodes"][2]["homes"])
    mount(site, 2, true_drive)
    assert await_exit(site, 2) == 2
    site.start_node(2)


def cut_power(site):
    site.cut_power()
    site.listen[3] = free_address()
    site.switch_on()


@pytest.mark.long
def test_no_order_is_lost_through_a_mistyped_start_a_late_mount_and_a_power_cut(site, workload):
    site.found(MACHINES)
    await_rest(site)
    floor = Floor(site, workload())
    for step in mistype, mount_late, cut_power:
        if time.monotonic() + SECONDS_FOR_A_STEP > floor.end:  # On a crowded host one floor does not last.
            floor.assert_sound()
            floor = Floor(site, workload())
        step(site)
        site.await_serving()
        await_rest(site)
        site.trade()
    floor.assert_sound()
    site.run("check")
    site.assert_whole_after_resuming()
