# Another process could take the port that a test meant to use again

**How it showed.** In one run of CI on a crowded machine, `test_a_new_node_listens_at_the_address_of_one_that_is_gone` failed with
"Address already in use", when it started a node at the address of one that it had killed.

**Cause.** The dead node had its port from the kernel, which may give it to anybody once it is free, and dozens of clusters were
starting beside this one. Who took it was not recorded. `free_ports` and the tests of the metrics had the same race. The system was right to refuse.

**Fix.** `harness.free_ports` draws ports that the kernel does not hand out, and claims each from other tests. Nodes that run apart listen at those.
The test of a shell that slept wants a dead node's port taken, and now accepts that somebody else has done it.

**Cost.** None. No assertion, limit or workload has changed.

**Test.** `test_nobody_else_is_given_the_port_of_a_node_that_runs_apart` in `system/test_harness.py`.
