# Forgetting is not consent

## The problem

[The witnesses](witnesses.md) counted a seat that had ended as if it agreed. But ends are recorded in the very etcd that is in doubt, and an orderly stop threw its ledger away.
Testers made a restored etcd count in four ways ([more](bugs/retire-makes-old-etcd-count.md)). The same lost ledgers left clusters stopped ([more](bugs/stops-cost-the-quorum.md)).

## Options

| option | outcome |
| --- | --- |
| No end counts without a majority | Not built. The last of three machines could then never serve its lists. |
| The ledger on a disk, synced for each mark | Not built. A restored or cloned disk may never vouch, so it would give no votes. |
| **The mark on a disk, a moment later** | Kept, as the *memento*. It was left out at first, [wrongly](bugs/reboot-makes-old-etcd-count.md). |
| **A node that knows better writes that into the old etcd** (C7) | Kept. It needs no seat, so it covers machines that joined after the backup. |
| No answer counts once all seats have ended | Too strict. Janitors could no longer record that a cluster whose nodes had all stopped was lost. Only a process that has seen nothing is refused. |
| Disowning by an ordinary write | Dropped while reading. Whoever then read the old state would refuse the true disk. The record now leaves no trace. |
| Disowning for any write that a process has seen | Dropped. A process that had read a fork would disown the true disk. Only a write that has counted will do. |
| **An orderly stop leaves its ledger,** which answers under its earlier processes' names (G6) | Kept. A restart then changes nothing about what is remembered. |
| A ledger answers under its own id, whichever process serves it | Dropped. A machine restored to an earlier process would vote. The ledger lists its last 64 processes instead. |
| A stopped witness is dropped, and counts again when it is back | Unsafe. {B} and {A, the record} would both be quorums. So among three machines the seat is kept, and counts as ended meanwhile. |
| A rebooted node's seat is excused, and its memory is not given up | Not built. It is a third state of a seat, which every count would have to know. |
| **A rebooted node retires its last process,** by the code of `retire` | Kept, if a quorum lacks that vote, its memento and a seat in a vigil agree with etcd, and no home needs that copy. |
| Every heir waits out its predecessor's lease | Dropped. Each crash would cost 5.5 s more. It waits only if some home has no current copy elsewhere. |

## What it costs

- While one of three machines is stopped, the others' beats go through etcd, as they do while one is silent. So calls stop if etcd goes too. Draining or retiring the stopped node ends that.
- Two partners that crash together come back 5.5 s later.
- A stopped node leaves 192 KiB in /dev/shm, until its next start or a reboot.
- None of it is on the path of a call.

## What is left

- **A majority of the council is retired while it lives, and etcd then goes back to before that.** The retired see just what they would see if the others had died, which they must outlast. They stop once they reach a ledger with their fence,
  or a node that knows better reaches etcd, which it tries twice a second. If that ledger's machine has rebooted, they can answer in between. `Limits.DISABLED_RetirementThatNoMajority*` shows the case in which nobody is reached.
  No rule can close this and keep two promises. P57 lets the last of three retire two that are silent, and it cannot tell dead from paused. P11 lets two of three go on without the third, also after a pause and an outage of etcd.
  In the second case the two see bit for bit what they see after the first and a restore. Demanding `--give-up-data` of every last machine would only move the blame, and would switch off the guard of the last copies there.
- **Fewer than half of the council remember,** and none of those is in a vigil. It then takes `retire --give-up-data` ([more](bugs/retire-without-a-voucher.md)), which still makes an old etcd count unless somebody knows better.
- A fence now does without witnesses that are gone for good. Retired ones may live on, and vote on an island. Two nodes could serve a home there only after `--give-up-data`. That is only argued.
- A backup or a snapshot from the second between two nodes' orderly ends and the passing of their seats could find a majority in their heirs. That is only argued too.
