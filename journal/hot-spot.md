# The hot spot

*This is the first design. [stones.md](stones.md) has what replaced it, and lanes are gone.*

Orders join the end of the best price, so on a busy list they all want the same link. A link takes one
change every two round trips. At 2 µs that matters only in a storm. At 2 ms, the busiest list of
harlow.toml at 320,000 updates a second gets five orders at its best price in each round trip, and
those orders are the p99 of the whole floor.

**What we chose.** One chain stays the default. After a lost CAS an insert goes on from the winner, which
it reads in the round trip that helps it, and hints at a busy end are published at once. There is no
backoff. Lanes are an option, and the only candidate that shortened the
wait on a slow link.

## Getting one chain to work

| storm.toml | updates/s | round trips an insert |
| --- | --- | --- |
| First version, on a shared machine. Every publisher that met a full leaf tried to split it, and hints were dropped. | 25k | 34 |
| One elected splitter; a leaf's last fifth kept for the ends of price levels, which are published at once | 286k | 13 |
| The same on a quiet 32-core machine: p99 5.8 ms, 2.4 lost CASes an insert. One gateway alone does 79k. | 284k | 19 |
| There, with processes bound to cores | 197k | |

## The candidates

| candidate | commit | fate |
| --- | --- | --- |
| Go on from the winner | | the default |
| Backoff: sleep a random time below a bound that doubles from 2 round trips to a cap. If the bound is over 2, search afresh. | 7e69766 | taken out in 0b6fd10 |
| Lanes: a book as k lists, chosen by the key's hash and merged by the walk | d6af299, the prototype | an option since 56fcc62 |
| Rewrite the draft in the helping round, when the rival probably comes after it | 2c1fb3d | taken out in 8c8ab5a |
| Let the middle key of a gap go first | f7df8b3 | taken out in e9514a8 |
| Splice one gateway's adjacent inserts with one CAS | not built | A storm gateway has one insert in flight. Among 400 gateways, two adjacent orders come from the same one once in 400 times. |
| Combining through announcement words | not built | |

Runs were on 20 cores of a shared machine that was often overloaded, with 4 nodes and 2 checkers,
over shm with 2 µs or 2 ms injected (`up --latency-us`). Each measured 2 s with a fresh seed, and the
candidates took turns. A cell holds all three runs, or one number if they agree. No run gave a wrong
answer or leaked a slot. Trust the counts more than the times.

### storm.toml at 2 ms: 100 gateways, 2,000 entries

| | updates/s | p99, ms | round trips an insert | their p99 | lost CASes | hops |
| --- | --- | --- | --- | --- | --- | --- |
| winner | 2.7k | 100, 98, 103 | 33, 33, 34 | 52, 50, 53 | 10.4, 10.7, 11.2 | 5.3, 4.9, 5.0 |
| backoff, cap 2 | 3.2k, 3.1k, 3.0k | 105, 108, 112 | 22 | 43, 45, 44 | 6.2, 6.2, 6.1 | 3.0, 3.0, 3.1 |
| backoff, cap 16 | 2.8k | 151, 159, 153 | 21 | 47, 49, 46 | 3.2, 3.3, 3.2 | 4.0, 4.0, 4.1 |
| 8 lanes | 5.3k, 5.4k, 5.3k | 52, 51, 59 | 15, 15, 14 | 28, 27, 27 | 4.1, 4.0, 3.6 | 2.1, 2.1, 2.0 |

### packed.toml at 2 ms: 12 gateways, 320,000 updates/s, lists of 10 to 20,000

With `books.lanes=8`, the book of rank r has 8 / r lanes, rounded up. Only 14 of 10,000 books have several.

| | p99, ms | round trips an insert | their p99 | lost CASes | hops | entries walked a round trip |
| --- | --- | --- | --- | --- | --- | --- |
| winner | 89, 92, 91 | 8.0, 8.1, 8.1 | 51, 53, 53 | 1.4, 1.5, 1.5 | 0.7 | 78, 73, 78 |
| backoff, cap 2 | 92, 90, 92 | 7.3 | 43, 42, 42 | 1.0 | 0.6 | 87, 102, 98 |
| backoff, cap 16 | 132, 127, 127 | 7.4, 7.3, 7.3 | 44, 42, 42 | 0.7 | 0.7 | 98, 108, 93 |
| 8 lanes | 212\*, 38, 38 | 9.4\*, 5.7, 5.7 | 32\*, 21, 21 | 0.6, 0.5, 0.5 | 0.6, 0.4, 0.4 | 174, 178, 178 |

### storm.toml at 2 µs: 200 gateways

| | updates/s | p99, ms | round trips an insert | lost CASes | hops |
| --- | --- | --- | --- | --- | --- |
| winner | 298k, 445k, 139k | 2.7, 2.1, 7.5 | 15, 14, 19 | 2.0, 1.6, 2.9 | 4.5, 3.6, 5.1 |
| backoff, cap 2 | 176k, 404k, 229k | 5.7, 2.3, 12.3 | 14, 14, 13 | 2.2, 2.2, 1.9 | 2.8, 3.2, 3.3 |
| backoff, cap 16 | 242k, 354k, 83k | 3.8, 2.9, 14.0 | 17, 16, 17 | 2.1, 1.9, 1.7 | 4.0, 3.6, 4.9 |
| 8 lanes | 398k, 514k, 455k | 2.7, 1.6, 3.8 | 11, 10, 9 | 1.7, 1.4, 1.1 | 1.8, 1.7, 1.7 |

An earlier run of the lanes' prototype made only 135k, with a p99 of 16.5 ms, against 306k for one chain.

### packed.toml at 2 µs: 10 gateways, 500,000 updates/s

There is nothing to cure: 4.2 round trips an insert and under 0.01 lost CASes, for all four. Even the
starred runs had at most 4.4 and 0.07.

| | winner | backoff, cap 2 | backoff, cap 16 | 8 lanes |
| --- | --- | --- | --- | --- |
| p99, µs | 51, 67, 40,000\* | 51, 79, 84,000\* | 58, 60, 1,200,000\* | 62, 60, 1,000,000\* |
| entries walked a round trip | 132-136 | 131-134 | 118-134 | 240-245 |

\* The gateways fell behind, we think for want of a core: the median wait rose too.

### harlow.toml at 2 ms: 64 gateways, 320,000 updates/s

The prototype, with 8 lanes for each of the 32 busiest books, took the p99 from 85 to 30 ms and from 49
to 18 round trips, in one pair of runs. By the time we repeated that with the shipped lanes, the
machine had no core to spare, and the waits say little:

| | p99, ms | p99 of an insert's round trips | errors |
| --- | --- | --- | --- |
| winner | 149, 106, 155, 1,032 | 44, 38, 42, 39 | 0 |
| 16 lanes | 948, 805, 268, 266 | 35, 35, 33, 20 | 6, 1, 0, 0 |
| 32 lanes | 34, 94, 520, 1,980 | 14, 20, 30, 23 | 0, 0, 0, 8 |

The fourth runs had only 8 cores. So had one more of packed.toml each, in which the same three had 382, 31
and 524 ms, and 34, 15 and 26 round trips.

Lanes had most of the worst runs and all the errors, whose kind we did not record, though they sent about
as many verbs. We have not ruled out that they do worse when processors are short. **The target of 20 round
trips is missed by one chain, and with lanes it is met in some runs only.**

## Where a hot insert's round trips go

In the slow storm, 33 round trips are 4 for the insert itself, 21 for lost CASes, 5 for hops behind the
hints, and 3 for all else: rewriting the draft, asking the hints again, and stale branches. In packed.toml
the 8.1 are 4, 2.9, 0.7 and 0.5. Splits are in the background. So the losses are what counts, and a loser
cannot do with less than two round trips, since it must learn the winner's key before it tries again.

- **Backoff trades round trips for sleep.** A cap of 2 saves a third of them in the slow storm, finishes
  15% more updates and lowers the median, but leaves the p99 as it was, or a little worse. A cap of 16
  makes the p99 40-60% worse. A lost CAS is not wasted here: it tells the loser which half of the gap is
  its own. A sleeper learns nothing.
- **The guessed rewrite** could save only part of those 3. In the slow storm, the p99 of round trips was
  46, 44 and 42 against 50, 50 and 45; in packed.toml it was 37, 39 and 46 against 37, 43 and 41. That is
  within the noise.
- **Letting the middle go first** came from a guess that rivals retry in the order of their keys, so that
  each winner splits off nothing. Making the lower half wait up to one round trip cut the losses from 7.2
  to 6.0, and raised the p99 from 103 to 116 ms. Up to 0.3 changed nothing. One run each.
- **A wrong guess:** that n rivals finish in about log n rounds. A hundred lose 10 times each, not 7.

Afterwards, on 32 separate machines at 326,000 updates a second, 32 lanes gave a p99 of 73 and 84 ms, or 18
and 20 round trips, against 212 ms for one chain, with no errors ([lanes-at-scale.md](lanes-at-scale.md)). The errors above may
have been the cancels that `mirrored-cas.md` tells of, which were mended in between.

Later still, more lanes proved better than we had guessed, and `floor` now sizes them by a rule. That, and where
lanes stop helping, is in [many-machines.md](many-machines.md#how-many-lanes).

## What lanes cost

Lanes are ordinary lists, so the core, the sweep and repair know nothing of them. An update of one key
costs what it did. Whatever needs the order of the whole book reads every lane. One run each, with one
gateway on storm.toml's list, and every cancel a fill:

| lanes | 1 | 8 | 32 |
| --- | --- | --- | --- |
| a fill (`first`, then cancel): round trips | 8.4 | 8.1 | 8.1 |
| verbs an update | 354 | 401 | 567 |
| a walk of the best 100: verbs an entry | 23 | 76 | 188 |
| the same: entries a round trip | 18 | 19 | 8 |

Whole walks gain, since they read their lanes side by side. By the layout, each lane takes a head, a
catalogue entry and an index of its own, from 1 KiB, and a walker holds up to three batches' worth of
entries that it has not yet delivered.

They are not the default because the gain is small on a fast network, shallow walks pay on any, and the
right number depends on the traffic and the round trip, which a list's creator may not know. The number is
fixed when the book is made. Changing it under load would need a split of a live list, which we have not
designed.
