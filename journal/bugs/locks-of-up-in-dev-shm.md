# A cluster of `up` had come to depend on `/dev/shm` for its locks

**Found by** a tester of [the fix that moved them there](crash-in-up-loses-the-mark.md). All of it is on TCP and etcd.

**How it showed.**

1. After `/dev/shm` was emptied, as at a logout, a crash of one of two nodes stopped the cluster, and `restart` waited in vain.
2. No node started if another user had `/dev/shm/NAME.locks`, or if `/dev/shm` had the mode 777.
3. A node that had started while `/dev/shm` was full lost its mark in a crash, so that a restored etcd counted. `up` could fill `/dev/shm` itself.

**Cause.** One file was both the proof of the end and the ledger. A folder that could not be trusted failed the start, and a lack of room silently left the ledger in private memory.

**Fix.** The lock is in the cluster's folder again, and names the ledger's file in `/dev/shm`. If that cannot be made, the node warns and keeps the ledger in the lock's file.
Otherwise it copies its mark there twice a second, for the case that `/dev/shm` is emptied. `up` counts the ledgers among what it needs.

**Cost.** 192 KiB of the folder's disk for each node. The server of a node that could not use `/dev/shm` may wait for that disk.

**Tests.** `test_locks_of_up.py`.

## What stayed open, [until V2 applied here too](votes-given-up-without-a-majority.md)

The copy of the mark is behind by up to half a second, and longer while the node waits for etcd. So if `/dev/shm` is emptied, every node that has noted a write crashes that soon after it,
and etcd is restored to just before it, nobody objects. The same holds for any write if neither `/dev/shm` nor the disk had room as those nodes started.
`test_the_latest_mark_of_a_crashed_node_*` shows the gap in the files. The wrong answer itself is argued.

The copy was the attempt, and only narrows the gap. Two ways to close it were not tried:

- Every ledger on the disk. A slow disk would then stall every server, and cost it its lease.
- V2 for an end whose ledger is gone. That would probably bring back the first fault above, in which one of two nodes waits for an operator.

**A tester of that fix** restarted two nodes while the folder's disk had under 192 KiB free. They never tried `/dev/shm`, and after their crashes a restored etcd counted.
The ledger now goes there whether or not the lock's file has room for a copy of the mark. `test_a_ledger_is_kept_in_dev_shm_*` failed before.
