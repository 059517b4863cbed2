# Walks that crawl

**The problem.** On 200 machines checkers got 7M to 8M of their 10M entries a second. The median walk took 150 ms, but one in a hundred took over 2.3 to 4.6 s ([crowds](crowds.md#what-is-left)).

**Three causes are mended, all in the use of hints, so no rule changes.** In the wind tunnel the busiest list's p99 fell from 3.9 s to 0.9. [Machines](#on-machines) show less, and 200 still miss 10M, as [a model](#what-is-left) foretold.

## The scene

The busiest list alone seldom crawls in the tunnel. This *mixed* scene does, and its checkers get 83% of their rate, much as on machines:

    wind_tunnel workloads/harlow.toml --busiest 200 --round-trip-ms 24 --jitter 0.8 --slow-machines 1 --slow-ms 40 --ramp-s 1.5 \
      books.instruments=200 books.sides=1 books.zipf=2 gateways.count=128 gateways.rate=130000 cluster.memory_mib=72 \
      checkers.count=64 checkers.in_turn=0.8 checkers.rate=1066000 warmup_seconds=2 seconds=6 seed=701

[A patch](patches/crawling-walks.patch), for a7fee1f, logs every lap and attempt. It also gives each checker of a run other switches, so that they are compared on the very same list.

## The causes

A window of the busiest list takes about twelve laps whatever its size, since its last gaps decide that. So a walk is quick only if it has one window, and if its listing of the leaves is complete.

1. **A branch that its parent lacked was found leaf by leaf.** A page that splits is linked at once, and named by its parent later. The walk followed the left links of leaves, but not of branches.
   So it found the twenty leaves below a hidden branch, or the hundreds below a higher one, one in each lap. In the worst walk the listing grew by 130 leaves over 80 laps.
   Walks of the busiest list met 2 to 8 such branches each, in the three runs that counted them. A branch's left link is now followed too.
2. **An interruption of the listing quartered the window.** The listing reads from nearly every node, so any stall or stale route interrupts it, and so does an idle client's old era. That has nothing to do with the size.
   After one machine had stalled for 700 ms, a tenth of the windows were below 22,000 entries, and one had 449. Now only an interruption while the leaves are read counts.
3. **The window followed the quickest recent attempt,** which on a network with jitter is far quicker than the link. At 12 ms the median window was 67,500, and the busiest list, with its sparse leaves, needs about 100,000.
   Across a network the size now follows the third quickest of eight attempts, and is the greatest from 3 ms on. One host keeps the old rule, since a long window there only adds work.

What a window's size does by itself, on the busiest list at 24 ms, with 38 walks each in one run:

| window | median ms | laps at the p90 |
| --- | --- | --- |
| 131,072 | 583 | 12 |
| 32,768 | over 1,349, and half were cut off by the run's end | 26 |
| 4,096 | none ended within the run's 7 s | over 70 |

And following branches by itself, in three such runs without a stall: the longest walk went from 19, 18 and 15 laps to 17, 13 and 14. No chain of leaves was longer than 11, where some had been 16 or more.
Those runs had no hidden branch of a higher level.

## Measured

Fresh seeds, and one run each. The first three figures are of the busiest list's 100 to 125 walks, and the others of all lists. No walk failed, and no answer was wrong.

| mixed scene | laps: p50; p99; most | ms: p50; p99 | entries/s, of 1.07M | entries a round trip; bytes each | updates' p99, ms |
| --- | --- | --- | --- | --- | --- |
| 24 ms, before | 12; 76; 87 | 669; 3,944 | 881k | 1,020; 323 | 604 |
| after | **11; 18; 18** | **605; 924** | 927k | 1,077; 314 | 629 |
| 12 ms, before | 15; 72; 88 | 469; 1,831 | 1.08M | 1,064; 263 | 239 |
| after | **9; 12; 13** | **263; 612** | 1.06M | 1,265; 266 | 233 |
| 24 ms and that stall, before | 16; 33; 55 | 904; 3,714 | 783k | 819; 423 | 721 |
| after | **16; 27; 30** | **809; 1,449** | 864k | 897; 414 | 663 |

The busiest list alone, with three machines 80 ms slower and checkers that rest for 6 s, did not change: 14 laps at the median, and 4.4 and 4.6 s at most.

Real processes over TCP, with a simulated latency of 20 ms, decide nothing, since other work took their cores at times. On four cores they walked 868k, 813k and 644k entries a second with the old sizes,
and 656k, 836k and 754k with the new. One pair on two cores gave 850k and 491k. Where windows were logged, both had the greatest nearly always.

## On machines

They had 4 cores, nodes of 512 MiB and one walk in each checker. The runs are of 20 s, in the order given, and none had a wrong answer. No machine was replaced.
*Starved* is the most cores that one of the five slowest machines lost to its host. On 64 machines *new* also had the newest era after the listing, which was then dropped.

| 64 machines | errors, of 13M | p99, ms | entries/s | walks: p50; p99; longest, s | starved |
| --- | --- | --- | --- | --- | --- |
| the ten, new | **527** | 411 | 3.36M | 0.59; 2.2; 6.8 | 1.6 |
| old | 4 | 306 | 3.29M | 0.44; 3.8; 12.9 | 1.0 |
| the share, new | 3 | 185 | 3.23M | 0.07; 0.4; 4.1 | 1.6 |
| the ten, new | 1 | 262 | 3.28M | 0.36; 1.2; 3.9 | 1.1 |
| old | 19 | 262 | 3.29M | 0.38; 2.0; 10.9 | 1.5 |
| new | 40 | 285 | 3.28M | 0.40; 1.3; 4.7 | 1.5 |
| the share, old | **180** | 306 | 3.10M | 0.08; 1.1; 9.4 | 2.3 |
| new | **2,706** | 373 | 3.15M | 0.08; 0.9; 6.1 | 2.2 |

| 200 machines | errors, of 41M | p50; p99; longest, ms | entries/s; failed walks | walks: p50; p99; longest, s | loaded round trip; of the worst machine, ms |
| --- | --- | --- | --- | --- | --- |
| new, 7ddaac1 | 2,970 | 72; 604; 3,419 | 7.7M; 78 | 0.20; 1.8; 7.5 | 35; 77 |
| old, 25a3441 | 1,643 | 62; 449; 3,123 | 8.5M; 60 | 0.16; 2.2; 11.9 | 29; 48 |
| new | 17,686 | 70; 604; 3,803 | 7.6M; 18 | 0.20; 1.8; 8.8 | 35; 131 |
| new with the old sizes | 25,398 | 61; 512; 4,100 | 5.6M; 140 | 0.17; 4.4; 20.4 | 29; 79 |
| old | 102,751 | 69; 797; 6,457 | 3.9M; 296 | 0.21; 7.0; 20.9 | 35; 126 |

The longest walk is a third to two thirds shorter in every pair. Beside starved machines the new sizes keep the rate of walks, where the old ones lose a third to a half. So they stay.
**They may cost the updates.** Both of their runs on 200 had a loaded round trip of 35 ms, and two of the three others had 29. So few runs on such uneven machines cannot tell.

This set of 200 was worse than [the last](crowds.md#machines): in every run several machines lost one to two of their four cores. Half to nearly all errors of a run came in its first three seconds,
and in the three worst runs most were on five machines.

## What failed

- **We guessed that waits for the core make the link look fast,** since they are subtracted from an attempt's time. Those real processes never had a window below 90,000.
- **Taking the newest era once the leaves are listed.** An idle client begins under an era that is up to five old, and a slow one then outlives it in mid-window. That is the 4.6 s above, which this cut to 2.5.
  But `Headway.H7_WalkOfOlderEntriesGoesOnHoweverLongItTakes` then ran out of time on 9 seeds of 100, against none, and we did not find out why. [The patch](patches/era-after-listing.patch) has it, with a test.
- **Asking for the era at once** (H6) gained up to a tenth at the p90 in three runs, and lost a twentieth in the fourth.
- Not built: skipping a fan that is newer than the walk, as H6 skips entries. No traced walk with a whole window spent its time on such fans.

## What is left

**The mean walk is too near its budget.** A checker may take 275 ms for Harlow's mean walk, and catches up on at most 3 s. We modelled its pacing, with the times of [eager walks](eager-walks.md) for each rank, which give a mean of 252 ms.
It then gets 7.75M entries a second if 15% of the walks of the three busiest instruments take 4 s, **8.6M if none does**, and 9.3M if all walks are also a fifth quicker.
The reason is that a long walk earns a rest of seconds, while a run of short ones loses time for good. Two walks in flight are the cure that is known.

- Where inserts have raced without fans, as after a stall or in a slump, they leave chains of entries and ribs without hints. A walk passes those at one or two nodes a lap, and took up to 30 laps.
- Windows do not overlap. If the next began while the last gaps of this one are read, their size would hardly matter.
- A client whose attempts expire twice in one batch reads 64 entries at a time for the rest of it, even if both found entries.
