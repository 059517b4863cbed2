# While a home awaited `accept`, no drain finished

**How it showed.** A tester of the operator's tools crashed and restarted two of ten machines, which left some homes unproven. The restarted nodes got no share,
and the drain of a healthy node moved no copy, until the operator had accepted.

**Cause.** The balancer took an unproven home for one whose last copy needs room for a mirror. That comes before all other moves, and no room could help it.

**Fix.** `Balancer::lone_machine` passes over homes that are recorded as unproven.

**Cost.** Moves may use up room that such a home needs once it is accepted. The balancer then makes room, as for any other.

**Test.** `BesideAnUnprovenHome.B12_NodesThatHaveComeBackGetTheirShare`. Without the fix they got no copy.

**A tester of the fix** saw that a node which holds such a last copy still keeps it until `accept`, which is right, while `drain` blamed the janitors and the room.
It now names the reason, as `test_a_drain_that_waits_for_accept_says_so` demands.
