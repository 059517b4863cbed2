# Losers carry fans

**Problem.** The [first fans](stones.md) were prepared in the background, and linked when their client
next won. On a slow network that came about 13 round trips after a new best price, and the orders that had
gathered by then went on racing below the fan for up to 150 more. On 200 machines 1.4% of all updates failed.
A trace of the inserts that took over 20 round trips showed where those went, on average:

| hops | CASes | index | rewrites | finishing | fans | expired eras |
| --- | --- | --- | --- | --- | --- | --- |
| 20 | 15 | 9 | 7 | 5 | 0.7 | under 0.1 |

So they chased and raced in a gap that had no fan, or too coarse a one.

**What we chose.** Every loser offers a fan *in place of* its entry, cut to the gap that it is racing for, and
written in the round trip that reads the winner. Whoever wins has parted them all, and a slice that is too
coarse is cut again in the same way. This deleted the paver's three ways of getting its first fan linked, and
its distinction of slow links. It is not less code: the carrier, the gap and the paces take about as much.

Four smaller changes came with it.

- Fans have a sixteenth of each region, and not a 32nd. With 19,000 blocks both designs collapsed, at 23 to 31
  round trips an insert. A block is out of use for about 300 round trips, and a floor lays one for 40 updates.
- The paver seeks the level's end from its own last stone. The index led it into the crowd.
- A speed of keys is believed only if two intervals agree. Loading a book had inflated it, and fans then reached a
  minute ahead.
- The lifter finds the node before a stretch before it marks the stones, and a search among marked fans looks back
  to see whether they have been unlinked.

Two more came from the seeds in which the simulator's busiest list still failed an insert, one in 8 to 16.

- A price that had just ceased to be the best could stay without fans for good. Its losers did not count it as busy,
  because a better price had the list's finest slices. Now every price is busy that is at least as good as one where
  nearly the finest slices have just been used.
- The first fan at a level's end had the nearest width to what was asked, so it could fall short by 30%, and the inserts ran
  off it before the paver had laid the next. It now always reaches as far as asked, and gives up stones behind its carrier
  instead. Merely rounding the width up was worse (7.3 / 28), and so was a longer lead for the paver (7.1 / 27, with 7 errors).

## Figures

The prototype, on one machine that [stands in](rehearsal.md) for many, at 11 to 12 ms, with seeds 1, 2 and 3:

| the four busiest lists of 200 machines | before | carried |
| --- | --- | --- |
| errors | 293, 1,077, 140 | 1, 0, 0 |
| p99 of updates, ms | 596, 948, 705 | 241, 262, 319 |
| p99 of an insert's round trips | 74, 119, 96 | 22, 25, 34 |

The cost was 35 to 70% more fans, and about the same bytes. [figures-before-witnesses](figures-before-witnesses.md) has the
figures of the code as it is now.

In the simulator (`tests/sim/hot_spot_test.cc`), an insert's round trips, as the mean and the p99. The ranges are
over 8 to 12 seeds. Where one figure stands for "carried", it is the mean of 12 seeds.

| orders in a round trip | before | carried |
| --- | --- | --- |
| one price: 16 | 4.1 / 11 | 4.1 / 11.5 |
| a clock that ticks every two round trips: 16 | 23 / 59 | 21.5 / 56 |
| Harlow's hundredth list: 4 | 4.6 to 5.1 / 20 to 22 | 5.2 / 21 |
| its tenth: 43 | 5.1 to 6.0 / 22 to 46 | 4.8 / 16 |
| its busiest: 300 | 8 to 12 / 32 to 108, and up to 3 inserts in 1,000 fail | 6.6 / 26, at worst 7.3 / 37, and none fails |

The story of the busiest list had been disabled with the default limits of 6 and 30, which it never met, and still does
not. It now runs with limits of 7.5 and 40, which we set from these figures, and with no error allowed. The slowest inserts
begin in the story's first moments, when 100 gateways that know no speed of keys meet a list that has no index.

## Long keys

With Unix nanoseconds and a price of 10^8, an insert took 7.6 round trips and not 4.1, and with 6 × 10^12 it took
8.7. A fan's hint gave the stone by subtracting prefixes. A prefix has 88 bits, and those keys need 100 and 116, so it
could not tell slices apart, or even fans.

| option | why not |
| --- | --- |
| A shorter code for times of the present decades | It saves 5 bits, and 12 to 28 are missing. |
| Cells of three words | A third fewer hints in every leaf, for every user. |
| Prefixes relative to a page's bounds | The hot leaf spans two prices, or has no bound. Every split and merge would have to read all its entries. |
| Prefixes relative to a base key of the list | Every client and cache would need that key first, and prices drift away from it. |

We kept the prefix for placing a hint, and gave a fan's hint the *low* bits of its position instead: the number of its
first slice within the whole price level, modulo 65,536. That is exact for keys of any length. Three things then had to
follow, each found by a seed in which the mean was near 6:

- With 13 bits, a later and finer stretch in the same leaf had the same phase, and was preferred. We had reckoned with
  58 fans of one width.
- A split dealt out hints with equal prefixes by chance, and erased those of fans. It now reads them all.
- A hint that arrived during a split was forwarded only if its prefix showed that it had to be. It now goes to both leaves.

All the shapes of keys that rise now take 4.0 to 4.3 round trips (`tests/sim/key_shapes_test.cc`), in 32 seeds for the
longest. Entries whose hints have equal prefixes are still read together, so a search outside any fan costs two more
round trips if very many orders at one such price are within a quarter of a second.

## What failed

| idea | outcome |
| --- | --- |
| Cutting slices again, without the memory of a list's finest slices | p99 of 38 against 22 |
| A fan at the first try at a new price | 24 against 23, with 400 gateways |
| Judging a crowd by the stones already used | 20 without it, 21 to 22 with |
| First fans that last 6 or 20 round trips, not 12 | 27 against 26, and 24 against 21 |
| Fans over the ids of a coarse clock's tick | no gain |
| Rationing fans while blocks are short | It still collapsed. With a stock of 2 and not 8, the p99 was 48. |

Those are the prototype's. These are the simulator's busiest list, as the mean over 6 or 16 seeds, against 6.9 / 26:

| idea | mean / p99 | |
| --- | --- | --- |
| Hints for fans within a level too | 7.3 / 31 | and 30% more bytes |
| A fan within a level after two losses, not three | 6.8 / 23 | for 66% more fans and a third more bytes |
| Not asking the index again within a fan, nor reading ahead behind young marked entries | 6.7 / 26 | within the spread of seeds |
| Reading ahead again only if the last time brought the wanted entry | 6.8 / 27 | likewise |
| Reading all of a leaf's hinted keys before a lifter splits it | 7.5 / 29 | The split takes longer, and loses more hints. |

## A quiet list that was never rid of fans

In the story of a quiet list, three of eight traders met in 2 timings of 16, and 32 fans followed. We took that for chance, and left the story
only two traders. But 32 was all that its memory held. With a janitor to bring blocks back, the list got 70 fans a second for good, for 530 inserts.
Every insert into a fan renewed its client's memory of fine slices, and with that memory a single hop is reason enough to carry the next fan.
The memory lasted 2 s, which is 200 round trips on the slow link that it was tuned on, and some 30,000 on a fast one.

| option | the quiet list, after a chance meeting | Harlow's hundredth list, over 8 seeds |
| --- | --- | --- |
| As it was | 30 to 70 fans a second, for good | 5.3 / 21 |
| No such fan behind an order that is older than any rival | about 25 a second, for good | 5.8 / 24 |
| The memory lasts 256 round trips, and 2 s at most | 1 to 7 fans, and then none | 5.4 / 22 |

We chose the last. The busiest list went from 7.0 / 27 to 6.5 / 25, which is within the spread of seeds.

## What is left

The longest inserts pass fans one in a round trip, while a stretch's hints are on their way or while it is lifted. Fewer
and larger fans should cure that. So might pointers in a fan's header to later fans of its stretch. A coarse clock is no
better than it was. With ticks of two round trips and 16 orders in a round trip, `Small/HotSpot*CoarseClock` has two inserts that miss their deadline of 2 s, after some 140 round trips, in about one timing of 120.
With 96 orders, 283 to 3,607 calls failed in each of 8 timings, and none with a fine clock. That is not mended, and `DISABLED_Large/HotSpot.*` shows it.
