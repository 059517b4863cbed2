# A `restore` that was cut off brought cancelled orders back

**Found by** a tester of progress under faults.

**How it showed.** The nodes' replies to a `restore` were lost for three seconds, while another client cancelled the orders that had arrived. Afterwards some of them were back, and `restore` exited with 0. `replay` did the same.

**Cause.** A run whose CAS was in doubt went among the left-overs, which are inserted one by one. And an `unknown` insert, create or replayed row was simply sent again, which is harmless only if nobody else touches the key.

**Fix.** One CAS links a whole run, so the run is settled by its first entry, like an insert (K1 to K6). Whatever is still `unknown` goes through `resolved`, and is repeated only if it was not done.
The floor's gateways still repeat their updates in doubt, each as a call of its own in the history that is checked.

**Cost.** If the cluster cannot tell within 15 s, or has forgotten, `restore` stops with `unknown`, and `replay` counts the row as failed.

**Test.** `test_cancelled_orders_stay_gone_though_their_loader_heard_no_reply`. Before, its cases for single inserts and rows failed in two runs of two, and that for runs in one.
