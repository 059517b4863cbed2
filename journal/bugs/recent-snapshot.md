# A recent snapshot or a frozen island gave stale answers

**Found by** a tester of the admitted bugs, who imitated a hypervisor by ptrace and shifted clocks.

**How it showed.** One machine was put back by 0.1 s, or by 3 s in which it had been cut off from the other nodes. Up to two thirds of the answers were then wrong, and `status` was healthy.
So it was when all three went back by 10 s. And two frozen nodes that had been retired served a busy client once they thawed.

**Cause.** Beats count time and not writes, and a lease goes by the node's own clock. A sound cluster wrote no beat to etcd.

**Fix.** [Held replies](../held-replies.md), and a beat in etcd every few seconds. That page has the cost, and what is left.

**Tests.** `Copies.*`, six of which were expected failures, and `GateTest.G7_*`. The tester's four scripts pass.
