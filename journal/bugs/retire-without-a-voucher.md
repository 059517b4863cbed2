# A plain `retire` made a restored etcd count if nobody was left to object

**Who found it.** A tester of the handling of machines. The paths without an operator were leads from reading.

**How it showed.** A node slept, the others went on, and etcd was restored. With those others cut off, a plain `retire` took them. 24 of 48 answers were wrong, and the stale node disowned the true disk.
A rebooted node's memento helped only if `retire` ran on that machine, as that user and with that `$STATE_DIRECTORY`.

**Cause.** `retire` went on unless somebody objected, and a seat that has ended counts as consent (C5). So silence passed for proof.

**Fix.** [One set of rules](../../src/membership/vouchers.h) serves `retire`, heirs and neighbours.

- An end that gives up an unread mark needs a council that is carried without it, or a seat in a vigil (V2). That includes a crashed process whose ledger was not in its file.
- A lease alone no longer prolongs a vigil, since it outlasts its last renewal by 5 s. That halves the gap.
- An heir whose memento etcd lacks writes that into etcd (C10), so `retire` needs no file. It does not disown the state, since its mark may be of a fork, and a majority must be able to outvote it.

**What remained,** until [the vigil went](votes-given-up-without-a-majority.md). A vigil allows gaps of 5 s, for etcd's elections. Writes that are made and undone within one such gap are not missed. [A living majority that is retired](../forgetting.md#what-is-left) can still come back beside an old etcd.

**Cost.** A survivor that lacked etcd for over 5 s after it lost its lease, as when most of etcd ran on the dead machines, now needs `--give-up-data`.

**Tests.** `test_a_plain_retire_does_not_make_an_old_etcd_count_*`, `test_retire_needs_no_file_*`, `Reboots.OldEtcdIsRefused*` and `Reboots.V1_*`.
