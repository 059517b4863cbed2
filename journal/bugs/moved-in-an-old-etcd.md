# A home that moved while etcd had gone back cannot be repaired afterwards

**The [witnesses](../witnesses.md) have since closed this, and replaced the fix below.** Where this page says that nobody can tell, it was wrong.

**How it showed.** A tester of the core put old disks under etcd, and later the true ones. Two homes had been renewed meanwhile. They served on, but `status` counted them as without a mirror for good.
[The guide](../../docs/deploy.md) said so already, and the README did not.

**Cause.** The true directory lacks the home's latest placement. To a repairer that looks just like a directory that has gone back, in which it must do nothing (R20).

**What to do.** Dump, and restore into a new cluster, before another machine fails.

**Why it is open.** The directory would have to take its record from the fence keys. Those do not say [which of two placements has served](two-placements-of-an-epoch.md#what-remains). It was not tried.

**Test.** `Epochs.DISABLED_HomeThatMovedInAnOldDirectory*`, which is expected to fail. It passes if the record is left alone.
