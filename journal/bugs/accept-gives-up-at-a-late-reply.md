# `accept` took one late reply for an answer

**How it showed.** On crowded cores, one `accept --last-copy` in 300 decided no home and blamed a silent node, which failed CI now and then. A tester got the same with stalls of 0.15 s.
If the stall came during its first look, it even said "0 homes" and exited with 0.

**Cause.** It looked for unproven homes once, and stopped at the first turn without progress.

**Fix.** It looks until every home is in reach or lost, and tries again until nothing has moved for five seconds.
If homes stay out of reach, `--last-copy` fails. A tester found that the first fix still said "0 homes" then.
The second took homes on retired nodes, which no janitor had yet declared lost, for out of reach. `test_retired_nodes_that_live_on_*` showed that.

**Cost.** Beside a node that really is silent, it takes up to ten seconds to say so.

**Test.** `test_accept_outlasts_a_stall_of_the_nodes_that_have_the_last_copies`.
