# 1,200 processes on 32 cores

**Problem.** `harlow.toml` asks for 2 million updates a second from 400 gateways, 600 checkers and 200
nodes on one machine. The fabric alone carries that many messages (`waiting.md`). The first whole run
held 0.58M, with two thirds of all processor time in `sched_yield`. **The target is still missed.**

Figures are from a quiet 32-core AMD virtual machine unless said, one run each.

## First attempt: the index

Walks were down to 13 entries a round trip, so we blamed hints lost at the hot lists. That was a real
fault (`hints.md`), but mending it left the rate at 0.59M.

## Second: where the kernel puts processes

Counting each process's turns, on a shared machine, showed cores with 51 runnable processes next to cores
with one, and nodes that ran 63 times a second next to nodes that ran 195,000 times. Our guess is that
processes which yield all the time always look cache-hot, so the balancer leaves them be. Every update
waits for several nodes, and so for the slowest core.

`floor` now binds its own processes when the nodes alone crowd the cores: about a third of the cores for
nodes, an eighth (now a sixth) for checkers, the rest for gateways.

| | left to the kernel | bound |
| --- | --- | --- |
| `harlow.toml`, updates a second | 0.59M | 1.03M with 12 cores for nodes, 0.77M with 8 |
| `thousand.toml`, p99 | 104 ms | 19 ms |
| `thousand.toml`, entries a second | 0.26M | 1.1M |
| `storm.toml`, updates a second | 284k | 197k, so it is not bound |

Binding has a price. A process that yields loses its core to any neighbour that does not, even one of idle
priority, and a bound one cannot move away. With compilers running on the nodes' cores, the rate fell to
0.11M, against 0.37M unbound.

## Third: the gateways' cache misses

Now the gateways' cores are full: 15 µs an update, against 4.4 µs for the same code with a core to itself.
No function has more than 7%. Twenty-six gateways share 512 KiB of cache, and each update sends 9 to 14
messages, each to a node whose state has gone cold since the last.

We moved a message's state from its node's queues into one recycled object, which halves the lines that a
message touches. At 0.8M updates a second, three runs each, alternately, p99 was 145, 149 and 168 ms against
147, 166 and 352: nothing that we can tell from noise. Huge pages did as little.

## Fourth: what a cold turn costs

From here on the figures are from a quiet Intel machine with 2 MiB of L2 a core, unless said. They vary by a
tenth or more between runs. The rate needs an update to cost a gateway about 8 µs.

| gateways to a core | nodes | µs an update |
| --- | --- | --- |
| 1 | 8 | 3.8 |
| 1 | 200 | 7.0 |
| 4 | 200 | 9.3 |
| 25 | 200 | 13 to 22 |

Under this load a chase of pointers through 16 MiB takes 120 ns a step, against 55 when idle. So the shared cache
is of no use, and what has left L2 is in memory. A miss that is met costs 130 to 210 ns, and one of many that
are asked for together, 10 to 13.

We also found that a busy gateway never yielded. It ran until the kernel's tick, and then waited for 24 others:
flat out the median wait was 0.8 ms and the p99 133 ms.

| tried | result |
| --- | --- |
| Yield after every turn | Fair, but cold at every step: flat out fell from 1.26M to 0.67M. |
| **Prefetch the waiting tasks' frames, messages and tables as a turn begins** | 0.97M to 1.12M, of 1.2M offered. On the AMD machine, whose L2 is a quarter the size, nothing in overload. |
| **Fewer round trips** (`young-orders.md`) | A seventh fewer. |
| **No struct copied just after it was built** | Such a load waits for every store before it, here misses on another core's lines. It was 5% of a gateway and 11% of a checker, and the total did not measurably move. |
| **A walk notes where each link leads while its table is warm** | Lookups fell from 8% of a checker to 4%. |
| Gateways admit orders in batches, and sleep between | 0.72M to 0.76M. Background work kept them all awake. |
| Fixed windows in turn, under four gateways awake on a core | 0.77M. A batch of 64 does not fit in L2 four times. |
| Frames from one slab; huge pages | Nothing. |
| 32 lanes | A seventh fewer round trips, and the same rate. |
| Spinning for replies after 0.1 ms of work | 0.78M against 0.92M. **After 1 ms** it is kept, for checkers that would lose their era otherwise. |
| **A gateway that is 20 ms behind moves to another core** | At 1M, p99 of 6, 21, 24 and 654 ms against 136, 470, 587 and 990. A third of the cores are slower, and one that falls behind stays so. |
| 8 cores for the nodes in place of 11 | No loss here. On the AMD machine 0.60M against 0.85M, and thousand.toml's p99 of 48 ms against 8. Now 10, or 14 for a thousand nodes. |

The last was nearly shipped, having been tuned on one machine alone.

## The trade that was kept

Short turns are better below the knee, and long ones beyond it. Three runs each, alternately, e52f35f and 5e7374b:

| | long turns | short turns |
| --- | --- | --- |
| AMD, 500k a second, with faults: p99 | 63, 180, 180 ms | 11, 15, 403 ms |
| Intel, 800k: p99 | 63, 75, 216 ms | 8, 24, 117 ms |
| AMD, 700k | held, at a p99 of 150 ms | not held |
| AMD, 2M offered: updates and entries done | 0.88M and 3.2M | 0.64M and 5.5M |
| Intel, the same | 1.19M and 3.3M | 0.83M and 5.0M |

The p99 is what the floor is judged by, and neither version comes near the rate, so we kept short turns. A client
that is behind was meant to get the best of both, by going on while its replies are ready. It has not: we never
found what else the long turns did better.

## Fifth: a lock in the kernel

Overloaded floors had waits of 4 to 11 s, although a call gives up after two. A trace in each gateway showed that it had not run at all
for that long: 563 times in one run of six seconds a gateway was away for over 0.7 s. We blamed the kernel's scheduler, and a small program of 25
yielding processes refuted that. Each absence had a few *voluntary* switches, and `/proc/PID/stack` showed where: in `fallocate`. A client
that runs out of resident blocks backs a spare one with memory, and that call locks the file that all clients share. The lock
is handed to a waiter that then needs a turn of its core, 75 ms later, so hundreds queued behind each other. `MADV_POPULATE_WRITE` takes no such lock.

| single runs, 16 cores of gateways | with the lock | without |
| --- | --- | --- |
| 1M offered: p99 | 2.0 to 3.3 s | 0.17 to 0.39 s |
| 2M offered: the longest absence | 5.5 to 6.3 s | 0.3 to 1.5 s |

This may be why a gateway that was behind seemed to gain by moving to another core. Without the lock, staying was better in both
pairs (1.11M against 0.87M, and a p99 of 0.20 against 0.39 s), since overload sends all gateways wandering, and left 19 on one core and 42 on another.
So gateways no longer move.

What remains of the long absences follows a page fault. A virtual machine can take 20 ms to supply a huge page, and the scheduler
then makes the gateway wait until each of its 24 neighbours has had as much. So a gateway touches the memory for its backlog before it trades.

## What is left

No item is over a tenth of a gateway's time, and it meets about 75 misses an update. Halving that would take
operations whose whole state is a few lines, not a stack of coroutine frames, and fewer messages than 9: entries in their
neighbours' homes (`slots.md`). Even then the busiest link would get 16 orders in a round trip of 1 ms, so the
p99 would need lanes as well.

## Where the time goes, with 0.3.0

`harlow.toml` for 6 s on 32 idle cores of an EPYC, three runs each, alternately. `perf record -a` sampled 3 s of each run, and the cores' roles are those that `floor` binds. No run had a wrong answer.

| | the limit | ccb1f1c4 | with an early form of counted crowds, and ladders |
| --- | --- | --- | --- |
| M updates/s, of 2 offered | about 2.7 | 0.86, 0.86, 0.92 | 0.78, 0.80, 0.84 |
| M entries/s, of 10 | | 4.9, 4.9, 5.2 | 6.0, 5.5, 5.7 |
| median wait, ms | | 123, 123, 113 | 143, 138, 128 |
| a gateway's µs for an update | 6 | 18.6 | 20.0 |
| round trips of an insert; messages and KB of an update | 3.3; 7; 1.9 | 5.2; 7.7; 3.3 | 5.4; 7.9; 3.7 |

**The limit.** Flat out, with a core each and eight nodes, a gateway takes 4 µs for an update, and sends 0.65 messages. With 200 nodes no message is shared, so it sends about seven. We put each at 0.3 µs, for two cache lines that change cores.

**The gateways' cores are full,** so the backlog grows until its calls meet their deadline. Shares are of ccb1f1c4's middle run.

| cores | in the kernel | what they do |
| --- | --- | --- |
| 16, with 25 gateways each | 1% | Messages 29%: the rings 14, the batcher 15. Fetching cold frames and beginning calls 16%. The cached branches and their misses 9%, the rest of the index 7%, the list 12%, libc 5%, the floor's own work 6%. |
| 10, with 20 nodes each | 34% | Serving 45%. Nearly all the rest is yielding and looking at the clock, with over 2M switches a second on the machine. |
| 5, with 120 checkers each | 14% | Walks. No function has over 7%. |
| 1, with the janitors | 9% | Mostly polling. |

So of the factor of 4.6 against flat out, about 1.7 is more work, by the bytes. The other 2.7 is the same work done cold, and in twelve times as many messages. No function has over 9%.
In the tunnel, at that rate and 3.6 ms, an insert's 4.4 round trips are 2.9 for the leaf, the neighbours and the CASes, 1.1 for hops, rewrites and fans, and 0.25 for stale branches. In a run's first two seconds cold caches add 0.4.

**Nothing was mended.** The largest item is the messages, of which an insert and its cancel need about 15: five for the insert, and two each for its hint, the mark, the unlink and the hint's erasing.
Only the last could go, by sharing the unlink's message. That is 6% of them, and would undo H14. The nodes' cores are half idle, but fewer of them [lost a third of the rate](#fourth-what-a-cold-turn-costs).

### The other loads

5597d8c1 against 587fdc56, which has counted crowds before their last mends, in three alternating runs on such a machine.

| | 5597d8c1 | 587fdc56 | wanted |
| --- | --- | --- | --- |
| `storm.toml`: M updates/s | 0.77, 0.87, 0.93 | 0.77, 0.85, 0.87 | **no fewer** |
| its inserts' round trips (p99) | 4.0 (10) | 3.7 (7) | 4.5 (14) |
| `slow.toml`: updates/s; errors; p99 in round trips | | 326,000; 0; 8.6 | 316,800; 0; 10 |
| its entries/s | | 385,000, 369,000, 383,000 | 380,000 |
| offered 20M a second; 1,024 calls open: shares of the rate flat out | | 0.91; 0.88 | 0.85; 0.8 |
| half of `harlow.toml`: M entries/s | 4.7, 5.2, 5.9 | 5.9, 6.2, 5.9 | no fewer |
| its messages an update | 8.1, 8.1, 7.9 | 8.0, 7.9, 7.7 | **0.9 times** |
| its p99, ms | 2,013, 2,000, 579 | 2,013, 2,013, 310 | **half** |

The bold ones are missed. Half of the load is just at what the gateways' cores can do, so its p99 turns on a few percent.
