# The figures of fd1e5ee, beside 45e9a01

[Those of 0.3.0](release-figures.md) have replaced these in the manual.

fd1e5ee and 45e9a01 ran alternately, three times each, by `bench/published.py`, `bench/interfaces.py` and `./run bench flat`. The machine had 32 vCPUs of an EPYC of family 25.
In each commit's first round the host kept them waiting for 81 s in all, and in the others for 4 s at most. No run had a wrong answer or a leak.

**45e9a01 is faster in all but the storm's rate and the longest waits over TCP.** An update's fewer instructions do not show in the rates.

| | 45e9a01 | fd1e5ee | ratio of the medians |
| --- | --- | --- | --- |
| `flat`, M updates/s | 3.83, 5.21, 4.61 | 2.50, 4.23, 4.22 | **0.91** |
| `tcp`, M updates/s | 0.91, 2.13, 1.76 | 1.75, 1.74, 1.72 | 0.99 |
| its longest wait, ms | 554, 157, 233 | 61, 110, 88 | 0.38 |
| `walks`, M entries/s | 52, 106, 91 | 79, 83, 78 | **0.87** |
| `paced`, p99 in µs | 197, 120, 166 | 2,000,000, 207, 209 | **1.26** |
| `storm`, M updates/s | 0.82, 0.85, 0.84 | 0.97, 0.93, 0.95 | 1.13 |
| its longest wait, ms | 24, 16, 20 | 51, 61, 46 | **2.6** |
| `harlow`, M updates/s | 1.08, 1.19, 1.00 | 1.03, 0.95, 0.92 | **0.88** |
| its M entries/s | 5.8, 6.9, 5.8 | 3.7, 3.1, 3.0 | **0.53** |
| its failed walks | 0, 0, 0 | 2, 15, 8 | |

The first `paced` run of fd1e5ee did 1.89M updates/s, and 350,949 failed. The waiting processors are the likely cause, since the next run, flat out, was slow too. That is not proved.
Why the crowded walks of `harlow` have lost half is not known.

Only fd1e5ee ran these:

| | fd1e5ee |
| --- | --- |
| `overload`, M updates/s | 3.05, 3.91, 3.89 |
| `stalls`, longest wait in ms | 3.0, 3.6, 3.3 |
| `big`, longest wait in ms | 17, 17, 21 |
| `slow`, p99 in ms; longest wait | 121, 61, 60; 983, 220, 250 |
| `half`, M updates/s; M entries/s | 1.02, 0.93, 0.91; 5.8, 3.5, 3.6 |
| its failed updates; walks | 14,163, 370,160, 485,364; 0, 11, 2 |
| one matcher; eight, thousand orders/s | 48.8, 50.1, 49.0; 137, 138, 141 |
| `./run bench flat`, M updates/s: shared memory; TCP | 3.87, 4.84, 4.03; 0.73, 0.93, 0.83 |
| Valkey 9.1.0 with 16 shards; 32; 64 | 2.69, 3.44, 3.01; 2.88, 2.95, 2.78; 1.26, 1.35, 1.27 |

So farlist has 1.3 to 1.4 times Valkey's best rate in each round, and the aim of twice is missed.

## Later runs

Each is alternate with 45e9a01, on a quiet machine of 32 cores.

| | 45e9a01 | later |
| --- | --- | --- |
| flat out, M updates/s, the median of ten, shortly before 5c2d5a7 | 4.44 | 4.55 |
| `harlow.toml` for 6 s at 25a3441, M updates/s | 0.98, 1.00, 1.05 | 0.98, 0.92, 0.95 |
| its M entries/s | 6.1, 6.7, 5.8 | 5.2, 5.1, 5.3 |
| `thousand.toml` at 25a3441, p99 in ms | 6.5, 3.5, 18.1 | 4.1, 3.8, 3.9 |

At 973f1aa three runs kept every limit on failovers, with longest waits of 12.6 ms for a death, 22.7 for a freeze and 10.1 for paused clients. `storm` had 1.1 to 1.3 times 45e9a01's rate, and longest waits of 96 to 258 ms.
`slow` had a p99 of 12.9, 11.8 and 11.9 round trips.

An earlier set had given `thousand.toml` a p99 of 8 to 23 ms against 4 to 7. These runs did not repeat that.

## The manual's other figures of fd1e5ee

Medians of three runs, with the worst in brackets. `lone` took 3.03 round trips for an insert and 2.03 for a cancel, and its median wait was 10 µs (11). An insert of `storm` took 4.0 (4.1).
One matcher took 3.2 round trips for a fill, and eight took 9.2.
Against Valkey the p99 was 0.65 ms (0.72) over shared memory, 4.1 (5.0) over TCP, 41 (50) for 16 shards, and 7.9 (8.4) for 64.

| thousand inserts a second | shared memory | TCP |
| --- | --- | --- |
| C++, 64 open, with `wait` | 355 (342) | 143 (141) |
| C++, 64 open, with the descriptor | 332 (275) | 118 (116) |
| C, `farlist_call_many` | 277 (256) | 136 (127) |
| Python, `insert_many` | 193 (175) | 102 (101) |
| Python, 64 asyncio tasks | 84 (80) | 55 (54) |
| shell, `--in-flight 64` | 177 (157) | 82 (81) |
| C++, one at a time | 83 (67) | 11 (8.8) |
| Python, one at a time | 61 (48) | 9.0 (7.7) |
| shell, one at a time | 49 (48) | 8.6 (8.1) |

`wait` spins, and the descriptor does not. With one order each millisecond over TCP, `wait` answers in 97 µs (98) for 0.8 of a core, and the descriptor in 185 µs (211) for 0.2.
