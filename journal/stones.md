# Dummy nodes at the hot spot

**Problem.** Orders join the end of the best price, and one link takes a change every two or three round trips. In
`storm.toml` an insert took 20 round trips. On a slow network the only remedy was [lanes](hot-spot.md), which had to be
sized in advance and were not one list. A slow client could also starve behind a fast one.

**What we chose.** Dummy nodes, as a study proposed: *stones*, in blocks called *fans*.
[architecture.md](../docs/architecture.md#the-hot-spot) describes them. They solve the storm, and a steady load on a slow
link. They did not solve the crowd at a *new* best price on a slow link, which decides the tail on many machines. For that,
[losers now carry fans](carried-fans.md). This page describes the fans as they were before.

## Where we left the study's design

| the study | here | why |
| --- | --- | --- |
| Fans of up to 8,192 stones, from shelves of three sizes | One size, of 120. One CAS links up to 48 fans. | One allocator, and a storm is spread over many homes. A stretch costs a hint for each fan. |
| A loser carries a fan, with its entry among the stones | The winner links a fan behind its entry, with a second CAS | It knows its own entry's link a round trip before any rival. The insert's loop in `harris.cc` stays as it was. |
| The next fan's builder is elected by a CAS | Whoever linked the first goes on | Lifting needs a task with a timer anyway. That task can also lay, and a paused one is replaced by the next race. |
| A pointer to a stone takes three bits of the generation | It has no generation | A fan is retired only after all its stones are marked, so an attempt that has seen one unmarked is safe (S3). |
| Start with the index's pages as blocks | A shelf of their own | A hint page may be written to after its reuse. A link would not survive that (S4). |
| Clients cache fans | They read the leaf, as ever | A claim needs two round trips before the CAS anyway. |

Two simpler designs were thought through and not built. Stones that are whole slots need no new pointers, but cost 22 verbs
each. Links that name only a fan, and find the stone by their own key, lead to unlinked stones once an entry between two runs is
cancelled.

Lifting a stretch brings hundreds of hints for one leaf. A split at a time places about four in a round trip, and the storm needs
twelve. So a leaf can now split into up to 16 with one CAS.

## Figures

The simulator runs one list on a slow link (`tests/sim/hot_spot_test.cc`). Its messages are delayed unevenly, which is harder on a
race than a real network is. These are an insert's round trips, as mean / p99. A row has one seed, or the range of three.

| case: orders in a round trip | without fans | with |
| --- | --- | --- |
| one price: 16 | 63 / 148 | 4.1 / 11 |
| clocks 20 ms apart: 16 | 55 / 122 | 4.0 / 11 |
| a counter for time: 16 | not run | 3.2 / 6 |
| all times equal: 16 | 27 / 77 | 3.2 / 6 |
| a clock that ticks every two round trips: 16 | 60 / 134 | 23 / 59 |
| Harlow's hundredth list, with a moving price: 4 | 8.5 / 34 | 4.6 to 5.1 / 20 to 22 |
| its tenth: 43 | 29 / 91 | 5.1 to 6.0 / 22 to 46 |
| its busiest: 300 | not run | 8 to 12 / 32 to 108, and up to 3 inserts in 1,000 fail |

The runs without fans had a janitor on a fast link, and so shorter eras, which counts against them somewhat. A coarse clock puts all
of a tick's orders into one slice. A fan within the slice comes too late to help.

[second-design-figures.md](second-design-figures.md) has `storm.toml` and `slow.toml` on a quiet machine.

## What was tried on the way

The first version did `storm.toml` at 4.3 round trips at once, and we took the job for nearly done. At 15 ms and 115 orders in a
round trip it took 20. The simulated benchmark was written then, and should have come first.

| change | what showed the need | effect |
| --- | --- | --- |
| An entry in a fan gets a hint only after 16 hops, and a fan's hint is found behind such hints | Two thirds of the inserts in fans came by links. An entry's hint hid the fan's, and whoever came that way stored another. | kept |
| The speed of keys is measured from when the client's own inserts began | It was measured from the front of the inserts, which a crowd leaves behind. Stretches of one microsecond were laid. | busiest: 31 to 14 round trips, at a load 30% lower |
| The first fans reach past the present, however long their loser has raced | They were used up before they were linked. | the same run |
| A client remembers how fine its list's slices were, for the next best price | A first fan had 30 orders to a slice. For all prices of the list this used up the shelf, so it is only for better ones. | kept |
| On a slow link a ready fan also races by itself, and stays ready when it loses | With 100 gateways, the client that was ready seldom won. | hundredth: 6.4 / 30 to 5.2 / 25 |
| The same on a fast link | | A quiet list got a fan now and then. Not kept. |
| A loss does not count towards asking the index again | A third of a long insert's round trips went to the index. | within the spread of seeds; kept, as it is simpler to explain |
| The paver of a busy best price also paves the price before it | Each new best price is a crowd, for about 13 round trips. | tenth: p99 29-46 to 26-34; busiest: none; `first`: 2.2 to 9.5 round trips. Committed and taken out. |
| 0.6 orders to a slice and not 0.4, a higher bar to begin and to go on | At 12 ms a fan served 8 orders, cost about 23 KB, and a third of all claims found the shelf empty. | 0.022 to 0.013 fans an update; p99 24 to 25 |
| An insert that has lost three times in a gap within a level prepares a fan for that gap | The crowd below a first fan, and the coarse clock | busiest: 0 to 10 failures in a run, against 9 to 113, for seven times the fans; coarse clock: none. Committed and taken out. |
| The same, but not within a slice | | 2 to 37 failures, which is within the spread of seeds. Committed and taken out. |
| Fans reach at least 10 ms ahead and not 2, and the first 4 ms and not 1 | In `storm.toml` on a quiet machine, two runs of three had a p99 of 35 round trips. The paver shares its core with 24 gateways, and the inserts overtook it. | 5.9 to 8.5 / 28 to 41 became 4.2 to 4.5 / 10 to 11, in three alternating pairs |

Three faults beside the fans showed in these runs, or on reading the code again.

- An unlink counted as stuck after 24 round trips' *time*. In a client with 1,024 calls open that was every unlink, and cancels were
  then held back. It now counts round trips. The cancels' p99 went from 63 to 33 ms.
- A paver went on for as long as anybody traded at its price, so its `settle()` never ended. It now gives the level up.
  The outside check then found `settle()` stalled for 30 s in one run of 39. A pause had inflated the measured round trip to seconds, and the paver had
  set a deadline by it. It now takes no round trip for longer than 50 ms. That has no regression test yet.
- An insert whose CAS only one copy refused for its age ended `unknown`. It is now settled by a search.

## The head, and clients that starve

With 16 gateways that all fill at the best price, `first` and its cancel took:

| | round trips |
| --- | --- |
| `first` reads the head and the first leaf, and then the head's target and the nearest hints | 12.0 |
| An empty first leaf is merged away, and a search near the front reads the head with its neighbours | 9.8 |
| More hints, and "near" means up to six hints below the key | 8.5 |
| `first` erases the hints of entries that lie before the list's first | 5.5 |

The last was the one that mattered. Merges copy hints that are just being erased, and those kept the first leaf from ever looking
empty. If cancels outrun a walk's links, it now begins again with 16 times the hints.

A client that polls every 100 µs, beside 125,000 appends a second, now finds and inserts behind that level in 0.3 ms, and walks
across it in 0.06 s. The last stone of the last fan is a link that holds still. For that, one client that appends fast lays fans
even without a rival. **The bound is not absolute:** fans are laid about 10 ms ahead, so a client that polls much more rarely than
that can still be outrun by a very busy level.

## On separate machines

32 machines of 4 cores, each with its share of `harlow.toml`, and 512 updates in flight. One run each, before the last six rows of
the table above. The idle round trip was 4.5 to 5.6 ms that day, and the loaded one about 12, three times what
[lanes-at-scale.md](lanes-at-scale.md) was measured with.

| | updates/s | errors | median, ms | p99, ms | p99 of an insert's round trips | entries/s, of 1.6M |
| --- | --- | --- | --- | --- | --- | --- |
| 7bea43d with 256 lanes, nodes of 48 MiB | 326,000 | 0 | 37 | 191 | 15 | 1.60M |
| one list, nodes of 256 MiB | 327,000 | 69 | 25 | 214 | 27 | 0.84M |
| one list, nodes of 48 MiB | 327,000 | 282 | 33 | 1,107 | 52 | 0.57M |
| the same, always relayed | 326,000 | 23 | 30 | 373 | 41 | 0.82M |

No run gave a wrong answer. In the first with one list, 61 slots had not come back when the floor stopped waiting. **So on many machines
one list is still worse than lanes were.** One machine with 12 ms injected, 64 gateways and 96 checkers shows the same.

- **The crowd at a new best price.** Orders that raced before the fan came, and lie below it, go on racing for up to 150 round trips.
  Those are the errors. A fan for their gap comes four round trips late, by which time the gap has changed. The study's way, in which a
  loser carries a fan and clips it at both ends before each try, is the next thing to build. Blocks that are claimed in advance would save three round trips.
- **The shelf.** A block is held for some seconds at this round trip, since eras are 16 round trips long. We think that small nodes ran out.
- **Walks** deliver about 140 entries in a round trip, and need 200. A batch spends four round trips on the deepest slice, whose entries have no
  hints, and several on stale branches.
