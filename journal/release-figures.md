# 0.3.0 against 0.2.0

**As deployed, 0.3.0 has 1.6 times the rate, under half the median wait, and a third of the longest wait at a fault. On shared memory its rate flat out is no higher.**
Of 54 targets it meets 16, is short of the aim in 25, and fails the limit in 13.

## Method

The two releases ran in turn, three rounds each, with a fresh seed for each round. The cases are the rows of `bench/published.py`. They took two series, each on an idle virtual machine of its own with 32 vCPUs of an EPYC of family 25.
Series 1, on the manual's machine A, had `flat`, `paced`, `harlow`, the faults, and everything with etcd. Series 2, on B, had `flat` again and the rest. No ratio mixes the two.
The build was 0.3.0 before its last few fixes, so [a third series](#after-the-last-fixes) repeated the main cases with them.

[The table of all runs](release-figures.csv) has every figure that was kept. No run failed, gave a wrong answer or leaked a slot.
In the third round of series 2 the host kept 0.3.0's processors waiting for 108 s in all, and in no other round of those two series for more than 3. That round is counted. It has the worst `half`, `thousand` and interfaces.

## The targets

A verdict goes by the median. *FAILED* misses the limit, and *short* misses only the aim. Limits that are multiples of another figure are worked out. The ratio is of the medians, 0.3.0 to 0.2.0.

### As deployed

| case | figure | 0.2.0 | 0.3.0 | ratio | limit; aim | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| deployed-lone | median, µs | 623; 606; 631 | 279; 279; 283 | 0.45 | 280; 125 | short |
| deployed-calm | median, µs | 1,966; 1,868; 1,786 | 803; 795; 811 | 0.43 | 654; 187 | **FAILED** |
| deployed-calm | p99, µs | 6,685; 6,816; 5,898 | 3,867; 3,539; 3,277 | 0.53 | 2,340; 668 | **FAILED** |
| deployed-flat | updates/s | 840,000; 858,000; 832,000 | 1.35M; 1.31M; 1.34M | 1.59 | 1.68M; 3.36M | **FAILED** |
| deployed-mixed | errors | 347,000; 435,000; 427,000 | 0; 0; 0 | 0.00 | 0; none | met |
| deployed-mixed | entries/s | 418,000; 318,000; 337,000 | 1.21M; 1.09M; 1.38M | 3.60 | 3M; 4.95M | **FAILED** |
| deployed-mixed | p99, µs | 2M; 2M; 2M | 73,400; 45,600; 19,900 | 0.02 | 50,000; 8,000 | short |
| deployed-faults | longest wait, µs | 122,000; 118,000; 114,000 | 35,500; 37,400; 42,500 | 0.32 | 50,000; 10,000 | short |
| deployed-faults | errors | 0; 0; 0 | 0; 0; 0 |  | 0; none | met |

### The path of an update

| case | figure | 0.2.0 | 0.3.0 | ratio | limit; aim | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| lone | insert, round trips | 3.03; 3.05; 3.03 | 3.03; 3.03; 3.04 | 1.00 | 3.2; 2.2 | short |
| paced | cancel, round trips | 1.93; 1.94; 1.94 | 1.64; 1.64; 1.64 | 0.85 | 1.6; 1.3 | **FAILED** |
| paced | fill, round trips | 5.69; 5.66; 5.65 | 3.91; 3.91; 3.91 | 0.69 | 4.25; 3 | short |
| paced | p99, µs | 328; 246; 193 | 197; 199; 221 | 0.81 | 246; 123 | short |
| paced | entries/s | 10M; 10M; 10M | 10M; 10M; 10M | 1.00 | 9.9M; none | met |
| paced | errors | 0; 0; 0 | 0; 0; 0 |  | 0; none | met |
| flat | bytes an update | 2,393; 2,404; 2,408 | 1,932; 1,924; 1,918 | 0.80 | 1,900; 900 | **FAILED** |
| flat | updates/s | 3.6M; 4.04M; 4.19M | 4.53M; 4.21M; 3.96M | 1.04 | 5.25M; 8.08M | **FAILED** |
| fills | updates/s | 2.23M; 2.63M; 2.42M | 3.06M; 2.87M; 3.29M | 1.26 | 3.15M; 4.85M | **FAILED** |
| resting | updates/s | 2.36M; 2.7M; 2.8M | 3.3M; 3M; 3.24M | 1.20 | 3.24M; 5.41M | **FAILED** |
| tcp | updates/s | 1.27M; 1.52M; 1.5M | 1.34M; 1.47M; 1.24M | 0.90 | 1.95M; 3.75M | **FAILED** |
| walks | entries/s | 76.3M; 81.7M; 84.6M | 81.6M; 81.6M; 78.7M | 1.00 | 77.6M; 163M | short |
| thousand | entries/s | 1.03M; 1.08M; 1.11M | 1.03M; 1.07M; 1.61M | 1.00 | 950,000; none | met |
| thousand | errors | 0; 0; 0 | 0; 0; 0 |  | 0; none | met |

### Hot prices

| case | figure | 0.2.0 | 0.3.0 | ratio | limit; aim | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| storm | insert, round trips | 4.13; 3.99; 3.98 | 3.65; 3.71; 3.74 | 0.93 | 4.5; 3 | short |
| storm | insert, p99 of round trips | 10; 10; 10 | 7; 8; 8 | 0.80 | 14; 6 | short |
| storm | updates/s | 799,000; 820,000; 859,000 | 878,000; 863,000; 815,000 | 1.05 | 820,000; 1.64M | short |
| storm | longest wait, µs | 54,700; 56,900; 56,700 | 95,400; 126,000; 89,700 | 1.68 | none; 20,000 | short |
| slow | updates/s | 326,000; 326,000; 326,000 | 325,000; 326,000; 326,000 | 1.00 | 317,000; none | met |
| slow | entries/s | 402,000; 384,000; 407,000 | 400,000; 384,000; 403,000 | 1.00 | 380,000; none | met |
| slow | errors | 0; 0; 0 | 0; 0; 0 |  | 0; none | met |
| slow | p99 in round trips | 7.92; 8.54; 8.87 | 7.95; 7.94; 7.93 | 0.93 | 10; 5 | short |

### Failovers

| case | figure | 0.2.0 | 0.3.0 | ratio | limit; aim | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| stalls | longest wait, µs | 2,931; 2,856; 2,275 | 3,627; 2,401; 1,227 | 0.84 | 15,000; 2,000 | short |
| faults | a machine dies: longest wait, ms | 6.4; 4.1; 3.1 | 1.7; 2.1; 1.4 | 0.41 | 20; 5 | met |
| faults | it comes back: longest wait, ms | 1.9; 1.1; 1.1 | 9.3; 2.7; 6.9 | 6.27 | 20; 5 | short |
| faults | it freezes: longest wait, ms | 11.2; 9.4; 18.5 | 15.4; 9.3; 10.1 | 0.90 | 30; 10 | short |
| faults | errors | 0; 0; 0 | 0; 0; 0 |  | 0; none | met |
| big | a machine dies: longest wait, ms | 12.6; 7.9; 10.6 | 5.6; 7.7; 7.9 | 0.73 | 20; 5 | short |
| big | it comes back: longest wait, ms | 1.2; 20.3; 5.1 | 1; 10.4; 1.7 | 0.33 | 20; 5 | met |
| big | it freezes: longest wait, ms | 15.6; 18.6; 24.8 | 16.7; 17.1; 17.5 | 0.92 | 30; 10 | short |
| big | errors | 0; 0; 0 | 0; 0; 0 |  | 0; none | met |

### Load

| case | figure | 0.2.0 | 0.3.0 | ratio | limit; aim | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| overload | updates/s | 2.89M; 3.52M; 3.28M | 3.64M; 3.45M; 3.87M | 1.11 | 3.2M; 3.76M | short |
| deep | updates/s | 2.86M; 3.13M; 2.91M | 3.39M; 3.28M; 3.44M | 1.16 | 3.01M; 3.76M | short |
| half | repairs without a fault | 0; 0; 0 | 0; 24; 0 |  | 0; none | met |
| half | errors | 317,000; 170,000; 105,000 | 58,000; 198,000; 1.17M | 1.17 | none; 0 | short |
| half | entries/s | 5.54M; 5.29M; 5.26M | 6.01M; 5.93M; 4.78M | 1.12 | 5.29M; 4.95M | met |
| half | messages an update | 8.04; 8.03; 8.01 | 7.87; 7.98; 8.22 | 0.99 | 7.23; 4 | **FAILED** |
| half | p99, µs | 2.01M; 2M; 2M | 612,000; 2.01M; 2.01M | 1.01 | 1M; 2,000 | **FAILED** |
| harlow | updates/s | 976,000; 955,000; 927,000 | 849,000; 1.04M; 936,000 | 0.98 | 1.15M; 1.98M | **FAILED** |
| harlow | entries/s | 5.07M; 5.87M; 5.31M | 5.98M; 6.07M; 6.23M | 1.14 | 5.31M; 9.9M | short |
| harlow | errors | 4.66M; 4.75M; 4.88M | 5.25M; 4.37M; 4.84M | 1.02 | none; 0 | short |
| harlow | p99, µs | 2M; 2M; 2M | 2.01M; 2.01M; 2.01M | 1.01 | none; 10,000 | short |

### Disks

| case | figure | 0.2.0 | 0.3.0 | ratio | limit; aim | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| disk-flat | updates/s |  | 1.05M; 928,000; 987,000 |  | 802,000; 1.2M | short |
| disk-calm | p99, µs |  | 9,961; 13,900; 13,200 |  | 25,000; 3,000 | short |
| disk-calm | errors |  | 0; 0; 0 |  | 0; none | met |

Several verdicts are within the noise: `deployed-lone` passes by 1 µs, `resting` fails by 0.1%, and `fills` by 3%. `deployed-mixed` passes its p99 by the median, and missed it in one run.
In series 2, `flat` did 3.30M, 3.82M and 3.81M with 0.2.0, and 3.90M, 3.76M and 3.73M with 0.3.0, which is 0.99 times. `overload` and `deep` are held against that.

## After the last fixes

Series 3, on a further such machine. No call of 0.3.0 failed. The host kept the processors waiting for 16 to 18 s in each round of 0.2.0, and for at most 4 in those of 0.3.0.

| case | figure | 0.2.0 | 0.3.0 | ratio |
| --- | --- | --- | --- | --- |
| `flat` | M updates/s | 3.72, 3.86, 4.51 | 3.47, 4.14, 4.60 | 1.07 |
| `paced` | p99, µs | 356, 283, 152 | 565, 225, 164 | 0.80 |
| `deployed-flat` | M updates/s | 0.81, 0.86, 1.04 | 1.07, 1.34, 1.33 | 1.54 |
| `disk-flat` | M updates/s | | 0.89, 0.99, 1.01 | |
| `deployed-calm` | median, ms | 2.82, 1.72, 2.85 | 0.78, 0.72, 0.66 | 0.26 |
| | p99, ms | 11.9, 5.6, 13.5 | 3.5, 3.2, 2.6 | 0.27 |
| `deployed-faults` | longest wait, ms | 155, 2,000, 207 | 40, 36, 45 | 0.19 |
| | failed updates | 0, 5,015, 0 | 0, 0, 0 | |

So the fixes cost nothing that shows. `deployed-calm` would pass its limits here, but mostly since 0.2.0 was slower than in series 1, perhaps by the host. Its verdicts above stand.

## Where 0.3.0 is worse

None of these was traced. They are medians of series 1 and 2, and in this table 0.3.0's median lies outside 0.2.0's range.

| case | figure | 0.2.0 | 0.3.0 |
| --- | --- | --- | --- |
| `storm` | longest wait, ms | 57 | **95** |
| | bytes an update | 2,803 | 3,287 |
| `faults` | longest wait as the machine comes back, ms | 1.1 | **6.9** |
| `harlow`; `half` | longest wait, s, where the deadline is 2 | 2.0; 2.0 | **2.7; 2.9** |
| | round trips of an insert | 4.95; 4.86 | 5.31; 5.33 |
| | bytes an update | 3,534; 3,433 | 3,601; 3,634 |
| `harlow` | median wait, ms | 110 | 115 |
| `thousand` | round trips of an insert (p99); messages an update | 4.11 (9); 9.5 | 4.40 (12); 10.3 |
| `tcp` | p99, ms; an insert's p99 of round trips; messages an update | 31; 11; 0.35 | 34; 12; 0.48 |
| `deployed-flat` | round trips of an insert | 3.79 | 4.17 |
| `stalls`; `faults`; `walks` | the same | 3.09; 3.10; 3.57 | 3.17; 3.18; 3.65 |
| `deployed-calm`; `-faults`; `-mixed` | messages an update | 4.6; 4.4; 0.4 | 4.8; 4.6; 1.5 |
| `deployed-faults` | repairs | 440 | 483 |
| `paced`; `slow` | longest wait, ms | 6.7; 151 | 8.4; 170 |
| `slow`; `half` | an insert's p99 of round trips | 9; 17 | 10; 18 |
| one client on shared memory, many calls open | inserts a second, by the interface | | **6 to 22% fewer** |
| one client on shared memory | the shell singly, thousand a second; the descriptor's wait, µs | 44; 16 | 31; 22 |

Within 0.2.0's range, `tcp` has 0.90 of the rate and `harlow` 0.98, and `half` has 1.17 times the errors. Clients repaired homes without any fault in one run of `half` (24) and one of `deployed-calm` (15), and never with 0.2.0.

**Flat out the gain has gone.** [The cheaper update](least-update.md#the-rates) once had 1.28 times the rate, later builds 1.13, and this one 1.04, 0.99 and 1.07. The bytes and round trips that it saved are still saved.
The slower single client suggests that an insert has become dearer, and the inserts' round trips point to [counted crowds](counted-crowds.md#the-cost-on-a-fast-link). That is a guess. [What each change gained](gains.md) has the steps.

## Interfaces and matchers

Series 2, by `bench/interfaces.py --orders 50000`, in thousand inserts a second. TCP is without etcd.

| | shared memory: 0.2.0 | 0.3.0 | TCP: 0.2.0 | 0.3.0 |
| --- | --- | --- | --- | --- |
| C++, 64 open, `wait` | 381, 357, 360 | 333, 335, 205 | 142, 140, 144 | 132, 138, 93.2 |
| C++, 64 open, the descriptor | 337, 284, 353 | 270, 263, 262 | 122, 135, 129 | 126, 114, 84.2 |
| C, `farlist_call_many` | 279, 301, 323 | 245, 266, 181 | 129, 126, 136 | 129, 125, 94.9 |
| Python, `insert_many` | 184, 187, 181 | 160, 172, 112 | 93.5, 100, 94.2 | 99, 98.3, 80.4 |
| Python, 64 asyncio tasks | 70.2, 71.7, 72.4 | 67.7, 71.2, 40.6 | 47.4, 49.3, 49 | 48, 46.8, 45.5 |
| shell, `--in-flight 64` | 156, 164, 149 | 143, 131, 109 | 85.3, 90.9, 93.6 | 91.8, 89, 73 |
| C++, one at a time | 85.8, 65.4, 84.8 | 85.3, 85.7, 76.2 | 8.63, 8.76, 11 | 9.92, 10.2, 8.19 |
| Python, one at a time | 64, 40.1, 63.7 | 62.8, 64.1, 44.9 | 8.77, 9.24, 8.49 | 9.23, 8.92, 7.94 |
| shell, one at a time | 38.5, 44.1, 46.4 | 27.9, 47.8, 31.4 | 8.09, 8.46, 8.64 | 8.2, 7.68, 7.66 |
| an order each millisecond, `wait`: median, µs | 14, 15, 14 | 18, 13, 21 | 103, 119, 95 | 103, 93, 151 |
| its share of a core | 0.36, 0.36, 0.37 | 0.36, 0.37, 0.39 | 0.78, 0.71, 0.8 | 0.79, 0.91, 0.67 |
| the descriptor: median, µs | 16, 20, 16 | 22, 22, 25 | 193, 169, 187 | 184, 179, 261 |
| its share of a core | 0.11, 0.12, 0.09 | 0.13, 0.14, 0.14 | 0.23, 0.21, 0.2 | 0.21, 0.2, 0.27 |

| `matchers` | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| one: thousand orders a second; round trips of a fill | 48.8, 47.3, 48.3; 3.2 | 57.6, 57.5, 54.6; 2.7 |
| eight | 145, 145, 139; 8.9 to 9.5 | 162, 161, 150; 7.9 to 8.2 |

## Against the baseline

[The baseline's figures](baseline.md) are from another day and machine, so only the counts and the orders of magnitude compare.

| `lone.toml` | baseline | 0.3.0 |
| --- | --- | --- |
| updates/s | 24 | 95,200 |
| round trips of an insert; of a cancel | 25,484; 2,931 | 3.03; 1.96 |
