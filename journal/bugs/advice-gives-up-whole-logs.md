# `recover` and `status` advised giving up data that whole logs had

**Found by** testers of disks, of the operator's tools, and of other systems' bugs, and by a design review.

**How it showed.** Two of five machines lost power first, and etcd and one machine stayed away. `recover` advised `--give-up-data`, which retired two running nodes and lost a third of the homes. Beside a backup of etcd from the midst of a restore, `status` advised `down --give-up-data`. A node with the wrong secret suggested `--trust-disk`. A node whose witness was missing from the rebuilt directory waited for good.

**Cause.** A node in doubt answers nobody (G12), so it passed for a silent one. And a phase was read from etcd without a hearing.

**Fix.** A node that waits with its log keeps a record in etcd fresh, with the reason (`membership/waiting.h`). Readers go by that record's changing, and by no clock. `status`, `recover` and `retire` give the reason in place of their advice, and `--give-up-data` refuses: in `recover` and `down` while any node waits, and in `retire` while one has a copy of a home that would be lost. `down` also refuses while running nodes refuse etcd. A phase's advice takes the council's word. A refused secret is no silence, even under `--trust-disk`. A witness without a record is only silent.

**Tried and dropped.** Asking the ledgers who is in doubt. That misses a node whose options are wrong, and gives no reason.

**Cost.** Three seconds in `status`, and eight for each look of `recover`, `retire` and `down`, beside a node that was killed while it waited. To discard a cluster whose nodes wait, they must be stopped first.

**What remains.** `down --give-up-data` beside an old etcd still deletes the logs of nodes that are switched off, once they start. Nothing advises it then.

**Test.** `test_advice.py`. `test_one_of_two_machines_that_has_lost_its_disk_*` used to demand the wrong advice, and now demands the right one.
