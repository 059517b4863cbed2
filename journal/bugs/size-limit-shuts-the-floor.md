# A limit on the size of files left the cluster closed

**How it showed.** A tester of the dumps ran `down --save` under `ulimit -f`. It died, and the cluster stayed closed.

**Cause.** SIGXFSZ killed it before it could reopen the cluster.

**Fix.** A save ignores the signal. The write then fails as on a full disk, and the cluster is reopened.

**Cost.** Fault tests had used that signal to kill a save at its write, and [now do so otherwise](../changed-tests.md). To die of the signal after the reopening would have kept their exit status, but they would then have tested nothing.

**Test.** `test_a_save_that_fails_leaves_the_cluster_serving[default]`, which failed before.
