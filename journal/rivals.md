# Giving the rivals their best

**Problem.** A comparison is worth only as much as the effort spent on the other side. `./run bench`
(`bench/rivals/`) sets farlist against Redis, and against itself with a lock for each list.

Until the last section, the figures here are from single runs of 2 or 3 s on a shared machine, held to
the 20 of its 32 cores that were mostly free. The same setting gave 3.09M and 2.85M updates/s, so read
nothing into 10%. They chose the settings, and are not the comparison.

## Redis

The driver uses floor's order flow and floor's way of counting. It checks the order and checksum of
every entry walked, and that the replicas end with as many entries as were acknowledged. An update is
acknowledged by the `WAIT 1` that ends its batch. Wherever there was a choice, Redis got the better:

- Clients use Unix sockets, even against farlist on TCP. Nothing goes to disk.
- Lists are dealt to shards by their known traffic, and not by a hash.
- A fill is one `ZPOPMIN`, where farlist's gateway calls `first` and then `cancel`.
- Checkers read the replicas, without scores, and hiredis allocates nothing for a reply.
- It may have as many operations in flight as it likes. farlist keeps packed.toml's 16 x 64.
- Its gateways record no history, and farlist's do.

Flat out:

| shards | gateways x in flight | updates/s | p99 |
| --- | --- | --- | --- |
| 8 | 4 x 2,048 | 2.21M | 14 ms |
| 12 | 4 x 8,192 | 2.46M | 44 ms |
| 20 | 2 x 16,384 | 2.49M | 26 ms |
| 20 | 8 x 2,048 | 2.62M | 21 ms |
| 20 | 4 x 4,096 | 2.73M | 16 ms |
| 20 | 4 x 16,384 | 3.09M | 57 ms |
| 20 | 4 x 65,536 | 3.08M | 201 ms |
| 28 | 5 x 16,384 | 3.39M | 64 ms |

**A wrong guess:** that a core for each primary and each replica would be best. With `WAIT` the two
take turns, and each is busy less than half the time, so it takes more shards than cores to fill them.

| part | tried | kept, for each core |
| --- | --- | --- |
| 1.25M updates/s with 6.25M entries/s | p99 of 13.2, 4.3 and 3.8 ms with 8, 12 and 20 shards; of 9.7, 4.3 and 7.4 ms with 1, 2 and 4 gateways | 1 shard, 0.1 gateways |
| 200k updates/s with 1M entries/s | p99 of 7.4, 2.5 and 2.0 ms with 2, 4 and 8 shards; gateways made no difference | 0.4 shards, 0.1 gateways |
| walks | 30.5M, 35.1M and 33.2M entries/s with 12, 20 and 32 shards and 24, 40 and 100 checkers | 1 shard, 2 checkers |

Turning off the flat encoding of small sets made no clear difference to updates, and cost walks a
fifth, so it stays at its default. The `tune-` parts of `./run bench` repeat these searches.

## A lock for each list

`locked_floor` is the floor, with its whole check, and a lock word around each insert and cancel. The
head of `locked_floor.cc` lists what is done in the lock's favour.

**The first version was a straw man.** A gateway with a queue sent its next CAS in the same message as
its release, always won, and starved the others: offered 1M updates/s by 12 gateways, with no faults,
it did 200-270k. Now the next CAS waits for the release to land, and it does 750k. (The machine
was not equally busy in the two runs, and a lock suffers much from that.)

That is still short of stalls.toml's 1M, since the busiest list takes one update at a time. A run at
that rate shows this ceiling, and hides what a pause costs. So the benchmark also runs at 400k, which
the lock holds with a p99 of 64 µs when nothing fails.

## The comparison

At 93d9bbe, on an idle machine with 32 vCPUs of an AMD EPYC. Medians of three runs, and the worst.

**The settings did not carry over.** Scaled to 32 cores, the best row above is 45 shards and 8 gateways,
which gave only 2.60M updates/s there, and 4 gateways gave 3.26M (single runs). Leaving it would have
handed farlist a win of a third. With 4 gateways the number of shards hardly matters.

| flat out | updates/s | p99 |
| --- | --- | --- |
| farlist, shm | 3.51M (3.23M) | 0.98 ms (1.03) |
| farlist, tcp | 0.72M (0.67M) | 6.1 ms (6.2) |
| Redis, 16 shards, 4 x 16,384 (kept) | 3.41M (3.30M) | 42 ms (43) |
| Redis, 32 shards, 4 x 16,384 | 3.40M (3.25M) | 52 ms (63) |
| Redis, 45 shards, 4 x 16,384 | 3.34M (3.09M) | 91 ms (105) |

That is a tie over shared memory, and a clear win for Redis over sockets. So flat a result may mean that
Redis's four gateways are the bound; five or six were not tried.

At 200k updates/s with 1M entries/s, the p99 was 63 µs (65) over shm, 1,753 µs (1,819) over tcp, and
1,196 µs (1,212) for Redis, whose settings for that part were not tuned again. Walks were not compared.

With gateways pausing and dying at 400k updates/s, the lock raised the p99 from 63 µs (67) to 98 µs
(118), the p99.9 from 110 µs (116) to 4.9 ms (19.7), and the longest wait from 0.66 ms (0.67) to 53 ms
(55), which is one whole pause.

## Valkey 9.1

Debian 12's Redis is 7.0, so the rival is now Valkey wherever `./run bench` can have it. The driver is the same. Its last check compared only counts, and now reads every list from the replicas,
and compares a sum of the keys' hashes with that of the acknowledged updates. Changing two keys behind its back, which keeps the count, was noticed. farlist's processes now scale with the cores, as the rival's do.

All that follows is from three cores of an AMD EPYC, **on which compilers and simulators ran at idle priority**. A quiet machine, and 32 cores, are still to be measured.

In single runs flat out, 2, 3 and 6 shards did up to 305k, 356k and 382k updates/s. A second gateway gained nothing at the best settings, and with 6 shards 1,024 in flight did as well as 16,384.
`io-threads` of 2 and 4 gained nothing, and cost up to a third, so the cores go to shards. Since settings did not carry over before, `flat` runs three, and the best counts.

| medians | farlist, shm | farlist, tcp | Valkey's best |
| --- | --- | --- | --- |
| updates/s flat out, three runs | 317k | 129k | 249k |
| the same ten minutes later, five runs | 590k | 235k | 203k |
| and again, three runs | 516k | 203k | 246k |
| p99 of those, ms | 0.6 to 1.5 | 1.3 to 2.6 | 16 to 27, with 1,024 in flight |
| entries/s walked flat out | 7.6M | 5.8M | 4.0M |
| p99 at 20k updates/s and 100k entries/s, ms | 0.8 | 1.3 | 3.7 |
| p99 at ten times that, ms; errors in the worst run | 120; 186k | 2,000; 162k | 43; none |

The ratio over shared memory went from 1.3 to 2.9 with the host's other work, so **twice Valkey's rate is not shown**. farlist's best median is 1.5 times Valkey's best run.
Valkey won two of the three rounds against TCP. It also did better near the limit of these cores, though its driver has no deadline, and so cannot count an error.

## Over TCP, and on disks

The `deployed-` parts set farlist with TLS and etcd against Valkey over TCP, which has no TLS. Valkey's settings come from single runs of 3 s on 32 idle cores.

| shards | gateways x in flight | M updates/s flat out | p99, ms |
| --- | --- | --- | --- |
| 16 | **4 x 16,384**; 6; 8 | **3.03**; 2.60; 2.70 | 41; 77; 100 |
| 16 | **4 x 4,096**; 6; 8 | **2.53**; 2.29; 2.16 | 18; 29; 43 |
| 32 | 4 x 16,384; 6; 8 | 2.65; 2.56; 2.69 | 56; 180; 491 |
| 32 | 4 x 4,096; 6; 8 | 1.74; 2.25; 2.01 | 23; 34; 60 |

So with batches that deep, TCP costs it nothing against Unix sockets. Offered 2M updates and 10M entries a second, it held the updates in all four settings that were tried, and walked 4.4M to 5.7M entries.
20 shards had a p99 of 20 ms, and 32 of 30.

**`WAITAOF` would be a straw man.** With `appendfsync always` and `WAITAOF 1 1 0`, two shards on four busy cores did 16,384 updates a second, which is one batch, at a p99 of 1.9 s.
We take it that the replica answers the request for its offset before it syncs, and again only by its timer. `WAIT` and then `WAITAOF` did 80,000, but with 16 shards the driver hung in every run, for a cause that we did not find.
The part `durable` therefore uses `WAIT` alone, with `appendfsync always` on both copies, under which a server syncs before it writes any reply.

## 0.3.0 as deployed

`./run bench deployed-flat deployed-full deployed-light durable` against Valkey 9.1.0, on 32 idle vCPUs of an EPYC. It is not the machine of [the comparison with 0.2.0](release-figures.md).
These are all the runs, of 4 s each and in turn. None had a wrong answer. **Valkey wins every row, so the aims of being level flat out and ahead on the mix are missed.**

| load | system | M updates/s | M entries/s | median, ms | p99, ms | failed updates |
| --- | --- | --- | --- | --- | --- | --- |
| flat out | farlist, 8 nodes, 16 x 1,024 in flight | 0.925, 0.948, 0.966 | | | 73, 62, 63 | 0 |
| | Valkey, 16 shards, 4 x 16,384 | 3.65, 3.31, 3.72 | | | 35, 37, 32 | 0 |
| | Valkey, 16 shards, 4 x 4,096 | 2.73, 2.49, 3.04 | | | 15, 15, 14 | 0 |
| 2M and 10M | farlist, the same with 4 checkers | 1.12, 0.87, 0.82 | 0.95, 0.67, 0.71 | 9.8, 25, 44 | 2,000 in all | 1.48M, 2.05M, 2.34M |
| | Valkey, 20 shards, 4 x 16,384, 10 checkers | 2.04 in all | 5.27, 6.24, 5.30 | 3.9, 2.4, 3.6 | 15, 13, 15 | 0 |
| 200,000 and 1M | farlist, 4 nodes, 4 x 1,024, 2 checkers | 0.20 in all | 0.76, 0.70, 0.69 | 2.6, 2.4, 3.5 | 12, 12, 24 | 0 |
| | Valkey, 13 shards, 4 x 16,384, 4 checkers | 0.20 in all | 0.99, 1.01, 1.01 | 0.45, 0.52, 0.37 | 2.0, 2.5, 1.3 | 0 |
| flat out, on disks | farlist, 8 nodes, 16 x 1,024 | 0.897, 0.939, 0.926 | | | 70, 66, 66 | 0 |
| | Valkey, 16 shards, 4 x 16,384 | 2.17, 1.70, 1.65 | | | 55, 64, 65 | 0 |

By the medians Valkey has 3.9 times the rate flat out, and with shorter pipelines 2.9 times at a quarter of the p99. With disks it has 1.8 times. On the mix it has 2.3 times the updates and 7 times the entries, though it too misses the 10M.
At the light load its waits are a sixth of farlist's.

Valkey's settings are those of the last section. farlist's were tried flat out a few minutes later, in one run each with 16 gateways:

| nodes | M updates/s with 256 in flight; 1,024 | p99, ms |
| --- | --- | --- |
| 4 | 0.48; 0.59 | 40; 110 |
| **8** | 0.83; **1.21** | 24; 46 |
| 12 | 0.99; 1.12 | 19; 47 |

So the comparison had farlist's best setting. But that same setting did 1.21M here and 0.92M to 0.97M above, and we do not know why. With 1.21M, Valkey's lead would be 3.0.

**What this leaves open.** farlist's settings for the two paced loads were not tuned, and nor were Valkey's again. Valkey has no TLS and no witnesses, and its driver has no deadline. `WAITAOF` was not run, for the reason above.
Shared memory was not set against Valkey again: [the last such runs](published-figures.md) gave 1.3 to 1.4 times its rate.
