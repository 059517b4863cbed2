# How a process with nothing to do waits

The same code must give a 2.5 µs round trip when every process has a core, keep 2,000 processes moving
on 32 cores, and cost an idle cluster almost nothing. The policy is `src/fabric/idle_strategy.h`.

All figures are from `bench/fabric_crowd`, on a shared 32-core virtual machine with Linux 6.18 at 250
ticks a second. They are single runs of 2 s unless a range is given. In a *round* a client reads a slot
from each of several random nodes and waits for all. *The crowd* is 200 nodes and 1,000 clients, with 16
messages a round and 12.8M messages a second offered.

## What it does

- **Spin** while yields come back within 1.5 µs, since then nobody else wants the core. Yield every
  20 µs all the same, to find out when that changes.
- **Yield** after every empty poll otherwise.
- **Sleep** after 50 µs and four yields without work, unless there was work in 16 of the last 64
  milliseconds. Counting milliseconds and not messages keeps a janitor's bursts from looking like load.

| case | messages/s | a round: p50 | p99 | cores |
| --- | --- | --- | --- | --- |
| 8 nodes, 1 client, one read | 0.39M | 2.5 µs | 3.0 µs | 9 |
| 8 nodes, 20 clients, 4 a round | 21M | 3.4 µs | 9.5 µs | 28 |
| 8 nodes, 12 clients, 2 a round, on 2 cores | 0.93M | 23 µs | 47 µs | 2 |
| the crowd | 12.8M | 0.39 ms | 0.96 ms | 32 |
| the same processes flat out, 100 a round | 56M | 1.7 ms | 2.5 ms | 32 |
| 1,000 nodes, 1,000 clients, 4 a round | 1.6M | 0.25 ms | 0.74 ms | 31 |
| 8 idle nodes, 2 clients with 10 rounds a second, shm | | 0.27 ms | | 0.014 |
| the same over TCP | | 0.35 ms | | 0.017 |

## One session for all

With autogroups on, `setsid` gives a process a scheduling group of its own. We guessed that a yield
never hands over between groups. That was wrong: on one core, 8 nodes in one session and 12 clients in
another took 50 µs a round, against 40 µs in one session. But a session for *each* process is ruinous:

| the crowd | messages/s | p50 | p99 |
| --- | --- | --- | --- |
| one session | 12.8M | 0.25 ms | 0.74 ms |
| a session each (`--sessions`) | 0.7M | 17 ms | 97 ms |

So whatever starts nodes and clients gives them process groups, never sessions.

The price is that a group's weight is spread over its cores, so a busy thread outside the group gets
most of whichever core it lands on. We logged every gap between yields in the 1,000-node case. The long
ones were all on one core at a time, for 80 to 350 ms, and they happened under every policy that we
tried. They make the p99.9 about 75 ms there, and 5 to 9 ms in the crowd. We did not catch the thread
responsible; on that machine the kernel's `kdamond` had used a minute of processor time. Whatever
decides that a node has failed must bear such stalls.

## A short time slice

This kernel charges a yield as a whole time slice, 2.8 ms. Among threads that all yield, that is fair
round robin: with 40 on a core, one that worked 200 µs a turn got as many turns as the others (3,723
against 3,722). But a neighbour that never yields then keeps the core for a whole tick in every round.
A thread may ask for a shorter slice, and the idle strategy does so at its first yield, so that all that yield
have the same one. With 8 nodes, 12 clients and two busy loops on 2 cores:

| slice | messages/s | p50 | p99 |
| --- | --- | --- | --- |
| 2.8 ms | 7,000 | 4.0 ms | 8.0 ms |
| 300 µs | 57,000-63,000 | 23 µs | 3.8 ms |

At 100 µs, the least allowed, the thread that worked 200 µs got only every second turn. That would
starve the busiest node, so it is 300.

## What failed: sleeping when the core seems crowded

Sleepers are let in sooner than yielders, so we tried to sleep after four yields of over 2 ms each. If a
thread still yielded eight times first, nothing changed. If it slept at once, the case above rose to
152,000 messages a second. But overload also makes yields long. Flat out, with 100 messages a round,
everyone then slept, waking kept the yields long, and throughput fell **from 54M to 3.7M** messages a
second. It was taken out, and idleness is now counted in turns as well as in time, so that overload never
looks like it.
