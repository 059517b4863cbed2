# The figures of the first design

The first data path, which has since been [replaced](data-path.md), took one more round trip for each update, and had neither fans nor standbys.
These figures are from an otherwise idle virtual machine with 32 vCPUs of an AMD EPYC (512 KiB of L2
each), over shared memory with 2 µs injected, every update mirrored. [lanes-at-scale.md](lanes-at-scale.md) has
those for separate machines.

A figure is the median of three runs with fresh seeds, with the worst run in brackets, unless it says
"once". It is from commit 466f475. Those marked † are older, from b29aa75 or 93d9bbe. No run gave a wrong
answer or leaked a slot. As a time, a round trip is the run's own `fabric.round_trip_us`: about 2.7 µs with
packed.toml, and 4 to 6 µs with lone.toml.

The machines differ from one day to the next by more than most changes do. So *before* is commit e52f35f,
run alternately with the later commit, which is called *after*, on the same machine. The first whole version, which searched from the head, is
in [the journal](baseline.md).

## The targets

| workload | target | before | after | |
| --- | --- | --- | --- | --- |
| lone (cfd7580) | mean round trips: insert ≤ 5, cancel ≤ 4 | 4.01 and 3.11 | 4.01 and 3.06 | met |
| | insert p99 ≤ 16 round trips | 25 µs (28) | 25 µs (26), or 6.3 round trips (6.5) | met |
| lone, 1,000,000 entries † | mean round trips ≤ 7 | | 4.00 and 3.11 | met |
| the same at one price, cancelled by key † | mean round trips ≤ 7 | | 4.00 and 4.09 | met |
| storm | 400 gateways do twice what one does (79k/s †) | 243k/s (219k) | 255k/s (254k) | met |
| | ≤ 8 failed CASes an insert | 3.2 (3.2) | 2.8 (2.9) | met |
| | p99 ≤ 20 ms | 6.0 ms (6.6) | 6.1 ms (6.3) | met |
| | nobody starves, no errors | longest wait 73 ms (74) | 100 ms (110); each did 762 to 10,463 updates in 3 s; no errors | met |
| packed | 2M updates/s and 10M entries/s, no errors | the same | 2.05M and 10.0M, no errors | met |
| | p99 ≤ 50 round trips | 754 µs (819) | 406 µs (459), or 151 round trips (168) | **missed** |
| | ≤ 7 messages an update | 4.1 (4.2) | 4.5 (4.7) | met |
| | ≥ 100 entries a round trip | 201 (200) | 203 (201) | met |
| packed, flat out, no checkers | more updates/s than Redis ([below](#the-rivals-)) | 2.97M (2.97M) | 3.00M (2.97M) | **a tie** |
| | no long searches | longest wait 132 ms (233) | 5.0 ms (7.2) | met |
| stalls | p99.9 ≤ twice that without faults (233 µs †) | 279 µs (303) | 205 µs (262) | met |
| | longest wait ≤ 20 ms | 2.9 ms (4.0) | 1.5 ms (2.5) | met |
| faults | keeps up, no errors | the same | 1.02M/s, no errors | met |
| | longest wait ≤ 100 ms | 36 ms (37) | 38 ms (40) | met |

**Why packed misses its p99.** The median wait is 57 µs, and 99% of updates take 9 round trips or
fewer. The rest of the wait is a queue. The workload's bursts offer each gateway 187k updates/s, which
is all that it can do on this machine. So the p99 follows the machine's speed:

| machine | flat out | p99 before | p99 after | in round trips |
| --- | --- | --- | --- | --- |
| the AMD above | 3.0M/s | 754 µs (819) | 406 µs (459) | 151 (168) |
| a faster AMD, at cfd7580 | 3.6M/s | 520 µs (614) | 242 µs (258) | 94 (97) |
| Intel, 2 MiB of L2, at 5e7374b | 4.2M/s and more | 162 µs (215) | 123 µs (215) | 51 (89) |

Single runs on the Intel machine in a quieter hour had 71 µs, which is 30 round trips. On a host whose
other tenants hold the processors back for seconds, the p99 has been anything up to 124 ms.

```
./run build
one_price='books.at_best=1 books.drift_ticks_per_s=0 books.price_levels=1 gateways.cancel_by_key=1'
bench/figures.py lone 'lone books.deepest=1000000' "lone books.deepest=1000000 $one_price" \
  'storm seconds=3' 'storm gateways.count=1' 'packed seconds=6' \
  'packed seconds=3 gateways.rate=0 checkers.count=0' 'stalls seconds=6' faults
```

## Rougher flow †

Each was run once, with no errors: packed.toml for 4 s at 1M updates/s and 5M entries/s, with one
change. Round trips are mean / p99 / most. Walks of short lists deliver few entries a round trip.

| change | insert | cancel | p99 wait | entries a round trip |
| --- | --- | --- | --- | --- |
| none | 4.19 / 8 / 20 | 3.32 / 8 / 16 | 90 µs | 210 |
| `books.drift_ticks_per_s=2000` | 4.26 / 8 / 17 | 3.32 / 8 / 17 | 98 µs | 222 |
| `books.price_levels=10000000 books.scatter=1` | 4.23 / 8 / 17 | 3.32 / 8 / 18 | 98 µs | 229 |
| `books.at_best=1` | 4.38 / 9 / 22 | 3.34 / 8 / 23 | 111 µs | 191 |
| `gateways.clock_skew_us=20000` | 4.20 / 8 / 16 | 3.32 / 8 / 16 | 104 µs | 214 |
| `books.rerank_every_s=0.5` | 4.23 / 7 / 18 | 3.34 / 8 / 19 | 104 µs | 32 |
| `gateways.fills=1 gateways.rate=2e5` | 4.69 / 9 / 16 | 7.90 / 12 / 19 | 90 µs | 227 |
| `books.deepest=0 books.shallowest=0` | 4.37 / 6 / 14 | 3.51 / 7 / 23 | 91 µs | 17 |

```
bench/figures.py 'packed seconds=4 warmup_seconds=1 gateways.rate=1e6 checkers.rate=5e6 books.at_best=1'
```

## The rivals †

Redis gets packed.toml's order flow on sharded sorted sets, with a replica each and a pipelined `WAIT`.
[rivals.md](rivals.md) says how it was tuned.

| | flat out: updates/s | flat out: p99 | 200k updates/s and 1M entries/s: p50 | p99 |
| --- | --- | --- | --- | --- |
| farlist, shm | 3.51M (3.23M) | 0.98 ms (1.03) | 15 µs (15) | 63 µs (65) |
| farlist, tcp | 0.72M (0.67M) | 6.1 ms (6.2) | 557 µs (573) | 1,753 µs (1,819) |
| Redis | 3.41M (3.30M) | 42 ms (43) | 344 µs (344) | 1,196 µs (1,212) |

**Where Redis wins.** Over sockets it wins outright: it does nearly five times farlist's updates, and
answers sooner under light load. Over shared memory the two rates are within each other's spread, and
farlist's gain is in the waits. An earlier probe of Redis, on another machine, gave 4.4M updates/s,
which farlist has not reached here. Walks flat out were not compared on this machine; Redis delivered
35M entries/s while it was being tuned, and may well win there too.

The tcp figures are from before traffic was encrypted, which [takes about a third](tls.md) of the rate.
Over tcp, farlist holds packed.toml at a tenth of its rates, as above. Once each, it also held 500k
updates/s with a p99 of 4.3 ms, but only 1.5M of 2.5M entries/s, and fell behind at 1M updates/s.

What freedom from locks buys, on stalls.toml at 400k updates/s, which both versions hold:

| | p50 | p99 | p99.9 | longest |
| --- | --- | --- | --- | --- |
| lock-free | 15 µs (15) | 63 µs (67) | 110 µs (116) | 0.66 ms (0.67) |
| a lock for each list | 19 µs (19) | 98 µs (118) | 4,915 µs (19,661) | 53 ms (55) |

```
./run bench flat light-stalls
./run bench light --set seconds=3
```

## The whole floor on one machine

harlow.toml puts 200 nodes, 400 gateways and 600 checkers on the 32 cores. **It misses its rate.** The
gateways' processor time is the bound. With 25 of them to a core, every turn starts with cold caches, and an
update costs 13 to 18 µs where the rate allows 8. [The journal](crowded-cores.md) has the attempts.
These runs are at commit 5e7374b, for 5 to 10 s.

| target | before | after | |
| --- | --- | --- | --- |
| 2M updates/s and 10M entries/s, p99 ≤ 20 ms, no errors | 877k (691k) and 3.2M | 645k (586k) and 5.5M; the backlog outlasts the 2 s deadline, and 3.4M updates fail | **missed** |
| starts, fills and stops within 60 s | 13 s | 17 s (18) | met |
| under 16 GiB | 11 GiB † | once, on the Intel machine: 11 GiB | met |
| the busiest list on ≥ 16 nodes | 200 | 200 | met |
| no node serves over 10% of the verbs | 0.8% | 0.7% | met |
| thousand.toml keeps up through the loss of a machine | p99 9.0 ms (21), longest 73 ms (277) | 203k updates/s and over 1M entries/s; p99 6.1 ms (18), longest 68 ms (160); no update failed, and one walk did in three runs | met but for that walk |

Scaled down, with five entries asked for each update. *Hurt* means that a gateway is paused for 50 ms twice a
second, and that the busiest machine is killed. Every run is shown.

| machine | updates/s | | p99 before, ms | p99 after | longest wait before | after |
| --- | --- | --- | --- | --- | --- | --- |
| AMD | 500k | hurt | 63, 180, 180 | 11, 15, 403 | 1,082, 1,995, 2,000 | 425, 509, 1,451 |
| AMD | 700k | | 143, 151, 170 | **not held**: 1,426, 1,661, 2,047 | 766, 1,050, 1,757 | 2,527, 2,683, 3,324 |
| Intel | 800k | | 63, 75, 216 | 8, 24, 117 | 897, 1,507, 1,538 | 257, 660, 1,439 |
| Intel | 800k | hurt | 58, 75, 315 | 5, 32, 70 | 1,480, 1,769, 2,000 | 218, 682, 1,527 |

At the full rate the Intel machine does 0.83M updates/s (0.75M), and did 1.19M (1.02M) before. Hurt at the full rate,
once, it gave no wrong answer and lost nothing; 4.7M updates failed with the backlog, and the longest wait was 6.5 s.

**This is a trade, and not all gain.** Clients on a crowded core now take short, fair turns. Below the knee
that cuts the p99 several times over. Beyond it they do a quarter to a third fewer updates than when each held
the core for a tick, while the checkers deliver more. The knee is near 0.55M updates/s on the AMD machine and
0.85M on the Intel.

No update failed in the 500k and 800k runs of the later code. In most of the 800k runs, before and after, some walks
did: up to 64 of them were `unavailable`, since checkers that share a core with 120 others can lose one era after
another. The longest waits are of searches that [chase the growing end](hints.md#chasing-the-end-of-a-level)
of the busiest price level.

```
cat workloads/harlow.toml - > workloads/hurt.toml <<END
[[fault]]
at_s = 1
kind = "pause"
target = "gateway"
for_ms = 50
every_s = 0.5
[[fault]]
at_s = 5
kind = "kill"
target = "busiest_machine"
for_ms = 0
END
scaled='seconds=8 gateways.rate=8e5 checkers.rate=4e6'
bench/figures.py 'harlow seconds=5' thousand "harlow $scaled" "hurt $scaled"
```
