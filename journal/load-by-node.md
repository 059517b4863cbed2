# Where the load falls

**The problem.** On machines each node's one thread is nearly full. We supposed that a hot list makes one node the limit, and meant to spread lists and to balance homes by their traffic.

## What we measured

Each figure is one run, and is the busiest node over the mean. The tunnel's bytes were counted by a scratch decoder of its messages.

| | messages | verbs or bytes | bytes within 100 ms: median, most |
| --- | --- | --- | --- |
| 8 nodes on TCP with etcd, flat out, on four cores | 1.09 | 1.08 | |
| the same with walks | 1.02 | 1.02 | |
| the tunnel, 32 nodes, `--share 0.16` | 1.04 | 1.09 | 1.14, 1.24 |
| the tunnel, 32 nodes, `--busiest 2` | 1.15 | 1.28 | 1.73, 2.24 |

**The guess was wrong: placement is nearly even by construction.** Fans, the pages of large lists and the slots of hot prices already go to random homes. The nodes are all full, and only a cheaper message helps.

| share of the bytes | chains' headers and notes | slots: read, written | fans: read, written | pages: read, written | on mirrors |
| --- | --- | --- | --- | --- | --- |
| the share | 14% | 15, 6% | 21, 15% | 28, 2% | 72% |
| the busiest two | 13% | 18, 5% | 31, 9% | 23, 1% | 77% |

What makes a node the busiest is **one leaf,** that of a best price. Hints are read from the mirror alone, and the hottest such home took 0.29 of a mean node's bytes over four seconds.
It changes whenever the price moves or the leaf splits. Next come reads of slots in the homes of the two heads, at 0.13 each.

## What was not built

- **Moving homes by their traffic.** A hot leaf stays so for less time than a move takes.
- **Reading hints from either copy** would halve a leaf's heat. But the primary's hints are up to 20 ms late, which is when a hot leaf's are worthless, and sending them sooner costs a message each. Reading less of the leaf would save bytes everywhere.
- **Evening out mirrors.** A new home's primary is chosen to that end, and a move makes only primaries. A node that has come back therefore has half of its share of the bytes, and each of N others about 0.5/N too much.

**But that adds up.** Every failover and every move makes the copy that stays a mirror. In the planner's model, with 72% of the bytes on mirrors, one rolling restart leaves the busiest node with this much of the mean. Each is the range of three seeds.

| machines | 4 | 8 | 16 | 32 |
| --- | --- | --- | --- | --- |
| as it is | 1.33 to 1.35 | 1.32 to 1.36 | 1.21 to 1.22 | 1.20 to 1.21 |
| [moves take the homes that even the mirrors out](patches/even-mirrors.patch) | 1.22 to 1.24 | 1.30 to 1.34 | 1.22 to 1.28 | 1.21 to 1.23 |
| that, and they no longer prefer a standby that is in place | 1.15 | 1.18 to 1.26 | 1.18 to 1.25 | 1.11 to 1.13 |

Neither was kept: the moves that are due anyway have too little choice. The cure is a renewal in which the two copies change roles, with no copying. It must first finish every CAS that has reached only the mirror, so it is a new protocol.

A node that is so busy that it lags is [relieved like any slow one](slow-nodes.md).

## Two gateways beside the sweep

Eight nodes of 1 GiB on links of 1 Gbit/s once gave two gateways 4,169 of their 6,000 calls a second, and the sweep was blamed again. It sends 3 to 5 MB/s, and nodes of 128 MiB do hardly better.
The gateways keep 32 calls open, and so need a call to take under 5.3 ms. On 4,000 nearly empty lists one takes 5.6 round trips at first and 4.1 later, background work included.
On four cores a held round trip took 1.2 ms, since each node spent 0.35 of a core on about 3,000 messages a second and their votes. Three runs gave 5,511, 5,346 and 5,777.
