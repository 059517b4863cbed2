# A running cluster of the last release was taken for dead

**Who found it.** A tester of the backups, in a fix that had not been released.

**How it showed.** On shared memory with etcd, the new program's `down --save` advised a plain `down`, which gives up the lists.

**Cause.** It looked for [the host's copy](old-etcd-on-shm.md) of the directory, which older clusters lack. That is skipped for another wire version, but the version had not been raised, though the handshake had changed too.

**Fix.** The wire version is 9.

**Cost.** None, since the layout had changed already.

**Test.** `test_a_cluster_with_the_last_releases_messages_is_of_another_version`.
