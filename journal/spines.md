# Spines and ribs

At their true heat the ten busiest instruments collapsed on 64 machines, and [no prototype](heat.md) had cured that there. [The architecture](../docs/architecture.md#the-hot-spot) has the design.
Each figure is one run unless it says more. No wrong answer was seen.

## Why a slump feeds itself

Wherever the list is a plain chain without hints, a late insert has more to pass, and so gets later still. Traces of the wind tunnel showed six such places:

1. A fan is offered with a CAS that is a round trip older than its rivals', and so loses to the inserts that it is meant to part. A new best price got its first fan after about 25 round trips.
2. Each insert that wins meanwhile cuts the gap, so the late ones need many fans and not one.
3. Those inserts split the index's leaves, which slows every search that begins again.
4. Undecided links were finished one after another.
5. A fan that was laid for a long time ahead was too coarse, so its slices were chains again.
6. A client that had lost at one price took the whole list for hot, and laid fans at quiet prices.

## What was built, and what each step gained

The scene is the busiest list from a cold start, with `--round-trip-ms 24 --jitter 0.8 --slow-machines 1 --slow-ms 40` and no checkers. A run is 4 s, or 5 where marked.

| | errors |
| --- | --- |
| before, 5 s | 2,488 |
| the prototype's cures; and its spines | 418; 572 |
| a paver that lays one fan at a time, spines at hot prices, and ribs that the inserts lay | 473 |
| the first fan chases the end of its price, no search begins again within a fan, and density only rises | 97 |
| leaves keep the hints of fans in place, and pressure decides on a spine | 29 |
| the remaining rules, which were not measured apart | 19, 16, 8 |
| with the admission that [tolerates a slow network](admission.md), 5 s, another seed | 56 |

**That misses one error in 100,000.** The ten instruments and the recovery from a stall were not measured in the tunnel.

The prototype's shared board of spines was left out: a client remembers those that it has used.

| the busiest list at 20 ms, 16 s | errors | p99 in round trips | KB an update | entries a round trip | bytes an entry |
| --- | --- | --- | --- | --- | --- |
| wanted | 0 | 12 | 4.5 | 2,500 | 500 |
| seed 102 | 0 | 12 | 3.4 | **2,104** | **555** |
| seed 3, which has many fills | | **13 to 14** | **5** | | |

In the simulator's story of the busiest list an insert takes 5.3 round trips and 13 at the p99, where it took 6.6 and 26.

**The cost.** Ribs that the inserts lay add about 1.5 round trips where round trips are short. So the sparse spines are kept for clients on separate machines with a round trip of 3 ms or more.
`storm.toml` and the rate flat out have not been timed against the previous design.

## On separate machines

The wind tunnel has no processors, relays or stolen time. So we asked: do the ten busiest instruments hold at their true heat on 64 machines? If they do, does all of `harlow.toml` hold on 200?

The 64 ran a build from before the sweep's budget and before `take`. A loaded round trip was 11 to 18 ms, and a machine sent 15 to 19 MB/s.

| 64 machines of 4 cores | errors | p99 | entries/s |
| --- | --- | --- | --- |
| the ten at true heat, 13.3M updates | 57 | 268 ms | 3.0M |
| their share of `harlow.toml` | **47**, and a failed walk | 226 ms | **2.91M** |
| again | 0 | 153 ms | 3.19M |
| again | 2 | 222 ms | 3.23M |

The run with 47 errors had 32 suspicions of living machines.

On 200, two attempts never traded: a thousand clients that connect at once overloaded an etcd of 4 cores. The floor now starts its processes 30 ms apart. One of those attempts had all nodes in one row, which is therefore untried at that size.

| 200 machines, a grid | updates/s | errors | p50; p99; longest | entries/s, of 10M |
| --- | --- | --- | --- | --- |
| plain | about 1.96M | about 830,000, or 2.1% | not known | about 3M |
| one machine frozen for 3 s, and another killed | 2.03M | 255,200, or 0.6% | 77 ms; 1.61 s; 8.5 s | 2.28M |

The plain run was never merged, so its figures are sums of the parts' and its histories were not checked: the count of slots at its end outlasted the time allowed. The second run skipped that count, and began before the cluster had settled.
It had 92 failed walks, 3,644 suspicions and 1.3M fans. An insert took 9.5 round trips, and 41 at the p99, and a loaded round trip was 33 ms. [One checker crashed](bugs/detached-while-ending.md).

**So Harlow's full load is not held.** These suspects have not been told apart:

- Two hops through machines that lose one or two of their four cores to the host.
- The admission, whose target of 62 ms is only two such round trips. It refused 788,000 calls.
- The supply of fans, which come free only after some eras.
