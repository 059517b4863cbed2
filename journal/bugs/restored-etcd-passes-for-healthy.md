# `status` was healthy while every node refused etcd

**Found by** a tester of the directory.

**How it showed.** A snapshot that lacked no write was restored under a new cluster id. `status` said `healthy`, and one death among three machines then stopped all calls.

**Cause.** Running processes refused the new id (J3), but a new one had nothing to compare it with. Nor did `status` ask the nodes.

**Fix.** The head keeps the id of the etcd in which its generation began, and no hearing passes a state that is in another. Only `recover` ends that.
Each node also notes in its ledger whether it refuses etcd or cannot reach it, and `status` reads that of the council's nodes.

**Cost.** A move to a new etcd by way of a snapshot always needs `recover`. `status` takes one more round trip.

**Test.** `test_a_copy_of_etcd_that_lacks_no_write_is_refused_until_it_is_recovered` and `test_nodes_that_cannot_reach_etcd_are_a_risk` in `tests/system/test_true_reports.py`.
