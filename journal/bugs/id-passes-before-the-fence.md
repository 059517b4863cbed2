# Originals acknowledged updates after their ids had passed to clones

**Who found it.** A tester of the admitted limits.

**How it showed.** Two partners were cut off or paused, and started anew on clones of their machines. The originals then acknowledged 30 to 54 updates that nobody could read.

**Cause.** The heir registered first, and fenced afterwards, if it lived that long. It neither checked the fence nor waited for the lease to run out.

**Fix.** The fence comes first, and must have its quorum. The lease's record keeps the beat on whose word it was begun, so the next heir can finish it. The id then waits for the lease, unless each home has a current copy on a node that is not fenced.

**Cost.** One more write to etcd for each crash. Partners that crash together come back 5.5 s later.

**Tests.** `test_the_ids_of_two_cloned_partners_*` and `Fate.FenceOfAnHeirThatDied*`.
