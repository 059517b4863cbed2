# `changed` named nothing for a token that was damaged, or from before a restore

**Found by** two testers, of the reports and of the guards.

**How it showed.** After all disks and etcd were put back from a backup, or a copy of an `up --durable` folder was started, a follower's token named nothing, and it kept wrong books. So did a token that had been rounded by a 64-bit float.

**Cause.** A token had the cluster's id, the routes and an era. After a restore all three come round again. And its low 24 bits, the era, were believed whatever they were.

**Fix.** A node that reads its log writes a fresh random word into each region in use, and tokens have the sum of those (CH6). That covers `--trust-disk` and `recover` from disks too. `accept` changes routes, and so named all before.
The token's sum now has the whole era, and is scattered by an odd factor, so it checks every bit (CH7). The word is the last of the board, whose words may hold anything, so old logs need no migration.

Two other ways were rejected. To refuse tokens from the future helps only until the era catches up. A number in etcd is not seen by a client that stays connected through the restore.

**Cost.** `changed` reads one more word of each home, in the same round trip. After a durable node has restarted, the next call names all lists. So does the first with a token of 0.3.0.

**What is left.** Machines that are all loaded from snapshots of their memory read no log. A token of the undone time is then refused only until the era has caught up.

**Test.** `tests/system/test_tokens.py` and `ChangeToken.*`. The tests of damage, of a copied folder and of restored disks failed before. Those of `recover`, `--trust-disk` and `accept` passed before too.
