# The wind tunnel

## The problem

[The rehearsal](rehearsal.md) ran real processes under a slowed clock. It had four nodes, no run could be repeated, and its round trip grew whenever the machine was busy. It never showed [the collapse](heat.md) that 64 machines did.
We wanted the busiest lists at their true heat, on 64 nodes, with figures that do not depend on what else the machine does.

So the real clients and the real node memories run in one process, over a modelled network, in virtual time. [docs/floor.md](../docs/floor.md#the-wind-tunnel) is the manual. The rehearsal is deleted, and with it the hook that it needed in `connect`.

## How closely it matches machines

These are the prototype's figures for 45e9a01. Only the delay and the jitter were fitted, to the time of a step. Inserts are round trips, as mean / p99.

| | the share: machines | tunnel | the ten: machines | tunnel |
| --- | --- | --- | --- | --- |
| errors | 1,122; 2,393 | 518 | 73,000 a second | 92,000 a second |
| p99 in the first second; once settled, ms | 1,610; 340 to 540 | 1,325; 440 to 474 | | |
| inserts | 5.1 to 5.5 / 23 to 28 | 5.1 to 5.4 / 23 to 26, once settled | 12.6 / 50 | 10.5 / 45 |
| KB an update | 3.1 | 3.5 | 6.8 | 4.8 |
| entries a second | 0.35M to 0.75M | **2.15M** | 25,000 | **243,000** |

Updates agree. Walks were flattered 3 to 10 times, and came close only in long runs, or with a slow machine.

Three faults of the model spoiled its early runs. The nodes ignored `memory_mib`. Checkers always had stale routes. And a delay that was drawn anew each millisecond made busy links twice as slow, since no packet overtakes another.
A fourth came later: filling one list with the floor's 16,000 inserts in flight left it in a state in which no walk delivered anything in the first second, against 950,000 entries. The tunnel fills its lists gently.

## Whose gateways and checkers

| option | for | against |
| --- | --- | --- |
| Its own, with a ledger that judges each batch, as in the prototype | Short, and needs no history | 500 lines that repeat the floor's, and had drifted: they counted a wait by when it ended, and checked neither updates' answers nor the final lists. The ledger is shared by all clients, which rules out threads. |
| The floor's, unchanged, on fibers | No change to the floor | The sanitizers must be told of each switch. Not built. |
| **The floor's, with a loop of the tunnel's** | One order flow, one way to count, one check, one report | The floor's workers read the time through `worker_time`, and the gateway's loop had to be taken apart into turns. |

## Speed

The prototype polled each of 435 clients in turn, once a virtual millisecond, so that every poll met cold caches. Nothing can be answered sooner than the shortest round trip, which is 10 ms by default.
So now time advances in *strides* of that length: each node serves its messages, and then each client takes ten turns in a row. The model is the same, and within a stride no two clients or nodes share anything, so threads can divide them.
Visits to the directory wait for the stride's end.

These are single runs of `--busiest 1 --ramp-s 2 seed=5 seconds=5` on 45e9a01's list, at the lowest priority on a machine with six times as much work as cores. The new runs also finish their calls, read the list and check the history.

| | processor time | wall time | memory |
| --- | --- | --- | --- |
| the prototype | 62 s | 63 s | 5.7 GB |
| strides and huge pages, one thread | 40 s | 40 s | 6.1 GB |
| eight threads | 50 s | 34 s | 6.1 GB |

Huge pages alone took a shorter run from 29 s of processor time to 21. With them, jemalloc was a tenth quicker than glibc, which does not pay for a dependency. The tunnel's own code is under a tenth of the profile. The rest is the library's cache misses, and clearing the nodes' memory.

**It did not get smaller.** The nodes take 4 GB, and less would change the figures, since busy lists run short of fans. Nearly all the rest is the clients' own: in one run the old walker held 2.8 GB of fans, and searches 1 GB of copies.

Telling the clients that a stride's first turn is cold, so that they prefetch, gained nothing that we could see. It also changed the results, because the walker's backoff looks at that flag.

## Why one seed gave two results

With spines, the prototype once gave 101 errors and then none. We suspected the order of hash tables, or a real clock.

- Two runs differed within the first second, but only with the switch `spine`, and not under `setarch -R`. So addresses played a part. Filling the heap with other bytes changed nothing.
- valgrind found the cause. `Search::enter_fan` read only two stones of a fan, and then tested the link of a third. That word was a leftover of the stack. With the test guarded, four small runs agreed, and two large ones.

So the fault was in the spines' prototype, where [the patch](patches/spines.patch) still has it, and not in the tunnel. The prototype of the walker in patches also iterated over a hash table.
`Tunnel.OneSeedGivesOneReportOnAnyNumberOfThreads` should catch either kind, since other threads mean other addresses and other leftovers. If it fails, run the same scene under valgrind with `GLIBC_TUNABLES=` set.

## A quicker `merge`

Merging the 64 parts of a floor took minutes on a lent machine. To get such parts without machines, we split a run of the tunnel: the ten busiest instruments for 23 s, with 16M operations and 92M changes between walks.

| one run each, on a crowded machine | wall time | processor time | memory |
| --- | --- | --- | --- |
| before | 32 s | 32 s | 3.6 GB |
| after, on three cores | 13 s | 27 s | 2.0 GB |

The reports are the same, byte for byte. Parts are now decoded side by side, and so are the lists checked, which gave most of the gain. Prefetching and a radix sort took a walk's changes from 28% of the profile to 17%.
Each part is copied once and then freed, which gave the memory. The busiest list is a sixth of the work, so more than six cores gain little.

We did not log a walk whole where that is shorter than its difference from the last one. It would save about a quarter of the changes.
