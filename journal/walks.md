# Walks

[Walks in patches](walks-in-patches.md) have since replaced the list of holes. The sizing and the backoff remain.

**The problem.** On separate machines, checkers walked a fortieth of what was asked. A walk of a busy list got about 50
entries in a round trip, and needs 300. A batch waits for its round trips one after another, so two things count: how many
entries it has, and how many round trips it spends on *holes*, which are links to nodes of which it has no copy.

Rates below come from a machine that was busy with other work, and vary by a factor of two. The counts are the evidence.

## Where the round trips went

On the four busiest lists, at 12 ms, a batch took 30 round trips: 17 for holes, 6 for stale branches of the index, and 3 to
finish links that were not decided. Reading ahead stopped at every marked node, so holes were paid for one after another.

A prototype read on through marked nodes, listed the leaves from the root, and had the floor ask for batches of 16,384. It
got 290 to 410 entries a round trip. But it walked a third slower on a fast link, and had three lists of pending work, two
ways to finish links and five counters that decided when to ask the index again. This design keeps its ideas.

## What we chose

- **One list of holes.** Each moves on through the marked nodes that are known, and each round trip reads the nearest.
- **A link that is not decided is one more hole.** Its writer has usually finished a round trip later. Only the node at
  which the walk stands is ever finished, which now takes 0.1 round trips of a batch and not 3.
- **One sign of being outrun:** five round trips that each gained at most two nodes. A walk that has delivered nothing then
  begins again with more hints. Any other asks the index for the rest of its batch.
- **The walker sizes its batches**, so that the work on one takes about as long as a round trip: from 4,096 to 32,768 entries.
  An interrupted attempt cuts that to a quarter, and a success doubles it. A client's open batches share 65,536.
- **As many leaves as such a batch usually needs.** The prototype read enough for the worst case, and used under half.

| | 3f60caa | prototype | now |
| --- | --- | --- | --- |
| instructions an entry, in a `dump` of 100,000 (callgrind; the walker and the layers below, roughly) | 760 | 620 | 495 |
| bytes an entry, walking flat out on a fast link | 144 to 152 | 172 to 203 | 143 to 150 |
| entries a round trip, `bench/rehearse.py 200` | 48 to 53 | 290 to 414 | 456, 522 |
| `slow.toml`: entries a second, of 400,000 | | | 392,000 to 409,000 |

The prototype also had a fault. In a fan without its linked bit it read ahead from stones that were never linked, and so
could come to a slot that had been reused. `Fans.S2_WalkReadsNothingAheadOfAStoneThatWasNeverLinked` tells that story.

## What each part is worth

In the simulator, 100 gateways enter 300 orders a round trip into a list of 20,000, and four clients walk it. These are
entries a round trip for four seeds. They were taken before the first mend of the next section, except in the last two rows.

| variant | entries a round trip | so |
| --- | --- | --- |
| everything | 467, 526, 649, 661 | |
| no more patience within a fan than outside | 553, 595, 785, 812 | removed |
| no second round for leaves that have just split | 650, 650, 698, 929 | removed |
| leaves always through the cache of branches | 304, 356, 526, 530 | long batches list them from the root |
| never asking the index again | 171, 190, 192, 235 | kept |
| asking it after 3 stalls, or after 8 | 396 to 679, or 210 to 627 | 5 |
| final, with batches of 16,384 | 485, 513, 542, 588 | |
| final, with 32,768 | 657, 663, 665, 720 | |

## What failed

- **Ending a batch when its copies filled their memory.** On a busy list that happened just before the holes closed, and
  37,000 copies were thrown away for 100 entries. Batches of 16,384 got 189 to 386 entries a round trip. Now a full batch
  goes on, and reads only a little further ahead.
- **Sizing by the client's usual round trip.** That is long on crowded cores too, where a long batch only adds work. With 250
  processes on 8 cores, walks did 1.9M and 2.2M entries a second at 180 bytes each. With 4,096 they did 2.6M, at 130 to 140.
  The size now follows the quickest recent attempt. The quickest *reply* would not do, since it may come from a node on
  the client's own machine, while every attempt reads from two machines. This was only a partial cure: see below.
- **Taking every expired attempt for a sign of slowness.** A client that has been idle is always refused once, and its
  first batch then had 64 entries.
- **No bound but the caller's.** With a limit of `SIZE_MAX`, a cycle in a damaged list was delivered until memory ran out.
- **Batches of 1,024 or 2,048 on a fast link** saved no bytes, took more round trips, and were no faster.

## Walkers that starve each other

In `harlow.toml` 120 checkers share a core. We gave them one core of eight, with 50 nodes and 300,000 updates a second, for
4 s. Flat out, 8 checkers walked 4.6M to 5.2M entries a second, and 120 walked 1.0M to 1.4M. No function had more than 7% of the
time: everything was cold. A round trip waited 6 ms or more for the core, so a batch of a busy list, with its 48 round trips, outlived its
era. The sizer took that wait for a slow link, and up to half of the copies were thrown away.

**We chose carrier sense** (`list/walk_backoff.h`). After a batch whose round trips were slow on a crowded core, a walker yields once.
If that takes more than 0.5 ms, it sleeps for a random time and looks again, for a quarter of the deadline at most. The walkers share nothing,
and about ten are in a batch at once. The sizer leaves the wait for the core out of the round trip.

| entries a second asked | | walked, in millions | entries a round trip | bytes an entry | p99 of a walk, s |
| --- | --- | --- | --- | --- | --- |
| 1M | before | 1.29, 1.09 | 123, 98 | 192, 176 | 2.2, 3.5 |
| | fixed sleeps | 0.90, 1.26 | 193, 205 | 165, 153 | 0.08, 0.5 |
| 2M, which is Harlow's | before | 1.58, 0.90, 1.01 | 147, 67, 68 | 191, 194, 246 | 2.3, 3.3, 4.0 |
| | fixed sleeps | 1.82, 2.23, 2.13 | 136, 164, 167 | 181, 168, 170 | 1.7, 0.5, 0.14 |
| | final | 2.14 | 157 | 179 | 0.17 |
| flat out | before | 1.08, 1.22 | 89, 83 | 151, 180 | 4.1, 3.0 |
| | fixed sleeps | 2.35, 2.68 | 161, 169 | 162, 165 | 1.2, 1.2 |
| | final | 2.39, 1.78 | 145, 151 | 178, 172 | 1.3, 2.1 |
| 2M, beside two busy loops | before | 0.98 | 86 | 186 | 3.9 |
| | fixed sleeps | 1.36 | 142 | 173 | 1.5 |

The first two variants alternated, on a busy machine. No run had an error. A short run can exceed the rate that was asked, since a checker pauses
only after a walk. *Fixed sleeps* lasted 30 looks on average. They left cores idle where 20 walkers and 8 nodes shared 8: 23M, 23M and 34M entries a
second against 27M, 36M and 34M. The final sleeps follow the walker's own recent waits, and gave 31M and 29M against 29M.

| also tried, flat out | millions a second |
| --- | --- |
| Only holding batches to 4,096 | 1.55 |
| Judging the core by how late a sleep ends, with a tolerance that doubles in 70 ms of waiting | 0.9 to 1.3. Fifty stayed in a batch. A process that wakes is often run at once, however busy the core. |
| Looking only every 16 round trips | 1.4 to 1.8, against 1.9 to 3.0 |
| Giving up after one vain wait, and waiting again after an attempt was refused | 1.9 to 3.0, against 3.2 and 3.7 |

A walker cannot tell other walkers from work that never gives way. So after three whole waits without a look under 1 ms, it stops
waiting until the machine's clock reaches a multiple of 4 s. All then try again together, as they must to free the core.

**Memory.** We did not see the 26 GB again: no checker had more than 16 MB of its own, and the mean peak fell from 8 MB to 6. One thing had no bound but the
deadline. An attempt that had delivered nothing went on asking the index, and kept every copy. It now drops them at four times its size (now I2 in `list/walk.h`).
At first it ended there. But the next attempt then had to search for that place, through the marked entries and one at a time, so with a round trip of 2 ms
no walk got past 28,000 of them in its deadline. The rest had bounds: four spare buffers, eight batches of hints being restored, 16 MiB of backlog for each node, and the floor's logs, which have 128M changes in all.

## What is left

Even so, 120 walkers get only about half as much from a core as 8 do. Beside work that keeps a core busy for about a millisecond at a time, a walker may give way more than it
needs to; `first` and scans of up to 64 entries never wait. Full size, and a slow link whose cores are overloaded, have not been measured with the final sleeps. One such overloaded
run with fixed sleeps walked half as much as before.

A batch of the busiest list still takes about 36 round trips, 20 of them for holes and 9 for the branches. Most holes are at
the end of the best price, where a walk follows the newest orders one by one. On a slow link a batch is a burst of up to
5 MB, and we have not measured what that costs the other clients of a relay. Several open walks (`checkers.in_flight`)
raise a checker's rate, and shorten no walk.
