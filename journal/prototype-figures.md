# The prototypes, once they were the project's own

The [cheaper update](update-cost.md), the [carried fans](carried-fans.md), the [new walker](walks.md) and the
[upkeep in bulk](bulk.md) together, against 3f60caa. The two programs ran alternately, three times with fresh seeds, on an idle virtual
machine with 32 vCPUs of an AMD EPYC. A figure is the median, with the worst run in brackets. No run gave a wrong answer, and nothing was run again.

| | 296e7b6 | times 3f60caa | required | aim | |
| --- | --- | --- | --- | --- | --- |
| lone: round trips of an insert; of a cancel | 3.03; 2.03 | | 3.2; 2.2 | | met |
| packed: round trips of a cancel | 1.75 (1.75) | | 2.0 | | met |
| packed: p99, µs | 148 (191) | 0.79 | 2 times | 0.6 times | **short of the aim** |
| packed: million entries/s | 10.0 (9.99) | | 9.9 | | met |
| flat out, million updates/s | 4.71 (4.53) | 1.17 | 1.1 times | 1.5 times | **short** |
| the same over TCP, 1,024 in flight | 1.56 (1.52) | 1.05 | 1 time | 2 times | **short** |
| walks flat out, million entries/s | 86 (85) | 1.00 | 0.8 times | 1.2 times | **short** |
| thousand: million entries/s | 1.04 (1.02) | | 0.95 | | met |
| storm: round trips of an insert, mean; p99 | 4.4 (4.6); 10 (11) | | 7; 24 | 5; 12 | met |
| storm: million updates/s | 0.85 (0.80) | 0.98 | 0.85 times | 1.3 times | **short** |
| storm: longest wait, ms | 17 (19) | | | 50 | met |
| slow: updates/s; entries/s | 325,700; 396,400 (383,100) | | 316,800; 380,000 | | met |
| slow: p99, in round trips | 10.9 (11.0) | | 15 | 10 | **short** |
| stalls: longest wait, ms | 2.1 (2.3) | | 15 | 2 | **short** |
| faults: longest wait as a machine dies; returns; freezes, ms | 2.2 (2.5); 2.0 (13.9); 7.8 (8.1) | | 20; 20; 30 | 5; 5; 10 | met |
| big: the same | 4.0 (6.7); 8.1 (11.5); 15.3 (30.3) | | 20; 20; 30 | 5; 5; 10 | **the last two are short** |

`packed`, `thousand`, `slow`, `faults` and `big` had no errors.

Three [rehearsals](rehearsal.md) of 200 machines had no errors. An insert's p99 was 21, 22 and 23 round trips, and walks got 398, 572 and
318 entries a round trip. With 597 homes and round trips of 10 ms, every home had a standby 1.7, 2.1 and 1.8 s after `init`, and two copies
2.1, 1.4 and 1.1 s after a freeze. The first of those misses the 2 s that we wanted.

## Again, on a slower machine

3f8b66b has a dozen more mends, and was measured in the same way. That machine was slower and noisier: 3f60caa did 3.06M updates/s there, and not 4.04M.
Every median met what is required. The worst runs in bold did not.

| | 3f8b66b | times 3f60caa |
| --- | --- | --- |
| packed: p99, µs | 557 (2,884) | 0.24 |
| flat out; over TCP, million updates/s | 3.81 (3.62); 1.02 (0.92) | 1.25; 1.19 |
| walks flat out; thousand, million entries/s | 71 (57); 1.39 (1.20) | 1.06 |
| storm: round trips of an insert, mean; p99 | 4.5 (4.6); 11 (12) | |
| storm: million updates/s; longest wait, ms | 0.75 (0.74); 53 (1,684, which is not explained) | 1.05 |
| slow: entries/s; p99 in round trips | 401,200 (**374,800**); 10.9 (10.9) | |
| stalls: longest wait, ms | 3.6 (8.2) | |
| faults: a machine dies; returns; freezes, ms | 9.6 (**25.5**); 3.5 (12.3); 15.7 (**35.1**) | |
| big: the same | 13.7 (**28.3**); 6.1 (12.2); 25.6 (**32.1**) | |

Three rehearsals had no errors, a p99 of 24, 20 and 21 round trips, and 447, 476 and 512 entries a round trip. In five runs every home had a standby
1.9 to 2.3 s after `init`, and two copies 1.1 to 1.3 s after a freeze.

`harlow.toml` overloads that machine. In one run of each, 3f8b66b did 0.72M updates/s and walked 6.4M entries/s, and 3f60caa did 0.91M and 3.0M.
Both had over 6 million errors and a p99 of 10 s.

## Our wrong guess

On eight cores, the cheaper update alone had been 1.46 times as fast. At full size it is 1.17 to 1.25 times, although it has
29% fewer instructions. We have not found what limits it there.
