# One machine, before the witnesses and the spines

These are the figures of commit 2a3a093, on an idle virtual machine with 32 vCPUs of an AMD EPYC. Messages went over shared memory with 2 µs
injected, unless the row says otherwise, and every update was mirrored. A figure is the median of three runs with fresh seeds, with the worst run in
brackets. No run gave a wrong answer. That commit predates the witnesses, the spines, the walker in patches and `take`.

| workload | figure | |
| --- | --- | --- |
| `lone`: one operation at a time | round trips of an insert; of a cancel | 3.03; 2.03 |
| `packed`: 2M updates/s and 10M entries/s | round trips of a cancel | 1.75 |
| | p99, µs | 180 (7,864) |
| `packed`, flat out and without checkers | million updates/s; 3f60caa did 3.6 | 4.00 (3.84) |
| the same over TCP, with 1,024 in flight | million updates/s; 3f60caa did 1.15 | 1.61 (1.60) |
| `packed`, with 20 checkers flat out | million entries/s; 3f60caa did 81 | 87 (75) |
| `stalls`: clients pause and die | longest wait, ms | 2.8 (3.6) |
| `faults`: a machine dies; comes back; freezes | longest wait, ms | 3.5 (7.7); 1.1 (21); 9.0 (9.0) |
| `big`: the same with nodes of 2 GiB | longest wait, ms | 3.4 (7.4); 2.1 (2.6); 16 (18) |
| `slow`: a round trip of 5 ms | updates/s, all that were offered | 326,000 |
| | p99, in round trips | 11 (11) |
| `storm`: 400 gateways at one price | round trips of an insert: mean; p99 | 4.4 (4.4); 10 (11) |
| | million updates/s; 3f60caa did 0.74 | 0.78 (0.75) |
| | longest wait, ms | 35 (43) |

Over shared memory a client learns from the kernel that a node is stopped, so a freeze costs less there than it would on a network.

## What the fixes up to 30e24f1 cost

The [bugs](README.md#bugs) that were mended between 0020fc8 and 30e24f1 were measured together. The two commits ran alternately, three times each,
on another idle machine of that kind. No run had an error or a wrong answer.

| median (the range) | 0020fc8 | 30e24f1 |
| --- | --- | --- |
| flat out, million updates/s | 4.31 (4.27 to 4.52) | 4.45 (4.31 to 4.56) |
| the same over TCP, with 1,024 in flight | 1.72 (1.69 to 1.77) | 1.65 (1.57 to 1.67) |
| its longest wait, ms | 93 (75 to 123) | 386 (93 to 398) |
| 20 checkers flat out, million entries/s | 94 (93 to 94) | 89 (89 to 97) |
| `faults`: longest wait, ms | 8.9 (8.4 to 9.7) | 8.6 (8.0 to 10.2) |

Which fix lengthened the longest waits over TCP was not traced. An update takes about 2% more instructions, and as many round trips.

## Overload

During these runs the host often kept the machine's processors waiting, and flat out did 3.55M updates/s.

| workload | million updates/s | million entries/s | |
| --- | --- | --- | --- |
| `packed`, offered 20M/s | 3.15 (3.08) | | 0.89 of flat out |
| `packed`, flat out with 1,024 in flight | 3.27 (3.10) | | 0.92 of flat out |
| half of `harlow.toml` | 1.0 | 6.0 (4.1) | no failovers; over 1% of the updates failed; 3f60caa had a p99 of 7.3 s |
| all of `harlow.toml` | 0.97 (0.97) | 5.9 (5.5) | 4.6M updates refused or failed in 10 s |

So one machine does not carry Harlow's floor. These single runs of 20 s, at 6b89238, show what it does carry. In the second pair a gateway was
paused for 50 ms twice a second, and the busiest machine was killed.

| share of `harlow.toml` | errors | p99, ms | longest, ms | with faults: errors | p99, ms | longest, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 35%: 0.7M updates/s and 3.5M entries/s | 0 | 52 | 428 | 0 | 27 | 213 |
| 45% | 5,417 | 268 | 2,000 | 0 | 124 | 777 |

In one pair of runs, 400 gateways did 1.07M updates/s flat out, and 0.91M when offered 2.4M. Busy loops that took the cores for four seconds caused no failover. The p99
was back within 0.3 s of their end with 16 gateways, which had been offered eight times what they could then do. With 400 it took 0.6 s, after an overload that was only slight.

A newer EPYC held half of it for 10 s without errors and with a p99 of 4.7 ms, and did 1.45M updates/s and 8.2M entries/s when offered all. Those are single runs too.
