# The second design against the first

These comparisons were made while the second design was built, each at the commit that it names.
[docs/performance.md](../docs/performance.md) has the latest figures.

## Against the first design

Commit 7bea43d and a later one, run alternately three times on an idle virtual machine with 32 vCPUs of an AMD EPYC, with
fresh seeds. A figure is the median, with the worst run in brackets. No run gave a wrong answer. The journal has what is known of the
misses: [data-path.md](data-path.md), [cache-misses.md](cache-misses.md) and [stones.md](stones.md).

| | 7bea43d | a9d1423 | target | |
| --- | --- | --- | --- | --- |
| lone: round trips of an insert; of a cancel | 4.02; 3.06 | 3.02; 2.06 | 3.2; 2.2 | met |
| packed: round trips of a cancel | 2.82 (2.82) | 1.80 (1.80) | 2.0 | met |
| packed: p99, µs | 369 (737) | 336 (1,032) | 0.6 times | **missed** |
| flat out, million updates/s | 3.60 (3.58) | 3.80 (3.51) | 1.5 times | **missed** |
| offered 20 million a second | 2.88 (2.75) | 2.70 (2.40) | 1.2 times the old flat out | **missed, and worse** |
| flat out over TCP, 1,024 in flight; now encrypted | 1.37 (1.29) | 1.34 (0.92) | 0.9 times the old flat out | **missed** |
| the same: p99, ms | 30 (35) | 59 (85) | | **worse** |
| walks flat out, million entries/s | 75 (74) | 76 (73) | 0.8 times | met |
| stalls: longest wait, ms | 2.5 (6.3) | 4.2 (4.6) | 10 | met |
| slow, at 5 ms: updates/s | 326,000, in 256 lanes | 326,000, in one list | held, without errors | met |
| slow: p99, in round trips | 11 (51) | 11 (11) | 20 | met |
| storm: round trips of an insert, mean | 22 (23) | 6.8 (7.2) | 6 | see below |
| the same, p99 | 41 (43) | 35 (35) | 12 | see below |
| storm: million updates/s | 0.28 (0.23) | 0.76 (0.62) | 2.5 times | met |
| storm: longest wait, ms | 96 (101) | 44 (81) | 50 | met |

Fans have since been laid further ahead. In three alternating pairs on a shared machine that took the storm's round trips from 5.9-8.5 to
4.2-4.5, and their p99 from 28-41 to 10-11. But three runs of e4855cf, on a host that kept the processors waiting, had 5.6 to 6.2, a p99 of 16 to 18,
0.48 to 0.53 million updates a second, and longest waits of 128 to 242 ms. So these targets are not yet shown to be met.

| | 7bea43d | 8eb039c | target | |
| --- | --- | --- | --- | --- |
| harlow: million updates/s; entries/s | 0.57 (0.43); 4.4 | 0.90; 3.8, in the one run that ended well | 2; 10, without errors | **missed** |
| the same at 0.8 and 4 million: errors | 554,000 (870,000) | 1,705 (330,000) | | |
| thousand: million entries/s | 1.82 (1.13) | 1.03 (0.97) | 0.95 | met, and **worse** |

**In four of six runs of `harlow.toml`, at 8eb039c and e4855cf, `floor` exited with 1,** because a few gateways had not ended 30 s after the trading.
The measured round trip has since been capped, and four runs on another machine then ended well, which does not prove the cause.
7bea43d is overloaded there too, but ends. At 0.8 million a second the p99 is now 0.9 s, where it was 0.15 s before fans and standbys.

## Failover through a standby

`big.toml` was run alternately with the commit before, on an idle machine. `faults.toml` was run on a shared one, and in its second
run waits of 27 ms came before any fault. Every run is shown, and none had an error or a wrong answer.

| longest wait, ms | c294090 | 834f21b | target |
| --- | --- | --- | --- |
| `big.toml`: a machine dies | 455, 431, 429 | 7.2, 7.9, **11.3** | 10 |
| it comes back | 12.9, 10.4, 5.6 | 7.0, 4.7, 6.2 | 10 |
| it freezes | 968, 945, 1,176 | 14.5, **16.0**, **58.5** | 15, **missed** |
| the worst p99 of any 100 ms, from 100 ms after the death | 361, 336, 336 | **1.3**, 0.5, **2.6** | 1, **missed** |
| `faults.toml`: a machine dies | | 6.7, **33.6**, 4.3 | 10 |
| it comes back | | 5.1, **50.8**, 4.0 | 10 |
| it freezes | | 10.7, **66.6**, 8.6 | 15 |

Three later pairs, of 7bea43d and 064af8e, gave these longest waits in ms, as a machine dies / comes back / freezes. None had an error.

| | 7bea43d | 064af8e |
| --- | --- | --- |
| `faults.toml` | 24 / 3.7 / 55, 21 / 3.0 / 42, 19 / 2.3 / 41 | 2.3 / 2.6 / 8.6, 1.0 / 4.8 / 8.6, 2.2 / 1.7 / 8.5 |
| `big.toml` | 462 / 7.0 / 917, 442 / 3.3 / 1,262, 366 / 6.9 / 789 | 5.5 / 2.5 / 9.7, 3.3 / 1.8 / 9.4, **17 / 35 / 101** |

The host kept the processors waiting for 12 s in that last run. **In each run of `big.toml` at 064af8e, one to three slots had not come back
when the floor stopped waiting.** 7bea43d had none.

In the third run of the first table's `big.toml` the host kept the virtual processors waiting for 4 s in all, against 0.6 s or less in the others. Failover has not been
timed on separate machines, nor at `harlow.toml`'s full rates, which the cluster does not yet sustain even without a fault.
