# A new cluster was refused in an etcd that had been moved

**Found by** a tester of `recover`, before any release had it.

**How it showed.** `recover` was tried under a name that had no cluster, and etcd was later moved by a snapshot. `init` then said that etcd had gone back in time, and `recover` could not mend that.

**Cause.** The request of `recover` had begun a history, whose head names the etcd in which it began. Every later write kept that id, so the new cluster passed for a copy (J3).

**Fix.** The write that creates the settings puts the present etcd's id into the head. Where there are settings already it fails, and leaves the head alone, so a copy of a cluster stays refused.

**Cost.** None.

**Test.** `test_a_cluster_is_founded_in_a_moved_etcd_in_which_recover_was_tried`.
