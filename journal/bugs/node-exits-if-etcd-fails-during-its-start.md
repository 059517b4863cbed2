# A node exited if etcd went away during its start

**Found by** CI, in `test_wrong_options_after_a_power_cut_cost_nothing`, which restarts etcd just after it has started the nodes. That test is unchanged.

**How it showed.** The node exited with "no member of etcd would serve", against P71. Under systemd it was started again a second later.

**Cause.** A node waited for etcd only until its first answer. Each of the later requests of its start got four tries, which a refused connection uses up at once.

**Fix.** A start that fails for want of etcd is made again from the beginning, as a new incarnation. That is what a restart by systemd did, so there is no new state to think about.
That was not quite so: the lock of an incarnation that may have been registered stayed held until the process ended, and the next would have waited for it. It is now released with its node.

**Test.** `test_a_node_waits_for_an_etcd_that_fails_at_any_step_of_its_start`, in which the node exited before.
