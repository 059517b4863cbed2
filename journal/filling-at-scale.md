# Why 200 machines could not fill their lists

**The problem.** [Two runs of two](where-the-time-goes.md#200-machines) ended when one resting order had been `unavailable` three times, for 6 s. The janitors had failed 58 and 103 homes over, though no node had failed.
The clients' logs are gone. So what follows shows a cause that suffices, and cannot prove that it was the one.

## Our wrong guess

We took the failovers for the cause, and slow witnesses or a busy etcd for theirs. So 25 nodes ran as processes, in a grid of relays with etcd, while some were stopped at random. Each row is one run on four cores.

| stopped | homes that janitors failed over | the fill | writes to etcd a second |
| --- | --- | --- | --- |
| none | 0 | ends | 7 to 36 |
| six nodes, for 30 ms in every 130 | not counted | ends | 6 to 35 |
| six nodes, for 50 ms in every 150, with 0.5% of packets lost | 0, and 22 moves | ends | not counted |
| four nodes, for up to 1 s every 2 s | 100, and 3 moves | ends | 8 to 60 |

So a few nodes that stall for over 600 ms explain the failovers, and no call then waited more than 2.4 s. Late witnesses start no storm of beats in etcd.
An idle node does make about 20 reads a second there, and the rate trebles while clients connect. Who makes those was not traced. A move also logs "fails over", so the counts on 200 machines may include some.

## The cause

The wind tunnel used to fill its lists gently, over a fast network. With `--slow-fill` it does as the floor does:

    wind_tunnel workloads/harlow.toml --slow-fill --round-trip-ms 60 --slow-machines 20 --slow-ms 60 cluster.memory_mib=48 checkers.count=0 seconds=0.1 warmup_seconds=0 gateways.rate=1000 seed=5

Eight of 400 gateways then gave up, **without a single suspicion.** With `--slow-ms 100` it was 69, and without slow machines none.

A split takes about a dozen round trips, in which a busy list gains hundreds of entries. So in the first seconds the indexes lag, and searches follow links one by one.
A step takes 110 ms there, and a deadline has time for 18. A search leaves a waymark for the next only after 16, and hints for the rest only if it succeeds. So the next try failed at the same place.

## Options

One list of 1,500 entries, 20 gateways and a round trip of 150 ms, so that a deadline has about twelve. Each cell has four seeds. An order was tried up to 15 times.

| | the most tries of one order | the fill, s |
| --- | --- | --- |
| as it was | over 15, over 15, 7, 8 | 51, 49, 24, 23 |
| in the second half of a deadline, a hint for every second entry passed, however young | 6, 10, 5, 6 | 18, 33, 16, 20 |
| **in the second half, a waymark every second round trip** | 7, 8, 7, 7 | 20, 23, 19, 21 |
| both | 6, 5, 5, 7 | 17, 17, 16, 21 |

The second does nothing for fans or marked entries, and adds hints to a crowd that is overloaded already. The third changes only a number in the rule that there was.
A first version of it was due by hops, which an unlink does not count, and span for ever.

Tries still fall off only by a factor of three to ten each. So among a million orders a few need more than three, and the floor now tries a resting order 15 times. The fill is not measured.

**What is left.** The indexes lag as before, and the fill still answers `unavailable` about once in a thousand. No run on 200 machines has tried this.
