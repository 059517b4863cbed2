# A backup of etcd from before the last `init` could end every node

**Found by** a tester of the directory, who met the refusal. The loss was found by reading, and then reproduced.

**How it showed.** `recover` refused such a backup, and advised stopping the nodes that had the only copies. If the earlier cluster had ever been recovered, all nodes exited within a second of the restore, by themselves.

**Cause.** `recover` took any other cluster in etcd for the newer one. And a store took any state of a later generation for its own directory, rebuilt (J5). Each node then read a record that named another process.

**Fix.** `recover` removes the records of another cluster unless one of its ledgers answers. A store follows a later generation to another history only if the council there is of its own cluster.

**Cost.** One more request for each process after an empty etcd was rebuilt.

**Test.** `test_a_backup_of_an_earlier_cluster_is_replaced`.
