# Parcels

**The question, which only separate machines can answer.** If long envelopes are packed from end to end, how much of the node's thread does that free, and what does it cost in bytes on the links?
On one machine nothing is packed, and a byte costs a link next to nothing. Sixteen nodes are the fewest whose grid sends most messages over two links.

**The problem.** [On 64 machines](where-the-time-goes.md) a node's thread was 88% busy, and a third of that was [packing](packing.md). Each link packed what it carried, so a node packed for its own clients, and unpacked and packed again for others.

**The answer.** The node's thread has a fifth less user time, and the median wait is about an eighth shorter. The links carry up to a tenth more.

## The design

A client packs each message of 128 bytes or more, and the target packs each such reply. The links pack only the header of such an envelope, and copy the rest.
Short envelopes are packed by the links as before, since most of what they save comes from the route's history, which a parcel cannot use: an envelope may be lost.
The client's own link to its entry now carries packed bytes too, which spares the cipher at both ends.

| not chosen | why |
| --- | --- |
| No packing where the link is not full | The tunnel of these machines takes more of a core for a byte than packing does. Not measured anew. |
| Everything from end to end | An [earlier prototype](packing.md#the-sample) made requests only 1.8 times smaller that way. |
| The relay on [several threads](desks.md) | It would not lessen the work, and these machines have four cores for eight busy threads. |

## On 16 machines

Each has 4 cores and traded its share of `harlow.toml` for 12 s. The switch is in [the patch](patches/wire-switches.patch). No run had a wrong answer. Times are in ms, and the rest is of the median machine.

| order | shape | parcels | a step | median | p99 | errors | the node's thread: user, kernel; packing's share | MB/s: links, loopback |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | grid | no | 25 | 51 | 331 | 2 | | 25.9, 70 |
| 6 | grid | no | 29 | 61 | 348 | 0 | 0.35, 0.20; 24% | 24.4, 68 |
| 8 | grid | no | 27 | 56 | 323 | 0 | 0.35, 0.20; 26% | 24.0, 67 |
| 2 | grid | **yes** | 23 | 47 | 294 | 0 | | 25.1, 47 |
| 5 | grid | **yes** | 27 | 53 | 428 | 37 | 0.28, 0.20; 14% | 27.9, 49 |
| 7 | grid | **yes** | 22 | 48 | 256 | 0 | 0.28, 0.21; 15% | 26.1, 48 |
| 3 | row | no | 28 | 45 | 663 | 585 | | 18.1, 64 |
| 4 | row | **yes** | 16 | 36 | 172 | 0 | | 16.1, 38 |

In run 5 one machine lost 1.8 cores to its host, and run 3 had four suspicions, so the row's pair says little. The two gateways of a machine pay 0.02 of a core more.
The observer failed in the first four runs, since it expects the program to be called `farlist`.

What is left of the node's packing is its own replies, and the short envelopes. The kernel is now the largest part: a machine sends 20,000 packets a second over loopback, and 5,000 over its links.
