# On shared memory a restored etcd was believed

**Found by** a tester of the admitted bugs.

**How it showed.** A cluster of `up --directory etcd` had its nodes drained in turn, and then etcd restored from a backup. New shells answered `lost` for most sound lists.
With a pause and a restart in between, every answer was stale.

**Cause.** The council had replaced the older safeguards, but only nodes on TCP have ledgers. On shared memory it had no seats, and an empty council passed everything.

**Fix.** All processes of such a cluster share a host, so the mark is kept in a file there, which no restart or retirement touches (C8).
The file also has each record that any process has been given, and `recover` puts those back (C9). The nodes could not have told it, since they have no chronicle.

**The embedded directory** had the same hole: once an old copy was written over its file, sound lists answered `lost`. It now has a mark in a second file, and an old copy is refused (S4 of `embedded_store.h`).
Nothing rebuilds it, so the true file must be put back.

**Cost.** On shared memory and etcd, a read that meets another's new write takes up to three more requests. The file grows as an embedded directory does, and has its limits.
Each store of a cluster of `up` on etcd reads the settings once more. An embedded store takes a second descriptor.

**Test.** `test_an_old_etcd_is_refused_until_it_is_recovered` and `test_an_old_copy_of_the_embedded_directory_is_refused` in `tests/system/test_local_etcd.py`.
