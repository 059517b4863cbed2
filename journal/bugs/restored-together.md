# Machines that were restored together answered until their next routine look at etcd

**Found by** a reader of the witnesses' rules, as the remainder of [the held replies](../held-replies.md#what-is-left).

**How it showed.** All three nodes went back to an old snapshot, and a new client got stale answers. On real processes, we put a later beat for each node into etcd, as its undone future would have. A new shell was answered in six tries of six.

**Cause.** Witnesses that go back too see nothing wrong, and a node read its logged beat only about once a second.

**Fix.** A restore breaks every connection that has been used since the snapshot. So a new connection's first message waits for a look at the logged beat (G8, L11). The shell was then answered in no try of six.

**What failed.** At first each new connection waited for up to 250 ms, however slow etcd had been. With a second for each request, some nodes waited and others did not, and new clients failed healthy nodes over in three runs of three.
Now nobody waits after a late look, until one is prompt again. Three such runs then had no failover.

A tester of the fix then found two more needless failovers: of a node that is 150 to 200 ms from etcd, and of one whose connection was reset while etcd was frozen. The second used up the one failover that works without etcd (P61).
So a client now counts a node as at work from its handshake until its first reply, and waits up to 600 ms for that.

**Cost.** A new connection takes one read of etcd longer, at most 250 ms, or two if it comes during another's. A new client needs 600 ms to give up a node that shakes hands but has no lease.

**What remains.** A connection that was idle since before the snapshot, a snapshot of a few seconds, an etcd that is slow or away, and the first connection after a late look. Nodes must serve without etcd (P61), so they cannot wait for it.

**Test.** `Copies.L11_*`. Taking out the wait, or the rule for a late look, fails one each. `GateTest.G8_*` has a real server, and the client's side.
