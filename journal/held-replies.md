# Held replies

## The problem

[Witnesses](witnesses.md) heard of a node five times a second. What it acknowledged in between was known only to itself and the client, so [a restore could undo it](bugs/recent-snapshot.md).
The partner cannot decide either: if the two copies differ, each value may have been the acknowledged one.

## Options

| option | outcome |
| --- | --- |
| A new beat for each challenge | Not built. It misses whatever a busy connection writes. |
| Clients state how far the node had come | Not built. The client that knows may have ended, and others may ask first. |
| A challenge before a standby is taken | Not built. It mends only the island's failovers. |
| **No reply leaves before most witnesses have heard of it** (G7, L7) | Kept. It needs no clock. Reads are held too, and the server still sees only verbs. |
| A beat for each batch, in place of a second word | Dropped on paper. The count would overflow in days. And a count that rises without the record could overtake a twin's in the record. |
| Every batch goes through etcd while half of the witnesses are missing | Safer, but not kept. One dead machine of three would put a write to etcd's disk into every round trip, and each election would stop all calls. |
| Half of the witnesses suffice as soon as the others are late | Unsafe. A witness that is 3 ms late before a restore, and the other after it, would do. |
| **Half suffice once they have carried a new beat with the record** (L8) | Kept. A snapshot from before that is outrun in the record. |
| Those deputies must also agree to their own end | Safer, but not kept. Three machines that die in turn would stop for good, against P44. |
| A vote of the record every few seconds | Dropped. It counts as history, so every backup of etcd would be out of date at once. |
| **A beat is logged in etcd, without a trace** (L9) | Kept, for nodes that are restored with their witnesses. |

Challenges and leases stay. They are what stops a node that has deputies, or no witnesses left.

## What it costs

On a quiet machine of 32 cores, over TCP and etcd, 3b0f8eb against 4a8344f, alternately. Each floor ran for 6 s with 5,000 instruments and no checkers, and none had an error.
Four of the six runs timed out in a further row, so their clusters may have lingered into the next.

| | before | after |
| --- | --- | --- |
| thousand updates/s flat out, 8 nodes and 16 gateways | 1293, 1383, 1423 | 666, 740, 697 |
| p50 at 2,000 updates/s, µs | 158, 120, 135 | 631, 598, 582 |
| its p99, µs | 1130, 868, 1049 | 2064, 1999, 1737 |
| longest wait at 50,000 updates/s while one of five dies, ms | 7, 7, 7 | 30, 28, 21 |
| while one of three freezes | 13, 8, 8 | 86, 56, 81 |
| thousand updates/s after one of three has died | 529, 468, 515 | 375, 430, 434 |

A try at measuring "every batch goes through etcd" failed: its batches almost surely did not. So that option's cost is only argued.

- Every round trip to a node includes one to its witnesses. Clusters on shared memory or with the embedded directory pay nothing.
- When one of three machines falls silent, the other two answer nothing until each has made one write to etcd. If etcd's leader has died with it, that takes an election: a tester saw 1.2 to 2.7 s, against under 30 ms before.
  Deputies could do without the record when that is late too. A frozen pair of three would then answer again after it was retired, so they do that only for a witness
  whose address refuses connections. Without that exception, a crash while etcd was away stopped all calls at once, against P61.
- A node that lacks its quorum stops at once, and no longer after 5 s.
- Each node reads etcd once more for each tending of its seats, and writes to it at most every 2 s.
- A ledger has 128 KiB, and not 64.

## What is left

- **The deputies forget too.** C is cut off from A, which trades beside B. A is restored by less than two beats, and now reaches only C and etcd. Those see just what they would see if B had died as C came back,
  which the cluster must outlast. Only a write to etcd for each batch could tell the two apart. A clone that reaches only C is the same case, and so is an island of A and B that is frozen while they lack C, or whose calls to C are then refused and not dropped.
- **Most witnesses go back with the node.** They see just what they saw before, and must trade on without etcd (P61). So only a later look at etcd can stop them, and only if that finds a beat which they have not made again.
  A new connection [waits for such a look](bugs/restored-together.md), which narrows the case. Since then any beat that they have not written [stops them](bugs/restored-nodes-erased-the-evidence.md), and [a vmclock](bugs/reloaded-machines.md) ends both cases.
- A notch has 19 random bits. A node that is put back by exactly one batch passes once in half a million times.
