"""A first home is not remade in a region that it had before (R8), though that is spare after a restart."""

from test_founding import assert_whole, cluster, etcdctl, records, replace_node, start_node  # noqa: F401


def test_init_remakes_a_home_elsewhere_if_a_nodes_last_spare_region_was_its_own(cluster):  # noqa: F811
    """The small node has one region. While that is spare the node is the emptiest, and first in line for a standby."""
    nodes = [start_node(cluster, number, memory_mib=size) for number, size in enumerate([128, 128, 128, 4])]
    cluster.run("init", "--nodes", 4, "--memory-mib", 16384)  # That makes regions of 4 MiB.
    [(key, settings)] = records(cluster, "settings").items()
    etcdctl(cluster, "put", key, "false".join(settings.rsplit("true", 1)))
    assert "not founded" in cluster.run("status", exits=2)
    replace_node(cluster, nodes, 3, 4)
    assert "serving" in cluster.run("init", "--nodes", 4)
    assert_whole(cluster)
