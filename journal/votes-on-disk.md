# Votes on disk

**The problem.** A reboot erased a node's ledger. Under [the one rule](forgetting.md#one-rule), a cluster whose lists are in memory then needed an operator whenever half of its machines had lost power, also one of two.

**The design.** Such a node keeps its ledger and its last beat in [a log](lists-on-disk.md) without regions. What its heir finds there stands for the lock's file, so a reboot takes the path of a crash:
the witnesses must show no later beat, any twin is fenced, and heirs that wait for each other testify. An old disk has an old beat, and gives no vote.

Deleted with it: the memento, the testimony that a ledger is lost, the fence that did without such witnesses, and the heir that retired its last process (V3).

| option | outcome |
| --- | --- |
| The durable node's log and writer, with no regions | Not built. A failed sync ends that node, and a stalled one holds up its beats and then its messages. Two partners on one bad storage array would lose lists that never needed a disk. |
| **A writer that copies the ledger, and gives the log what has changed** | Kept. It shares the format, the reader and the folder. Nothing can back up, and votes cost no sync of their own. |
| A file with two checksummed copies of the ledger | Not built. It is a second format, and 128 KiB for each beat. |
| A bound on the beat, written ahead, so that no beat waits | Not built. An older disk would pass, and an orderly stop names its exact last beat. |
| Taking over as soon as the witnesses agree | Dropped. A copy of a disk proves no end. So the last process must also miss its heir's roll call, and the heir must have its address. |
| The same in a cluster of `up` | Not built. A reboot ends all its nodes, and they would all sync one disk five times a second. |
| **There, a log of marks and fences without the beats** | Kept. It takes the place of a second file in `/dev/shm`, so a logout no longer makes the crash of half of the nodes need an operator. A cluster at rest syncs nothing. |

## What it costs

- A sync for each beat, and two for each new mark or fence. A repair waits for those on a majority. No reply to a call does.
- At rest that is 52 KB/s of the drive for each node, and 4 to 13 ms of a core in each second beside 43 to 45, in three runs each on a crowded host. A cluster of `up` saves no beats, and so pays neither.
- Others' beats and notches reach the disk with the next own beat. So witnesses that lose power forget 0.2 s.
- A disk is now trusted as etcd's is. If etcd and the disks of all who knew better are restored together, the machines see the same as after a power cut at that time, from which they must come back.
- Two machines that shared a home and rebooted lost it without an operator's word, as after two crashes. [That was a mistake](bugs/copied-votes-end-partners.md).

## No protocol can tell

0.2.0 refused a stale node beside an etcd that was restored with the disks of all who knew better. That is now believed, and no rule can both refuse it and bring machines back unaided.

Node C falls silent at time t. In the first run A and B go on, and later lose power, and their disks and etcd's are put back to t. In the second they and etcd lose power at t, and stay off for as long.
Then all come back. C has heard nothing since t in either run, and every disk has the same bytes in both. So beats, the chronicle and the time of day are the same too.
In the second run C has a current copy of its homes, and the cluster must serve. So it serves in the first.

0.2.0 escaped by refusing the second run as well, since C had not read etcd throughout. Bringing that back for votes from a disk would need the vigil again, and nodes with `--data-dir` would still be open to it. The story shows it with four seeds of eight; why the others refuse was not traced.

The simulator takes the log to be exact, and puts whole disks back. `VoteLogTest` cuts the power at every step of the real one.
