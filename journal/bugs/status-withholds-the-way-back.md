# `status` withheld its advice for a power loss

**Found by** CI, in which `test_status_names_the_way_back_after_*` failed now and then, and by a tester of earlier fixes.

**How it showed.** Just after all machines had rebooted, `status` did not name `down --give-up-data`. If a witness had kept its power, it said to wait.

**Cause.** A rebooted node answers at its address before it announces itself as an heir. Until then it looks like [a sign of an old etcd](status-on-an-old-backup.md), beside which `status` gives no other advice.
The advice also required that no ledger answers, not even a witness's.

**Fix.** `status` looks again for up to 8 s while it sees such a process, since a node that an old etcd has forgotten never becomes an heir.
It gives the advice if only witnesses and heirs answer, and names `recover` first. Any other process at a node's address may have lists, even one that refuses the secret, so beside it nothing is said of giving up data.

A first attempt gave the advice whenever no known node answered. That also named `down --give-up-data` on an old etcd, beside living nodes.

**Cost.** On such an etcd, `status` takes 8 s longer.

**Test.** The two `test_status_names_the_way_back_*`, of which the one with a witness always failed before. `test_a_backup_that_knows_no_running_node_*` now also forbids `--give-up-data`.
