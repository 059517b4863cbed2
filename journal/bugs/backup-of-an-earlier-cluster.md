# A backup of etcd from before the last `init` could end every node

**Found by** a tester of the directory, who met the refusal. The loss was found by reading, and then reproduced.

**How it showed.** `recover` refused such a backup, and advised stopping the nodes that had the only copies. If the earlier cluster had ever been recovered, all nodes exited within a second of the restore, by themselves.

**Cause.** `recover` took any other cluster in etcd for the newer one. And a store took any state of a later generation for its own directory, rebuilt (J5). Each node then read a record that named another process.

**Fix.** The refusal names this case, says to leave the nodes running, and gives the steps: delete the keys, and run `recover` again. A store follows a later generation to another history only if the council there is of its own cluster.

**Tried and undone.** `recover` removed the other cluster's records by itself, unless one of that cluster's ledgers answered. A tester of `recover` showed that this wiped a running cluster
that was paused (2 runs of 2) or had another secret (5 of 5), that a node of it could then exit, and that a later refusal said "Nothing changed" after the removal. Silence proves no end, so only the operator can tell the two cases apart.

**Cost.** One more request for each process after an empty etcd was rebuilt.

**Still open.** A node that is started on such a backup takes it for its cluster, and must be restarted after `recover`. `test_a_node_that_starts_on_an_earlier_clusters_backup_joins_after_recover` is expected to fail.

**Test.** `test_a_backup_of_an_earlier_cluster_is_refused_with_steps_that_work`, and `test_recover_leaves_a_paused_cluster_of_the_same_name_alone`.
