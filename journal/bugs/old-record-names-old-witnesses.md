# An old disk passed for current beside an older record of its witnesses

**Found by** the witnesses' simulator, in one of 6,000 schedules with disks.

**How it showed.** A disk and etcd were both put back. The node resumed, though its witnesses had later beats. It could then vote, but got no lease.

**Cause.** It asked only the witnesses in etcd's record, which is read without a hearing. That record was from before a change, and named none.

**Fix.** The witnesses that the disk names last are asked too, and need a quorum of their own (W20). A first try did that only for a change that the disk knew to be finished, and the same schedule failed again.

**Cost.** One more read of etcd for each try. After a power cut within a beat of a change, a node needs half of both sets, as it did while it ran.

**Test.** `Disks.W20_*`.
