# What the fixes since 2bcad9a cost together

2bcad9a and aa1a223 ran alternately, three times each, on an otherwise idle machine with 32 vCPUs of an AMD EPYC. These are all the runs, in order.
No run had a failed call, a leak or a wrong answer. During aa1a223's first run the host kept the processors waiting for 42 s in all, and in no other for more than 9.

| workload | figure | 2bcad9a | aa1a223 |
| --- | --- | --- | --- |
| `flat`, on shared memory | million updates/s | 3.67, 3.64, 3.93 | 3.12, 3.50, 3.70 |
| | round trips of a cancel | 1.75, 1.76, 1.76 | 1.96, 1.98, 1.98 |
| `big`: a machine dies, and later one freezes, at 1M updates/s | p99 wait, ms | 0.52, 0.29, 0.26 | 11.9, 0.84, 0.87 |
| | longest wait, ms | 25, 17, 20 | 52, 36, 30 |
| Flat out on TCP with etcd | million updates/s | 1.62, 1.50, 1.78 | 0.71, 0.74, 0.79 |
| | p99 wait, ms | 28, 29, 26 | 80, 70, 64 |
| `faults.toml` on TCP with etcd, at 50,000 updates/s | median wait, ms | 0.34, 0.29, 0.29 | 2.8, 2.2, 2.1 |
| | p99 wait, ms | 2.5, 2.3, 2.4 | 21, 18, 14 |
| | longest wait, ms | 86, 27, 44 | 164, 162, 216 |

The first two are rows of `bench/published.py`. The others ran `floor` against a cluster of `up --transport tcp --directory etcd --memory-mib 256`.
The third had eight nodes and the settings of the row `tcp`. The last had five nodes, `gateways.rate=50000` and `checkers.rate=100000`.

So shared memory has lost about 4% of its rate, and its waits beside a failure have grown by half or more. We did not find out which fixes did that.
TCP with etcd has lost over half of its rate, and its median wait is seven times as long. [The held replies](held-replies.md#what-it-costs) alone halved that rate when they came.
The fixes after aa1a223 are not in these figures.

## Signatures, bulk reads of runs and the votes' own thread

5597d8c1 against c2f48c20, alternately, on 32 idle cores. No run had a wrong answer.

| | 5597d8c1 | c2f48c20 |
| --- | --- | --- |
| flat out on shared memory, M updates/s | 3.38, 3.62, 3.85 | 3.63, 4.23, 3.89 |
| flat out on TCP with etcd, M updates/s | 0.70, 0.90, 0.82 | 0.96, 0.90, 0.83 |
| there, p99 in ms | 63 to 73 | 81 to 112 |
| there at 50,000 a second, median in ms | 2.23, 1.79, 1.98 | 0.75, 0.65, 0.88 |
| its p99 | 8.9, 6.9, 6.9 | 3.7, 3.2, 4.3 |
| `harlow.toml`, M updates/s, with about 5M errors in each | 0.76, 0.87, 0.80 | 0.81, 0.92, 0.75 |

## Cheap fills, serving threads and parcels

5597d8c1 against f50922fe, in the same way. The new program's runs took 29% more processor time.

| | 5597d8c1 | f50922fe |
| --- | --- | --- |
| flat out on shared memory, M updates/s | 3.34, 3.60, 3.85 | 3.77, 4.43, 4.29 |
| its bytes for an update | 2,400 | 1,890 |
| flat out on TCP with etcd, M updates/s | 0.71, 0.79, 0.86 | 1.02, 1.21, 1.26 |
| there, p99 in ms | 59 to 79 | 55 to 66 |
| there at 50,000 a second, median in ms | 1.9 to 2.2 | 0.84 to 0.91 |
| its p99 | 6.3 to 9.0 | 3.8 to 4.3 |
| `harlow.toml`, M updates/s, with 4 to 5M errors in each | 0.80, 0.98, 0.98 | 0.91, 0.99, 1.08 |

## Counted crowds and ladders

5597d8c1 against 7011da8e, in the same way. The new program's runs took 32% more processor time.

| | 5597d8c1 | 7011da8e |
| --- | --- | --- |
| flat out on shared memory, M updates/s | 3.54, 3.95, 4.37 | 3.73, 4.30, 4.03 |
| flat out on TCP with etcd, M updates/s | 0.84, 0.88, 0.94 | 1.20, 1.30, 1.20 |
| there at 50,000 a second, median in ms | 2.10, 1.75, 1.77 | 1.02, 0.85, 0.88 |
| there at 1M a second beside walks, p99 in ms | 2,000 in all | 112, 178, 956 |
| its errors | 469,725, 400,567, 294,247 | 0, 0, 11,026 |
| `harlow.toml`, M updates/s, with 4 to 5M errors in each | 0.96, 1.08, 0.92 | 0.94, 1.07, 0.97 |
