# `status` counted the vote of a node that only relays reached

**How it showed.** Of three machines, one accepts no connections, but its own still work. 19 of 32 runs of `status` said that the next failure
would be survived. A second failure would have stopped everything.

**Cause.** A node counted as a voter if its regions had answered. They had, over a link that it had made to a relay. Votes do not go through relays.

**Fix.** `status` asks the council's ledgers itself. Other nodes are still taken at their regions' word, or it would need a connection to each.

**Cost.** Up to five more connections, and 1.5 s if such a node is there.

**Test.** `test_status_counts_no_vote_of_a_node_that_only_relays_reach`.
