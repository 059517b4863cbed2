# One SIGTERM gave up a node's copies after a mistaken `init`

**How it showed.** etcd lost its disk, and `init` was run on the empty one. Two of three nodes were then restarted by one SIGTERM each.
Both exited with 0 at once, and handed nothing on, so the homes that had both copies on them were gone.

**Cause.** The handover took another cluster's settings for proof that its own had been removed. A lost etcd and a mistaken `init` look the same.

**Fix.** The node waits and says why, as it does when the keys are missing.

**Cost.** A node that is left over from a removed cluster needs two signals, as the guide already says.

**Test.** `test_a_node_waits_if_init_was_run_on_an_etcd_that_had_lost_its_data`.
