# Tests took it for granted that nodes 0 and 1 share a home

**How it showed.** `test_while_two_machines_are_paused_nothing_is_given_up` failed once on a crowded machine, since `homes_out_of_reach` was 0.

**Cause.** The test was wrong. It paused nodes 0 and 1 of four, and expected some home to have both copies there. But a node that is held up for a moment is rightly
taken out of all its homes, and gets none back for a while. With node 0 stopped for 0.3 s beforehand, the count was 0 in five runs of five, and so it was with 0.3 s between
the two signals. Left alone, 3 to 9 of the 37 homes were on that pair in 20 runs, and chance could make that none. Which of these struck in the failed run is not known.

**Fix.** `Cluster.two_nodes_that_homes_need` stops the janitors while every home has its mirror, finds a pair that homes need, and lets the janitors go on once the test has
paused that pair or cut it off. Four more tests had the same premise, in `test_disasters.py`, `test_failover.py`, `test_last_machine.py` and `test_succession.py`.

**Is it as strict?** No assertion, limit or workload changed, and the janitors run throughout the fault, as before. The one exception is the first `status --health` of
`test_retire_refuses_nodes_that_only_the_operator_*`, which now runs before they wake. A `status` that never counted such homes would fail the search for a pair.

**Cost.** None in the program.
