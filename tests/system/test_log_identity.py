"""A durable node is the one that its log names, at whatever address (W17 and W18)."""

# flake8: noqa: F811
import shutil

import pytest

from harness import eventually, free_address
from test_disks import drive, lose_power_and_etcd, start_and_await_doubt, traffic_on  # noqa: F401
from unit_site import site  # noqa: F401


def renumber(site):
    site.listen = {node: free_address() for node in site.listen}


def test_wrong_options_are_refused_before_any_write_and_the_right_ones_are_enough(site):
    site.memory_mib = 8
    site.found(3)
    lose_power_and_etcd(site, "disk")  # It keeps its data.
    mistakes = [
        ({"machine": "dhcp"}, "--machine m{}"),
        ({"id": 9}, "--id {}"),
        ({"memory_mib": 4}, "--memory-mib 8"),
        ({"more": ["--witness"]}, "without --witness"),
        ({"cluster": site.address + "-test"}, f"--cluster {site.address}."),
    ]
    for node in site.nodes:
        before = site.files_of(node)
        for mistake, right in mistakes[node::2]:
            site.start_node(node, **mistake)
            eventually(lambda: site.nodes[node].poll() is not None or site.files_of(node) != before)
            assert site.nodes[node].poll() == 2 and right.format(node) in site.log_of(node)
            assert site.files_of(node) == before

    for node in site.nodes:
        site.start_node(node)
    site.start_janitor()
    site.assert_whole_after_resuming()


def test_machines_that_all_come_back_at_new_addresses_serve_again_even_to_connected_clients(site):
    site.found(3)
    with traffic_on(site) as traffic:
        for _ in range(2):
            site.cut_power()
            renumber(site)
            site.switch_on()
            traffic.await_progress(50)
            site.await_serving()
        site.await_protection()
    site.assert_whole_after_resuming()
    assert [node["endpoint"] for node in site.status()["nodes"]] == [site.listen[node] for node in range(3)]


@pytest.mark.long
def test_recover_finds_machines_at_new_addresses(site):
    site.found(3)
    lose_power_and_etcd(site)
    renumber(site)
    start_and_await_doubt(site, site.nodes)
    site.run("recover")
    site.start_janitor()
    site.assert_whole_after_resuming()


@pytest.mark.long
def test_a_node_does_not_move_to_an_address_at_which_it_does_not_answer(site):
    site.found(3)
    site.end_janitor_at_rest()
    site.kill(1)
    site.start_node(1, advertise="127.0.0.2")
    site.await_saying(1, f"it was at {site.listen[1]}, and does not answer")
    assert site.status()["nodes"][1]["endpoint"] == site.listen[1]

    # It then answers at the old address too, and must not take itself for a twin.
    site.kill(1)
    site.start_node(1, listen=site.listen[1].replace("127.0.0.1", "0.0.0.0"), advertise="127.0.0.2")
    site.start_janitor()
    site.assert_whole_after_resuming(1)


@pytest.mark.parametrize("machine", ["m1", pytest.param("m3", marks=pytest.mark.long)])
def test_a_copy_of_a_disk_at_another_address_does_not_take_the_nodes_place(site, machine):
    """The copy is as current as the original, which is still in doubt when the copy starts."""
    site.found(3)
    site.cut_power()
    site.start_etcd()
    shutil.copytree(site.data_of(1), site.data_of(3))
    start_and_await_doubt(site, [1])
    site.start_node(3, machine=machine)
    if machine == "m1":
        site.await_saying(3, f"another process runs from a copy of its log, at {site.listen[1]}")
    else:
        assert site.nodes[3].wait() == 2
    site.start_node(0)
    site.start_node(2)
    site.await_serving(0, 1, 2)
    if machine != "m1":
        site.start_node(3, machine=machine)
    site.await_serving(3)
    assert "Node 3 of machine" in site.log_of(3) and "resumes" not in site.log_of(3)
    assert "Node 1 resumes" in site.log_of(1)
    assert site.status()["nodes"][1]["endpoint"] == site.listen[1]
    site.assert_whole()


def test_copies_of_all_disks_wait_for_as_long_as_the_originals_hang(site):
    site.found(3)
    site.freeze(*site.nodes)
    for node in range(3):
        shutil.copytree(site.data_of(node), site.data_of(node + 3))
        site.start_node(node + 3, machine=f"m{node}")
    for copy in range(3, 6):
        said = eventually(lambda: site.log_of(copy), lambda log: "still listens" in log or "resumes" in log)
        assert "resumes" not in said
    site.kill(0, 1, 2)
    site.await_serving(3, 4, 5)
    site.assert_whole()


@pytest.mark.long
def test_a_machine_gets_another_name_as_its_refusal_says(site):
    site.found(4)
    site.kill(1)
    site.await_status(lambda status: not status["nodes"][1]["homes"] and not status["homes_without_mirror"])
    site.start_node(1, machine="renamed")
    assert site.nodes[1].wait() == 2 and "run `farlist retire --node 1`" in site.log_of(1)
    site.run("retire", "--node", 1)
    site.start_node(1, machine="renamed")
    site.await_serving(1)
    site.await_share(4)
    site.assert_whole()


@pytest.mark.long
def test_the_logs_of_a_cluster_that_was_shut_down_keep_no_node_from_another(site):
    site.found(3)
    site.kill(*site.nodes)
    site.run("down", "--give-up-data")
    site.address += "-next"
    for node in site.nodes:
        site.start_node(node)
    site.run("init", "--nodes", 3, "--memory-mib", 4)
