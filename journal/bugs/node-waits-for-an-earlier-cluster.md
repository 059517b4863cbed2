# A node that started on an earlier cluster's backup waited for ever

**Found by** a tester of `recover`.

**How it showed.** After `recover` the node still waited, until it was restarted.

**Cause.** It kept to the cluster that it had first read, until that had a tombstone (Q4). That rule protects a node's lists, and this one had none.

**Fix.** A node that is still waiting for its id starts over once etcd holds another cluster.

**Cost.** None.

**Test.** `test_a_node_that_starts_on_an_earlier_clusters_backup_joins_after_recover`, which failed before.
