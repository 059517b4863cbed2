# A crashed node of `up` was replaced or retired on a restored etcd

**Found by** a tester of the operator's tools.

**How it showed.** On TCP, etcd was restored and one node crashed. `restart` succeeded, and `recover` then ended the new process, of which no other node knew. A plain `retire` succeeded too, though every client refused that etcd.

**Cause.** Between machines an end is checked with the witnesses, and reading their record hears the council. On one host the lock is proof enough, so neither command read anything that the council hears.
[The crashed node's own mark](crash-in-up-loses-the-mark.md) would object only if it was later than the backup.

**Fix.** Wherever an end needs no witness, the successor and `retire` ask the council first. `restart` refuses at once, and a node that was started by hand waits until `recover` has run.

**Cost.** One more hearing, which takes up to 1.5 s while most machines are silent.

**Test.** The three `test_a_crashed_node_is_neither_replaced_nor_retired_*`, which failed before.
