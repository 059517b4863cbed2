# A bad disk stopped a node that needs none

**Found by** a design review.

**How it showed.** A node without a data folder could neither install nor remove its first log of votes. It then never beat, against W12.

**Cause.** `VoteLog::start` returned before `go_on_without`, and each beat waited for a writer that had not started.

**Fix.** The disk counts as stalled, as it does when a later write and the removal both fail. The node serves, and has no say about etcd.

**Cost.** None.

**Test.** `VoteLogTest.W12_AFirstLogThat*`.
