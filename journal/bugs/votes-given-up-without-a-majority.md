# A plain `retire` gave up votes without a majority

**How it showed.** Three ways, the first two on the real programs:

- Two of three machines paused and were retired. etcd was restored, and they woke and answered from old memory.
- Within 5 s one machine was away, the others traded and died, and etcd was restored. `retire` then made the old etcd count.
- In a cluster of `up` whose `/dev/shm` was emptied, a copy of a mark that lagged by half a second passed for the ledger.

**Cause.** Each let something stand in for a majority: one node's vigil, or a lagging copy.

**Fix.** [One rule](../forgetting.md#one-rule), V2, for `retire`, heirs, neighbours and `restart`. Both stand-ins are deleted.

**Cost.** `retire --trust-etcd` wherever half of the machines have lost their ledgers.

**Tests.** `Reboots.V2_*`, with five mutations, the random schedules' `forget_a_write`, `test_votes_that_went_with_dev_shm_*` and `test_the_operators_word_*`.

**Two leads beside it gave nothing.** A node that cannot record its end is as one that crashed, and comes back from a reboot (`Reboots.NodeThatCouldNotRecordItsEnd*`).
A second process of a node on shared memory is refused after `/dev/shm` was emptied (`test_a_second_process_of_a_node_*`).

**Later.** Before the founding, heirs waited for a `retire` that refused every unfounded cluster. It now works there (`test_the_operators_word_frees_the_ids_*`).
