# Forgetting is not consent

## The problem

[The witnesses](witnesses.md) counted a seat that had ended as if it agreed. But ends are recorded in the very etcd that is in doubt, and an orderly stop threw its ledger away.
Testers made a restored etcd count in four ways ([more](bugs/retire-makes-old-etcd-count.md)). The same lost ledgers left clusters stopped ([more](bugs/stops-cost-the-quorum.md)).

## Options

| option | outcome |
| --- | --- |
| No end counts without a majority | Not built at first, since the last of three machines could then never serve its lists. Now [the rule](#one-rule), with the operator's word as the way out. |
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
| **A rebooted node retires its last process,** by the code of `retire` | Kept, if a quorum lacks that vote, a majority and its memento agree with etcd, and no home needs that copy. |
| Every heir waits out its predecessor's lease | Dropped. Each crash would cost 5.5 s more. It waits only if some home has no current copy elsewhere. |

## What it costs

- While one of three machines is stopped, the others' beats go through etcd, as they do while one is silent. So calls stop if etcd goes too. Draining or retiring the stopped node ends that.
- Two partners that crash together come back 5.5 s later.
- A stopped node leaves 192 KiB in /dev/shm, until its next start or a reboot.
- None of it is on the path of a call.

## One rule

A *vigil* used to stand in for the majority: one node that had read etcd without a gap of 5 s. It needed the time of day, was mended three times, and still [left three ways to a wrong answer](bugs/votes-given-up-without-a-majority.md).
Now a vote whose ledger cannot be read is given up only with a majority, or on the operator's word (V2).

| option | outcome |
| --- | --- |
| **A majority, or `--trust-etcd`** | Kept. The vigil, the copy of the mark in a folder, and the heir's count of lost votes are deleted. |
| Only `--give-up-data` as the word | Dropped. Every last machine would then lose the guard of its last copies. That option implies the new one. |
| Half will do for a rebooted node's heir, since half meet every majority | Not built. One of two machines would come back unaided. But the half may have been retired unawares, by an operator or by the heir of a copied disk, and only the vigil could tell. |
| Asking once, before the fence | Wrong. Two retirements at once each had a majority with the other's victim. So the question comes after the fence, and fenced seats do not count. |

**Why it is enough.** Take the seats of one council that are given up so. The last to be asked about saw a majority of others that were neither fenced nor awaited by an heir. So these seats are a minority, the rest are a majority,
and C5 comes into force through none of them. Every write that counts has then been heard by a majority, and C3 holds.

**Orderly stops** do bring C5 into force, and their ledgers come back. [That was a fourth way](bugs/heirs-vouch-for-an-old-etcd.md), and V4 ends it.

**It costs** a command wherever half of the machines lose power, also one of two. That ended once [votes were on disk](votes-on-disk.md), which also replaced the memento and the heir that retires.

## No protocol can tell

Take machines A, B and C, and a backup of etcd. In the first run A and B pause, the operator retires them with `--trust-etcd`, C goes on with newcomers, and then etcd is restored, A and B wake, and all others fall silent.
In the second run A and B pause, C dies, and etcd is away for as long. No retirement has reached A or B, so they and etcd hold the same bits in both runs. In the second they must serve, since one machine's failure blocks nobody (P11).
So they serve in the first, from old memory. Only a write that etcd cannot lose would tell, and etcd is what has gone back.

If the word is given beside an etcd that has already gone back, the survivor and etcd hold the same bits as if nothing had been written since the backup. Then P57 lets it serve.

If every seat has stopped in order, writes that count meanwhile are heard by no ledger. The heirs then see the same with and without them, and a cluster that was stopped whole must be able to start.
Every node with a seat is empty by then.
