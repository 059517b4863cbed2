# In a cluster of `up`, crashes made a restored etcd count

**Found by** reading. A tester of the operator's tools tried it in vain, since its janitors lived on and objected.

**How it showed.** On TCP and etcd, node 0 was paused and cut off, etcd was backed up, and the homes left that node. The other nodes and the janitors crashed, and etcd was restored.
Node 0 woke and recorded their ends. The old etcd then counted with no operator's word, and `status` took its placements for true.

**Cause.** The locks of such a cluster were in its folder. That is on a disk, so no ledger was kept in them, and a crash lost the mark. The released lock still proved the end, and V1 had nothing to check.

**Fix.** The ledgers are in `/dev/shm/NAME.locks`, and `down` removes that. So V1 holds as in any other cluster. The next process still begins with a fresh ledger.
The locks moved there too at first, which [was a mistake](locks-of-up-in-dev-shm.md).

**Cost.** 192 KiB of `/dev/shm` for each node.

**Test.** `test_an_old_etcd_does_not_come_to_count_*`, which failed before.
