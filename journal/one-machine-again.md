# One machine again: two regressions, and shifts that keep their promises

## The problem

Nothing on one machine had been timed since the spines, the walker in patches, `take` and the witnesses. And [shifts](shifts.md) had gained half, but only by letting `wait` overrun its limit.

**`storm.toml` had lost a quarter, and crowded walks half. The first is made up for, and the second mostly mended. Shifts were built twice more, and are still not shipped. `harlow.toml` is no nearer.**

The figures are from five idle virtual machines of 32 cores, EPYCs of family 25, with 45e9a01 run between the others. Each is one run of two or three seconds, and equal runs differ by up to a fifth.
One machine's host was busy, and its runs are left out. No run had a wrong answer.

| | 45e9a01 | f4d39c5 | now |
| --- | --- | --- | --- |
| flat out, M updates/s | 4.67, 4.40 | 4.55* | 4.48* |
| `packed.toml`, p99 in µs | 129, 141 | 174* | 172* |
| 20 checkers flat out, M entries/s | 85 | 83* | |
| `storm.toml`, M updates/s | 0.73 to 0.93 in six runs | 0.68 | 1.07*, 1.05* |
| its median wait; p99; longest, in ms | 0.35; 1.9; 16 to 36 | 0.43; 3.0; 14 | 0.017; 3.2; 78 to 84 |
| half of `harlow.toml`, M entries/s | 7.6, 6.2 | 3.1, 3.8 | 6.2 |
| its p99, ms | 182, 208 | 164, 124 | 222 |
| `harlow.toml`, M updates/s | 0.92 to 1.11 in five runs | 1.14 | 0.93, 1.13 |
| its M entries/s | 5.1 to 7.3 | 3.2 | 4.9, 4.2 |

The last two columns were built with the patches below, and shifts switched off. A star means that they were on, where too few calls were open on a core for anybody to rest.

Single runs of 79e2920 on a sixth, slower machine were less good. Flat out it did 3.48M against 45e9a01's 3.85M, 20 checkers 72M against 85M, and TCP 1.46M against the same. The storm did 0.86M against 0.80M,
with a longest wait of 242 ms. `slow.toml` had a p99 of 12.9 round trips. `faults.toml` and `big.toml` had no error, and no wait above 24 ms.

## Checkers that woke each millisecond

The floor's checker awaited its walkers by `await_each`, which looks every millisecond. With 120 checkers to a core that is 120,000 wakings a second. It now sleeps until the run's end, and that alone took the
entries from 3.2M to 4.5M. The library was not at fault. We first blamed the new walker's longer batches: with short ones it did 2.1M. A fifth is still missing against 45e9a01, and is not explained.

## The storm

An update there sends 8.8 messages, where it sent 7.4. We guess that the ribs are the cause, and did not mend it. But over half of a gateway's time went into yielding its core, once for each round trip.

So a client that awaits at most six nodes now spins for up to 6 µs, while such spins mostly succeed, and for 50 µs of a turn at most. That needs nodes which answer at once.
`floor` therefore also binds its processes when only the gateways crowd the cores, and gives each node its own. **A user has to bind the nodes likewise to get the gain.**

| | M updates/s |
| --- | --- |
| Neither | 0.69 |
| Spinning alone, for 80 µs of a turn; for 30 | 0.67; 0.79 |
| Binding alone | 0.75 |
| Both, for 80 µs; for 50 | 1.09; 1.07, 1.05 |
| No slots from the stock at a hot price | 0.70 |
| Nodes that keep their core for 20 µs after work; with spinning | 0.67; 0.75 |
| Fans up to 4 or 16 times too coarse, in place of spines | 0.66, 0.63, against 0.59 on that machine |

The price is in the tail. A round of turns is longer, so the p99 rises. The longest wait rises far more, and we do not know why.

## Shifts by load

[patches/shifts-by-load.patch](patches/shifts-by-load.patch), for f4d39c5, gives each core a roster in the segment, with room for about 112 begun calls. Below that nobody rests, so the storm loses nothing (0.71M).
A seat is a lease of 3 ms, which bounds what a paused client costs. Only the beginning of calls is put off, and `wait` keeps to its limit.

| `harlow.toml` | M updates/s |
| --- | --- |
| No shifts of gateways | 1.14, 1.01 |
| Background work goes on during a rest | 0.74, 0.73 |
| It stops too, as in all the rows below | 0.65, 0.64 |
| Room for 72 calls; for 176 | 0.91; 0.54 |
| Shifts twice as long, and fans planned for 3 ms | 0.87 |
| Such fans, 19 cores for gateways, and one round in a node's turn | 1.04 |
| **The gateway wakes for each order that is due, as a user's would** | 0.52 |

All but the last row let the floor sleep through its rests. The last decides it: a `wait` that keeps to its limit wakes a cold process 5,000 times a second, and an ordinary gateway then loses half.
We did not find why the others stay so far below the first prototype, nor try their best settings together.

Leases that simply lapse are unstable. Once a round of turns outlasts a lease, all lapse, everybody begins, and the round grows. They must lapse one after another.

## Shifts of walkers alone

[patches/shifts-of-walkers.patch](patches/shifts-of-walkers.patch), for 149c358, lets six walkers of a core be in a batch at once, by the same roster. It has unit tests of its leases, and passed the other tests.
No real process was paused under it.

With windows of 4,096 entries `harlow.toml` did 5.1M and 5.7M entries a second, against 4.9M and 4.2M with [the backoff](walks.md). With windows of 2,048, as in the patch, it did 5.0M, and with three at once 5.5M.
At half the load it did 5.6M against 6.2M. So little does not pay for state that clients share, and for a paused client that costs its neighbours 3 ms where it now costs nothing.

## Instructions

45e9a01 takes 10,380 for an update, by one seed, and f4d39c5 10,800. So only half of the 8% over `bench/cost.json` is new. It is spread over a dozen functions, does not show in the rate flat out, and was left.

## Five alternating runs

8daa797 against 45e9a01, with `packed.toml` for 4 s and fresh seeds, on a quiet machine of 32 cores. None had an error or a wrong answer.

| | 45e9a01 | 8daa797 | ratio of the medians |
| --- | --- | --- | --- |
| flat out, M updates/s | 4.18, 4.53, 4.08, 4.41, 4.39 | 4.05, 3.87, 3.72, 4.37, 3.84 | **0.88** |
| walks, M entries/s | 89, 90, 96, 102, 88 | 86, 76, 87, 85, 78 | 0.95 |

So the loss flat out is real, and about as large as the rise in an update's instructions.
