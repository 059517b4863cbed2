# `restart --janitor` of another version reported success

**How it showed.** A tester of the operator's tools ran it on a cluster of the version before, and it exited with 0.

**Cause.** It left the check of versions to the janitor, which then ended without touching anything.

**Fix.** The command checks them first, if it reaches the directory.

**Cost.** While etcd is away, the command waits for its four tries, or 15 s, before it starts the janitor.

**Test.** `test_a_cluster_of_another_version_*`, which failed with this command added.
