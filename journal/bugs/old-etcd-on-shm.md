# On shared memory a restored etcd was believed

**Found by** a tester of the admitted bugs.

**How it showed.** A cluster of `up --directory etcd` had its nodes drained in turn, and then etcd restored from a backup. New shells answered `lost` for most sound lists.
With a pause and a restart in between, every answer was stale.

**Cause.** The council had replaced the older safeguards, but only nodes on TCP have ledgers. On shared memory it had no seats, and an empty council passed everything.

**Fix.** All processes of such a cluster share a host, so the mark is kept in a file there, which no restart or retirement touches (C7).
The file also has each record that any process has been given, and `recover` puts those back (C8). The nodes could not have told it, since they have no chronicle.

**The embedded directory** has no such mark. It has no disk and no backup either: it is mapped memory, which goes back only with its host and all the nodes, unless somebody overwrites it.

**Cost.** On shared memory and etcd, a read that meets another's new write takes up to three more requests. The file grows as an embedded directory does, and has its limits.
Each store of a cluster of `up` on etcd reads the settings once more.

**Test.** `test_an_old_etcd_is_refused_until_it_is_recovered` in `tests/system/test_local_etcd.py`.
