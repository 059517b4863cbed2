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
