# A drained or superseded node was given regions again

**How it showed.** Two of five machines were drained, and `drain` said that they may be stopped. Two others then stalled for 150 ms. Gateways
that had connected before the drain put copies on the drained nodes, and stopping those lost homes. Janitors that had paused with a plan did likewise.

**Cause.** Whoever chose a place went by records of any age. Some paths read the record again before they committed, but only to compare
the incarnation. No such reading is enough, since a process can pause between it and the commit.

**Fix.** Rule R12 moves the check into the directory. A proposal names the process that holds each new region, and is declined if that
has ended or been superseded, or its node is draining. The records are read after the key `barrier`, and the put is guarded by that key.
Whoever drains, supersedes or retires a node changes its record and then raises the barrier. A repairer that is declined reads the
record and goes elsewhere. Three readings that only narrowed the race are gone.

We did not guard the put by the nodes' records themselves. A bundle can have 192 donors, etcd allows 128 comparisons, and each roll call
changes a record.

**Cost.** One more read of the directory for each bundle that gives homes standbys. A slow repair and new homes make as many reads as before.
A client that has not heard of a drain may copy a home in vain, once for each drained node. None of this was measured.

**Tests.** The stories `Donors.R12_*`, and `DirectoryTest.R12_*` on both stores. The simulator's directory also fails any schedule in which a
home gains a node without a donor.
