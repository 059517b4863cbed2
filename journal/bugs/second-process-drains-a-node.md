# A second process that could not reach a living node drained it for a moment

**How it showed.** A tester noted it. We then started a second process twelve times under the id of one of three nodes, with a firewall between the two. Each was sent away within 2.3 s.
Meanwhile the node went from 19 copies down to as few as 11, and got them back. One look found a home without a mirror. At the end `check` passed, with all entries.

**Cause.** A newcomer that gets no answer announces itself as the node's heir, which drains the node (R11). The node sees that only at its next look at the directory, up to half a second later.

**Fix.** On etcd the newcomer sees the node's [beats](../witnesses.md), and exits without writing. Where there are no witnesses, it calls the node once through the directory before it announces itself,
and exits if that is answered within 2 s. R11 does not rest on that call: after it, or after an error, all goes on as before.

**Cost.** On TCP with the embedded directory, the successor of a silent process waits 2 s longer. That of a process which is known to have ended does not.

**Test.** `test_a_second_process_that_cannot_reach_a_living_node_does_not_drain_it`, which failed before.
