# `down --save` failed beside a member of etcd with an old disk

**Found by** a tester of the backups.

**How it showed.** One member had been restarted alone. The save wrote its file, and then failed. The nodes kept their memory.

**Cause.** The removal asks no council, since the nodes may be gone. So it took the member with the highest revision, as do the nodes when they look for the tombstone.

**Fix.** If that member is not in the run's phase, each is tried by itself. Once the cluster is removed, so is every other state of that same cluster.

**Cost.** `down` asks each member once more, and so waits for one that is silent. The nodes have been let go by then.

**Test.** `test_a_save_passes_over_a_member_of_etcd_with_an_old_disk`, which failed before.
