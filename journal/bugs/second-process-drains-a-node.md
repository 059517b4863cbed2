# A second process that cannot reach a living node drains it for a moment

**Open** with the embedded directory. On etcd the newcomer now sees the node's [beats](../witnesses.md), and exits without writing.

**How it showed.** A tester noted it. We then started a second process twelve times under the id of one of three nodes, with a firewall between the two. Each was sent away within 2.3 s.
Meanwhile the node went from 19 copies down to as few as 11, and got them back. One look found a home without a mirror. At the end `check` passed, with all entries.

**Cause.** A newcomer that gets no answer announces itself as the node's heir, which drains the node (R11). The node sees that only at its next look at the directory, up to half a second later.

**What to do.** Stop the second process. The node logs that "a process that wants its id cannot reach it".

**Why it is open.** The newcomer could call the roll before it announces itself. That would delay every true succession, and change a protocol on which R11 rests. It was not tried.

**Test.** `test_a_second_process_that_cannot_reach_a_living_node_does_not_drain_it`, which is expected to fail. It shows the heir, and no moves.
