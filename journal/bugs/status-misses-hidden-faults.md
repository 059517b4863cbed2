# `status` missed four faults of processes that were running

**How it showed.** Testers of the reports found them by reading (K17).

**Causes and fixes.**

- A janitor's signs of life came from a thread of their own, and those of `up` were judged by their processes. The main loop now notes each turn, and after 10 s without one the janitor shows as down.
- Only the council's nodes were asked whether they reach and believe etcd. Now all that answer are.
- A node that cannot dial out has no lease. Its ledger still answers, and `node_down` now says so.
- If no member of etcd listed its alarms, the cluster counted as healthy. That is now the problem `etcd_alarms_unknown`.

**Cost.** `status` opens a second connection to each node, and waits up to a second more for those that it reaches only through relays. Those stay unasked.

**What remains.** A janitor that was started by hand on shared memory has neither ledgers nor a place in the control block, so its hang still does not show.

**Tests.** `test_hidden_faults.py` and `Health.AlarmsThatEtcdDoesNotTell*`, which failed before.
