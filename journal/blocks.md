# A list in blocks, and why it was rejected

## The problem

An entry of today's list is a slot of its own, so each needs a hint, a search reads the index and then the slots, and a crowd needs fans. If the entries of a range of keys shared a block, one read would give all their links.
We designed that list, checked the design in a model, and built most of it on 45e9a01.

**It halves the round trips, and is 1.5 times as fast on `harlow.toml` on one machine. But it moves more bytes, is a third slower on `storm.toml` and over TCP, and collapses on the busiest list.**
Bytes and heat are just [what fails on a network](heat.md), and it would have replaced 18,000 lines. So we kept today's list.

[patches/blocks.patch](patches/blocks.patch) is the prototype, and [patches/blocks-model.patch](patches/blocks-model.patch) the model with its results.

## The design

A list is a Harris list of *segments*, each with a fixed range of keys. A segment is usually one block of 2.9 KB, with 31 *cells* that form a Harris list too. The index has one hint for each segment.

| step | how |
| --- | --- |
| A *look* | One round trip reads a block on both copies, and the mirror's links twice. If both passes agree they are a snapshot. |
| Insert | Claim a few random cells blindly, and look. Then write the cell and CAS its predecessor. Two round trips. |
| Cancel by handle | Mark the cell's link. One round trip. |
| Reuse | A cell that is marked and unreachable is freed at once. Versions keep late CASes out, so it needs no era. |
| Split, merge, repair | Close the block on both copies, *seal* it with a CAS of the bitmap of its live cells, and commit new segments by a mark on its `next`. Anybody may take any step. |
| Walk | Read the hints, and then all their blocks at once. |
| A hot price | A *sliced* segment has up to 256 blocks with 64 heads each, one for each slice of time. Inserts write their keys into a *guest book*, since the cells show only those who got in. Without it the busiest list melted down. |
| A lost answer | A cancel signs its mark, so it can find out in any era whether it was the one. |

The model interleaved chains word by word, with lost messages, crashes, pauses and failovers. 400,000 schedules with 62 million calls were linearizable, and all 25 planted faults were caught.
It found two faults in the first draft: a cell that was written and never linked must not be released, and a stale hint could make a call loop.

These are the model's round trips for an insert at 15 ms, as mean / p99. They leave out deadlines, bursts and the index's upkeep, and were tuned on this traffic. *Hashed* chooses the head by the key's hash. That is cheapest, but is no longer one sorted chain.

| | today | plain blocks | sliced | hashed |
| --- | --- | --- | --- | --- |
| the busiest list | 6.6 / 26 | 20 / 61 | 3.6 / 12 | 2.8 / 9 |
| the hundredth | 5.2 / 21 | 7.9 / 54 | 3.6 / 12 | 2.7 / 8 |
| one price, 280 orders in a round trip | | 26 / 63 | 2.8 / 7 | 2.7 / 6 |
| the same, with clocks 500 ms off | | | 3.6 / 28 | 2.6 / 6 |
| 4,000 at once into an empty list | a tenth fail | | 18 to 21 / 43 | 10 to 21 / 40 |

| the whole floor, for an update | round trips | messages | KB | KB more for fills | bytes a walked entry | bytes of memory an entry |
| --- | --- | --- | --- | --- | --- | --- |
| today, on a fast link | 4.2 | 8 | 2.6 | included | 150 | 96 |
| sliced, 100 µs | 2.1 | 4.4 | 3.0 | 3.3 | 303 | 265 |
| sliced, 15 ms | 2.7 | 5.5 | 4.5 | 1.3 | 271 | 254 |
| hashed, 15 ms | 2.1 | 4.3 | 2.7 | 1.1 | 225 | 227 |

The design left these open. `first` read 19 KB to 1.2 MB behind abandoned slices. A paused builder holds up its range for about 13 round trips, whereas today a paused client holds up nobody. A sliced segment lies in one home, and with nodes
of 100 MB/s an insert took 4.7 / 33. And a cancel can need free memory.

## The prototype

It has both copies, splits, merges, reuse, an index made of blocks, and empty blocks laid ahead at hot prices, on the real batcher and transports. It has no sliced segments, failover, sweep or takeover of a split, and so is not lock-free.
*Settled* has 29 entries to a block, and pays for the design's extra words. *Large* has 61, and does not. These are three runs each of 2 to 4 s, on 32 virtual Zen 3 cores, where equal runs differed by a third. None had a wrong answer.

| | today | settled |
| --- | --- | --- |
| `harlow.toml`, M updates/s | 0.63, 1.03, 1.13 | 1.19, 1.52, 1.73 |
| its walks, M entries/s | 3.7, 5.6, 6.5 | 10.5, 10.3, 10.7 |
| its p99 when 1M are offered, ms | 747, 143, 155 | 2.5, 2.3, 2.2 |
| flat out on shared memory, M/s | 3.83, 4.46, 4.81 | 5.64, 5.71, 5.44 |
| flat out on TCP, M/s; p99 | 1.57, 1.78, 1.75; 28 ms | 1.23, 1.23, 1.19; 164 ms |
| `storm.toml`, k/s | 804, 944, 845 | 556, 540, 534 |
| walks flat out, M entries/s | 82, 95, 90 | 114, 142, 112 |

| for an update | today | settled | large |
| --- | --- | --- | --- |
| instructions: packed; in a crowd | 10,400; 18,300 | 5,700; 10,500 | 5,900; 10,300 |
| flat out: round trips; KB | 3.67; 2.0 | 2.33; 2.6 | 2.10; 3.0 |
| Harlow at 1M: an insert's round trips; messages; KB | 4.5; 7.0; 2.6 | 3.26; 4.7; 3.0 | 2.91; 4.4; 3.7 |
| Harlow at 2M: the same | 5.3; 7.1; 3.2 | 3.4; 5.1; 4.0 | 2.9; 4.9; 5.9 |
| bytes a walked entry, in Harlow | 130 to 155 | 192 to 228 | 131 to 149 |

We had expected two round trips for an insert and one for a cancel. But a quarter of blind claims found no cell, a seventh of looks were at a stale block, and only 57% of cancels found their link unchanged.
In overload rivals read a whole block again at one node, so an update gets dearer as the queue grows: an insert's p99 was 31 round trips, against today's 14.

In [the wind tunnel](wind-tunnel.md), at 20 ms and untuned, half of an insert's round trips were waits for a builder:

| | errors | p99 | inserts | KB an update | entries a round trip |
| --- | --- | --- | --- | --- | --- |
| the busiest list, two seeds | 52,644; 32,131 | 87 | about 30 / 92 | 29; 25 | 193; 207 |
| a third of the floor, for 3 s | 488 | 44 | 7.3 / 55 | 8.5 | 322 |

### What each change gained

| change | effect |
| --- | --- |
| Reusing cells at once, and not after an era | A quarter of the floor did about 500k updates/s, against 253k to 320k. |
| On `storm.toml`: plain splits; blocks cut by time; those laid ahead | 148k; 266k; 652k to 700k |
| At most two calls of a client keep trying at a crowded block | On TCP, 6.6 round trips became 3.4, and 553k became 738k. |
| Nodes write long replies past the cache | +7% flat out, and nothing on Harlow |
| Reading replies in place | Nothing |
| Sending past the batcher | 15% fewer instructions and no gain. With few processes it lost a quarter. |
| No second pass over the links, which is unsound | 5.8M became 6.3M, once. |
| Blind claims of 16 cells | A fifth fewer misses, but four rivals then take a whole block. |
| All roles on every core, with short turns | Settled fell to 1.1M to 1.3M, though the median wait fell from about 50 ms to 7. Large, with replies read in place and sent past the batcher, had the best runs: 1.62M to 1.85M. |
| Nodes sleep when idle; clients nap | 195k; 283k, against 525k |

### The roofline

A context switch took 2.2 µs, a lone cache miss 152 ns, and a line of a cold copy 9 ns. An update with its five walked entries then needs 9.1 µs of gateways, 5.0 of nodes and 0.9 of checkers, and 31 cores have 15.5 µs for each of 2M a second.
So a perfect balance would just reach 2.05M. Harlow bursts to 3M, and would want about 48 such cores.

## If somebody takes it up again

Build sliced segments and takeover first, and demand that `storm.toml` and TCP match today's. Two parts could stand alone: the signature in a cancel's mark, and reuse without an era.
