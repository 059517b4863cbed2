# Shifts: where 32 cores go, and how far today's list can go on them

## The problem

One machine of 32 cores carries only half of `harlow.toml` ([crowded-cores](crowded-cores.md)). Before [redesigning the list](blocks.md), we asked what could be gained beneath it.

**Taking turns in shifts, with another split of the cores, gains 1.5 times, and still does not hold the floor.** We did not ship it. It does nothing for separate machines, costs `storm.toml` a quarter, and lets a paused client
delay its neighbours for a few milliseconds. [patches/shifts.patch](patches/shifts.patch) has the code, for 45e9a01. The simulator was not run on it.

These are medians and ranges of three alternating runs, on an EPYC of family 25. Other figures are from single runs of a few seconds. *The newer machine*, of family 26, is a third faster, but gave only eight cores beside other work.

| millions a second | 45e9a01 | the prototype |
| --- | --- | --- |
| `harlow.toml`: updates | 1.01 (0.98 to 1.11) | 1.55 (1.39 to 1.58) |
| `harlow.toml`: entries | 5.3 (5.1 to 6.6) | 9.3 (8.7 to 10.1) |
| flat out on TCP | 1.68 (1.68 to 1.70) | 1.87 (1.68 to 1.99) |
| flat out on shared memory | 4.39 (4.00 to 4.96) | 4.31 (3.81 to 4.67) |
| `storm.toml` | 0.80 (0.80 to 0.81) | 0.58 (0.57 to 0.70) |

## Where the cores go

| | cores | cost | shares, % |
| --- | --- | --- | --- |
| gateways | 16 | 17 µs an update | list and index 33; scheduler, admission and prefetching 17; the floor 11; transport 11; batcher 10 |
| nodes | 10 | 1.1M context switches a second, at 4 µs | switching 39; verbs 31; rings 18 |
| checkers | 5 | 0.9 µs an entry | walking 35; polling 22; kernel 16 |

No function is large. The cost lies in sharing a core: a call's frames go cold between its round trips, and a gateway that loses its core in the midst of its calls also loses their races.

| gateways | µs an update | an insert's round trips | messages an update |
| --- | --- | --- | --- |
| a core each, 8 nodes | 3.7 | 3.3 | 0.6 |
| a core each, 200 nodes | 6.3 to 6.8 | 3.3 | 4.9 |
| 25 to a core, flat out | 10 | 4.6 | 6.9 |
| the same, overloaded, beside checkers | 17 | 4.9 | 7.4 |
| the same, in shifts | 11 | 3.9 | 6.5 |

The whole floor would therefore take 53 of these cores as it is, 35 in shifts, and 26 if sharing cost clients nothing. That last is the roofline of today's layout: about 2.5M updates a second, or 3.4M on the newer machine.

## Shifts

Only two gateways of a core are awake at once, or six walkers, and the rest sleep on a futex inside `AsyncClient::wait`. After 2 ms a shift *closes*: it begins no more calls, and finishes those that it has begun.
The idea had failed twice before, and our first version failed too, with 0.65M against 0.92M. Closing made the difference. It took an insert's lost CASes from 0.35 to 0.04, and its hops from 0.76 to 0.17.

These runs were offered 2.4M updates and 10M entries a second. Two equal ones differed by 13%.

| | cores of nodes, checkers, gateways | M updates/s | M entries/s |
| --- | --- | --- | --- |
| 45e9a01 | 10, 5, 16 | 0.82 | 5.1 |
| shifts alone | 10, 5, 16 | 1.19 | 11.4 |
| and the small changes below | 10, 5, 16 | 1.47 | 11.3 |
| and another split | 8, 4, 20 | 1.48, 1.67 | 7.0, 7.5 |
| that without closing | 8, 4, 20 | 1.35 | 7.7 |
| that without shifts | 8, 4, 20 | 1.09 | 3.9 |
| nothing bound to cores: without shifts; with them | | 0.73; 0.97 | 6.9; 10.6 |

The split of 8, 4 and 20 flatters a little, since it took the spot checker's core.

| change | its own gain |
| --- | --- |
| Shifts of gateways | +45% |
| Shifts of walkers | 2.2 times |
| The split of cores | 0 to +13%, paid for in walks. Without shifts it is a loss. |
| Fans planned for a round trip of 3 ms | 0.1 to 0.2 fewer round trips an insert, and a rate within the noise |
| A node serves one round in a turn | Within the noise |
| Nine small changes to prefetching, polling and the call queue | +13% together on the newer machine, and not visible at full size. The call queue gave 4%, and each other under 2%. |
| The last three rows together | +24% |
| A profile-guided build with link-time optimisation | +6% in the median of six pairs side by side, and −9% in three taken in turn |

Shifts raise the median wait on a crowded core from 1.6 ms to between 5 and 8, even at half the load. `wait` can overrun its limit by 50 ms, or by 250 for a walker. On `storm.toml` the p99 doubles, and some gateways do 17 times as much as others.

## TCP flat out

On the newer machine an update costs a gateway 6.6 µs, against 2.8 over shared memory. The kernel takes 0.9 to 1.3 of the difference, the cipher 0.8, and the same code running cold 1.8. With a fast cipher and no cold frame it would still need 4.0 µs,
which is slower than Redis. The cause is 2 KB and four steps for each update.

| change | gain | cost |
| --- | --- | --- |
| Send to a node once it has 8 KB, and not in waves | +7% | It was not tried between machines. |
| Our own TLS records, without OpenSSL's copies | +14%, but −2% and −27% on the newer machine | Security code of our own. It never renews its keys, and must not ship. |
| OpenSSL 3.5, whose AES-GCM uses AVX-512 | +16% to +38% in four pairs, though the profile explains only a tenth | Debian 12 has 3.0. |

## What failed

| tried | result |
| --- | --- |
| More cores for gateways, without shifts | 0.84M with 7 cores for nodes, and 0.69M with 5, against 0.92M. Slow nodes lengthen every race. |
| 24 calls in flight, so that their frames fit the cache | −15% |
| Prefetching spare frames, the nodes' tables or doorbells; a poll without branches | Each within 2% |
| On TCP: Reno; 256 calls in flight | Within the noise; −7% |

We did not build three more, whose bounds were low: shorter chain headers (3%), io_uring (the time is in the TCP stack, and not in the system call), and a batcher of half the cost (5%).
