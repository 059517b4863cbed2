# `recover` from the disks

**The problem.** After a power cut that also lost etcd, every list was on disk and none could be had. The nodes did not know their cluster's settings, [the chronicle](recover.md) had been in memory,
and a node learns from its record in etcd whom to ask whether its disk is current.

**The design.** A node turns itself into one that has only paused, and `recover` does what it does for those. That takes three things.

| what a paused process has | where a resumed one gets it |
| --- | --- |
| its chronicle | A file beside the log, written a moment late. The rules already allow for a chronicle that lags. |
| its own witnesses, exactly | The log, in one group with each beat. |
| the knowledge that it is the latest | More than half of those witnesses (W15). Half and the record are a quorum, and the record is gone. |

| option | outcome |
| --- | --- |
| The witnesses in the chronicle's file | Dropped. A disk can have the beat that made a change, and a file from before it. The old witnesses have nothing later, so that disk would pass however far the node had gone on. `W15_DiskFromTheMidst*` shows it. |
| `recover` judges the disks, and writes the records | Dropped. It must void the marks first, which nodes in doubt do not allow. |
| A process of its own, which reports and then starts over | Dropped. It reads the log twice, and is away while `recover` waits for it. |
| Keeping the last sighting of etcd on disk | Not built. It would make a resumed node refuse more old states, but changes every ordinary restart. |
| A flag of `recover` for the operator's word | Dropped. A request outlives a run that is killed, and would vouch for the next power cut too. `node --trust-disk` is that word already. |
| Asking the witnesses alone at every start | Not built. With one of three machines dead, half and the record are all that there is. |

## A wrong guess

We first thought that a node which cannot prove itself is simply silent. But it is running, and `recover` writes a record for it. That record and half of the witnesses would then vouch for its old disk,
in the midst of the run that reads its keys. An old etcd can do the same before the run. So such a record is hearsay (W16), and both ways lead through the enrolment, which refuses it.

## What it costs

- With three machines, all three disks must be there, or the operator must vouch for the two. One witness cannot tell that the other and the record have not gone on without it.
- A witness's disk may be old too. If all that knew better are, nothing tells, [as with etcd restored](votes-on-disk.md#no-protocol-can-tell).
- A chronicler writes its file after each write to etcd, at most four times a second and at 1 MB/s.
- A node that remembers a cluster keeps out of the founding of another, so that an `init` by mistake puts no log aside. To found anew, remove the data folders.

## What was tested

The witnesses' simulator runs the shipped rules, with a stand-in for the chronicle. Four planted faults are convicted. The system tests empty etcd or put it back under load, with a disk that is old, empty, copied or damaged.

## One silent machine was too many

At first `recover` refused a few homes in most runs that had one machine silent and a move just before the cut. Such a home has no standby, so its survivor is proven by elimination, and that needs to know that no roll call has passed unseen.
A living chronicler notes that its last mark came too soon for one. After a power cut it has no time to, and the file lacks the last marks.

| option | outcome |
| --- | --- |
| Count the writes between the followed mark and the last | Dropped. Counts do not rise with every write, and a staggered cut makes dozens. |
| Go by the beats | Dropped. They stand still while the ledger takes marks. |
| **The log has the time of each mark, and the time until which one is timely** | Kept. A digest ties those to the chronicle that they were true of, so an older file gains nothing by them. |
