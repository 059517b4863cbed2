# Walks in patches

**The problem.** On 64 machines the ten busiest instruments were walked at 1% of what was asked ([heat](heat.md)). In [the wind tunnel](wind-tunnel.md) the walker of [walks](walks.md)
got 104 entries a round trip from the busiest list, at 1,111 bytes each. One slow machine reproduced the collapse, for four reasons:

1. A walk's step waited for the slowest of 64 nodes. An update waits for a few.
2. The deepest holes are at the front. So the deadline came before much was delivered, and all that lay behind was thrown away.
3. An interruption quartered the batch. Holes stay as deep, and a small batch reads fewer of them side by side.
4. Slow updates leave longer chains without hints.

Tuning that walker (longer batches that no deadline shrinks) gave 960 to 1,700 entries a round trip, and still 22k to 34k entries a second of 550k beside a slow machine.

## The design

Every unmarked node that validates itself can begin a *patch*. All patches follow links at once until each meets the next, and only the gaps are read again. A patch is a fact about keys,
so it outlives deadlines and eras. That needs a cursor in the API: guessed from the key, it would give a new walk stale answers (H12).

A prototype left each part out in turn. Its walkers shared a run and made 10 to 36 walks each. *Slow* is `--round-trip-ms 24 --jitter 0.8 --slow-machines 1 --slow-ms 100`.

| left out | 20 ms, one run: entries a round trip; bytes each | slow, two runs: one walker's entries a second |
| --- | --- | --- |
| nothing | 3,129; 473 | 18.9k, 18.3k |
| asking the index about the gaps again | 2,575; 467 | **5.7k, 6.3k** |
| taking any pointer in a gap for a hint, first links too | **1,699**; 487 | 13.4k, 14.9k |
| reading stones from the mirror alone (H10) | 3,623; **908** | 18.2k, 21.3k |
| leaving late homes behind | 3,302; 464 | **10.4k, 11.4k** |
| the cursor | 3,166; 474 | **9.7k, 7.9k** |

On machines it took the ten from 0.05M to 2.2M entries a second. But it cost 1.7 times as much on a quiet list, three times the bytes on a walk of 500 entries, and could not serve `first`.
It had no H7, trawls or backoff.

## What the product does differently

- **It sorts few anchors.** One pass looks up every new link, and an entry to which another leads is no anchor. A quiet window has one patch, and is passed in one loop.
- **Replies land in the copies**, with no second copy. A flight that is left behind keeps its store alive.
- **One flight a step**, unless the link is slow and the window long, or a flight has failed.
- **It reads a gap's leaf again, and not the path to it.** A leaf keeps its upper bound for life, and its left link leads to whatever has split off. That also finds pages which their parents lack.
- **It reads the last stone on both copies.** The prototype followed an undecided link of version zero, which needed an argument about wrapping. Eight bytes a fan buy that off.
- **A marked fan is always confirmed** (H11). The prototype also trusted the order of reads within a flight.
- **H6 holds from one reading of the era to the walk's end**, and not for one attempt.

## Measured

In the tunnel, with `--busiest 1 --round-trip-ms 20 --ramp-s 2 warmup_seconds=4 seconds=4`. Each figure is one run, and no walk failed or was wrong. The checkers begin together and
walk every three seconds, so four seconds are a coarse sample. *Spines* is a draft of [those](heat.md#spines), which leave fewer fans to read.

| | entries a round trip | bytes an entry | entries a second, of 550k | round trips of a fill |
| --- | --- | --- | --- | --- |
| the old walker, seed 5 | 104 | 1,111 | 112k | 9.0 |
| patches, seed 5 | 2,393 | 510 | 494k | 8.2 |
| patches, seed 9001 | 2,064 | 335 | 702k | 12.2 |
| and spines, seeds 5; 3; 4711 | 4,368; 2,534; 3,007 | 357; 399; 392 | 429k to 435k | 5.8; 8.3; 8.6 |
| slow, seed 3 | 537 | 427 | 245k | 15.9 |
| slow, and spines | 1,047 | 1,099 | 469k | 9.8 |
| the same, reading most holes in fans from one copy too, and shrinking windows less often | 1,468 | 548 | 660k | 9.3 |

Longer runs on fresh seeds are worse, and **miss the aim of 2,500 entries a round trip without spines.** The draft with spines was not deterministic, since `first` chose its fans in the order of a hash table.

| | entries a round trip | bytes an entry | entries a second | walks failed |
| --- | --- | --- | --- | --- |
| 16 s | **891** | 460 | 528k | 0 |
| 16 s, spines, three runs | 2,122; 2,908; 2,916 | 366; 374; 325 | 537k to 589k | **17**; 0; 0 |
| slow, 12 s | 629 | 527 | 322k | 0 |
| slow, 12 s, spines | 1,772 | 358 | 542k | 0 |

In the runs that were traced, most walks took 10 to 14 steps, and some 40 to 74. Those spent the rest on a few gaps, which gained some entries in each step. The run with failures was not traced.
Probably such a gap lay at the front, where a batch then has nothing to give within its deadline.

A quiet list of 20,000 in the simulator, under callgrind, as old→new. The instructions include the simulated nodes, which are about half.

| walk | instructions | round trips | bytes |
| --- | --- | --- | --- |
| whole, for each entry | 1,748→1,651 | 21→21 in all | 137→137 |
| the same on a slow link | 1,740→1,810 | 5→5.6 in all | 137→131 |
| `first` | 37,700→39,600 | 2→2 | 2,552→2,352 |
| 20 entries | 126,000→131,000 | 3→3 | 10,152→10,096 |
| 500 entries | 1.10M→1.06M | 3→3 | 92,344→92,232 |
| 64 from the middle | 221,000→223,000 | 3.5→3.5 | 17,718→17,698 |

`first` remembers the fans that it has passed for 32 round trips, and reads them along with the head. What that gains by itself was not measured.

## What failed

- **Counting steps from the last leaf that was new.** At a growing price a leaf splits in every step, so the walk never took itself to be chasing, and was outrun.
- **Losing patience after a fixed 1.5 round trips.** Under callgrind, where the client is the slow part, leaves landed over many steps and each step went through all patches:
  2,021 instructions an entry against the old 1,087. A step now goes on while more than an eighth of its flights are out and some land.
- **Reading for every gap before the first entry found.** A spine has a hundred ribs, so `first` read 80 to 190 KB on average in the worst seconds. Six gaps, doubled in each step, read 40 KB at most.
- **Shrinking the window whenever an attempt was interrupted within eight round trips.** A cursor's era ends at any step of any batch. Only an interruption in a window's bulk counts now.
- In the prototype: headers that name later fans gained 0 to 29% for a change of layout, reading the link before a marked run again gained nothing, and entries without witnesses saved 2% of the bytes.

## What is left

About half of a busy walk's bytes are fans, since only a stone's link proves its slice empty. Three or four of its round trips list the leaves. Its last steps each serve a handful of gaps:
chains of entries whose fans have been lifted and whose hints are yet to come. `first` hands nothing to the cancel that follows it.
