# On an old backup, `status` advised retiring the nodes that had the lists

**Found by** a tester of the directory.

**How it showed.** etcd was restored from before a restart of every node. `status` showed all of them as down, and suggested `retire`.

**Cause.** No seat of that old council answered, so none objected, and `status` goes on without a council in order to show who is missing.

**Fix.** If there is no council and other processes answer at the addresses, `status` reports `etcd_behind`, points to `recover`, and gives no other advice.

**Cost.** Heirs that wait for their ids look the same from outside, so the text names both cases.

**Test.** `test_a_backup_that_knows_no_running_node_leads_to_recover_and_not_to_retire` in `tests/system/test_true_reports.py`.
