# Witnesses: nodes and an etcd that go back in time

## The problem

Three known issues gave wrong answers, and this journal had called each of them unfixable:

| what happened | measured at 45e9a01 |
| --- | --- |
| Two nodes that were only cut off were retired ([more](bugs/superseded-pair.md)). | 85 of 120 answers were wrong or `lost`. |
| A node was put back to a snapshot of itself, or cloned ([more](bugs/twins.md)). | 78 of 120 were wrong. |
| etcd was restored from an old disk ([more](bugs/old-etcd-believed.md)). | Up to 120 of 120 were wrong. |

The wrong guess was to look for the proof in the stale party itself, in its address or in its fence keys. Each such proof (sponsors, R20, R21) got a further rule whenever
a tester found the next hole. The stale party cannot know. But a majority of other machines can remember how far it had come, in words that they keep by the same three verbs.

## What was built

Leases for the nodes ([lease.h](../src/membership/lease.h)), and a council for etcd ([council.h](../src/directory/council.h)). An exhaustive model of 13 small configurations came first, with
up to 1.7 million states. It found all safe, and 13 more broken that each lacked one rule. The shipped code runs in [a simulator of its own](witnesses-simulator.md).
Sponsors, errands, R20 and R21 are deleted. [recover](recover.md) and [the orderly stop](bugs/rolling-restart.md) build on this.

## Options

| option | outcome |
| --- | --- |
| A lease renewed in etcd alone | Not built. Trading would stop with etcd, and a restored etcd would renew a retired node. |
| Renewal through etcd *or* a majority | Broken in the model in 8 steps. The two quorums do not meet, so each twin takes one. |
| A plain majority of machines, the node's own included | Broken in 7 steps. Its own vote is restored with it. |
| **More than half of the witnesses, or half and the record** | Kept. A sound cluster writes nothing to etcd. |
| A lease without challenges | Not enough. A restored machine's clock goes back, so it would serve for up to 5 s. |
| Comparing minimum eras with the partner | Argued against: a failover reads one copy, just when there is no partner. |
| New nodes beat in etcd until they have witnesses | 200 nodes that started together kept etcd too busy to take their witnesses. They now choose first. |
| A change of witnesses that is called off if its first round fails | Unsafe, by reading: a twin could complete it, and the two would have quorums that do not meet. The model had no such step. |
| A change that needs the record's vote for every beat until it is complete | An etcd that took no writes would then have stopped the node. Both quorums suffice meanwhile. |
| Draining nodes give up their seats | Built and taken out. The council of five became four, and a client that reached three machines could no longer repair. |

### Three machines that die in turn

A is killed, the mirrors are rebuilt on B and C, and then B is killed as A is started again. With a seat for each *process*, that stopped the cluster for good: only C remembered anything.

The first guess was that `status` called the next death safe too early. It does wait for the seats now, but that was not the cause, since no seating of two machines survives one of them.

Keeping A's seat vacant for its next, empty process is unsafe. Let A' take it beside B while C is cut off, let A' reboot and etcd be restored, and cut off B in place of C. Then A'', C and the old
etcd see just what they would see in the good case. So somebody on A must remember. The ledger now lies in the lock's file, and a seat belongs to the ledger. After a crash the next process takes it over.
After a *reboot* the argument stands, and the cluster waits for B or for `retire`. A ledger on a disk would cover that too, at an fsync for each mark. It was not built.

That alone was not enough: a node that started beside a dead machine took only the living one as its witness. It now takes the dead one as well.

The promises' check still stalled so, with seed 737520. A witness on the same kernel had seen A's process end, and had recorded that, which gives up A's ledger. The council shrank to B and C, and B died before A' had a seat.
That check gives each node its own pids, so the witness probably saw the end only because the kernel had reused a pid namespace's number. Nodes that do share their pids always stalled. Now no neighbour records an end that would leave
a council of two. If it sees a second end, it records both, so the last machine still serves reads at once. `test_quorums.py` has both cases, and the first fails without the mend.
A reboot still gives up the ledger, and so did an orderly stop [at first](forgetting.md). The price is that a seen crash now counts as a silence: among three machines, calls stop if etcd goes too.
The first version counted registered machines and not seats. A tester showed that two of four which crashed at once were then never recorded, and stopped the rest.

### Nodes that crash with their witnesses

If three of four processes crashed, each successor waited for witnesses that waited for it, though all ledgers were intact. Letting a successor serve the old ledger while it waits was the
first idea. But one such vote and the record are a quorum, so two clones would vouch for each other. The ledgers' beats now go into etcd, as [testimonies](../src/membership/testimony.h),
which count only if every silent witness has given one since the reader first looked. To fool that, all of a node's witnesses must be cloned with it or be cut off from it.

At first a testimony was given at once. Clones of all three machines, which reached only etcd, then deposed healthy originals in 7 of 7 runs, and all copies of some homes in 6, before the roll call could be answered.
So an heir now gives and takes testimonies only once its roll call has gone unanswered for two seconds.

### What `status` counts

Operators and scripts wait for `homes_without_mirror` to be 0 before the next machine may fail. Seats pass on in one or two seconds, which can be later than the mirrors. A new field alone would have broken
that documented wait. So `status` waits two seconds for the seats, and after that counts every home. `survives_next_failure` is the exact answer.

## What it costs

On a quiet machine of 32 cores, over TCP and etcd, 45e9a01 against 91e6072, alternately. Each cell has all three runs.

| | before | after |
| --- | --- | --- |
| updates/s flat out, 8 nodes | 1.70M, 1.83M, 1.81M | 1.77M, 1.83M, 1.80M |
| p50 of a client that makes 2.5 calls a second, ms | 0.41, 0.34, 0.39 | 0.41, 0.40, 0.41 |
| its p99, ms | 1.3, 1.3, 1.5 | 2.0, 2.1, 3.3 |
| longest wait at 50,000 updates/s while one of five dies, ms | 10, 13, 12 | 14, 10, 12 |
| while one of five freezes | 24, 70, 53 | 92, 31, 22 |
| while one of three dies | 30, 12, 14 | 20, 23, 15 |
| while one of three freezes | 39, 55, 47 | 160, 100, 96 |

The last row looked like a cost of the challenges. Six more runs of each, with only the freezes, did not bear that out: 85, 114, 33, 128, 40 and 37 ms before, and 132, 44, 47, 36, 35 and 33 after.
Those waits are of the second freeze of one node, for which B14 lengthens the timeout.

## What is left

- Beats count time, and so missed a recent restore. [Held replies](held-replies.md) mend that.
- **Nearly all machines are gone for good.** Those that are left cannot tell that from a partition, so nothing can be retired. Few lists outlive that. Machines that only [reboot](bugs/most-machines-reboot.md) come back.
- **A write to an old etcd that needs no hearing,** such as a roll call, begins a fork. A client that reads it refuses the true disks. A node [turns back](bugs/node-keeps-to-a-fork.md).
- **With three machines and one silent, a challenge takes about four requests to etcd.** At 60 ms for each, an idle client's first call took 0.6 s. At 120 ms its calls failed.
- A `retire` that was made without the council's majority [can be undone](forgetting.md#what-is-left) if etcd then goes back. A clone that is started within a beat can serve a busy client until its lease ends.
- A janitor that starts while the council lacks its majority exits, and relies on its service manager.
- `status` goes by what it reaches itself. A node that cannot dial out has no lease, and shows as `down` without a reason.
- Every node has its own lease and lists the nodes by itself. 200 nodes took one core for that in the prototype, against 0.1. With hundreds on a few machines, one lease for each machine would do.
- Relays still knock (Y2), although a twin now answers nothing, and the roll call still goes through etcd, although beats that stand still could replace it.
- A home still gives up its standby before it has the next, so [a paused repairer](bugs/repairer-holds-others-up.md) can hold others up for more than 50 ms.
