# Where the time goes

**The question, which only separate machines can answer.** With all of `harlow.toml` on 200 machines, are the machines busy, is it the tail, or do they wait, and for what?
On one machine a link takes microseconds, no host steals a core, and there is no second hop.

**At 5597d8c1, 200 machines never got as far as trading, in two runs of two.** So the table is from 64, with their share of the load.
There the calls mostly wait for round trips that take 15 times the limit, each node's one thread is nearly full, and a tenth of the machines have most of the errors.

## Method

    OBSERVE=1 MEMORY_MIB=512 SETTLING_S=20 bench/machines.sh INDEX HOSTS RUN WORK count_slots=0
    bench/time_spent.py --csv machines.csv EVERY_MACHINE/WORK/RUN

`observe.py` reads the kernel's counters of every thread each second, samples all cores with perf, and times bare UDP echoes between random machines. It takes 0.07 of a core.
The machines were virtual, with 4 cores of an AMD EPYC, and their network is a tunnel that runs on those cores. **Their hosts were unusually busy:** an idle machine lost 0.2 to 0.3 of a core, and the worst over two.
Each figure is from one run. Compare it only with runs on the same machines.

## 200 machines

| seconds from the start | first run | second, with the 20 slowest machines exchanged |
| --- | --- | --- |
| founded and settled | 88 | 74 |
| 10,000 lists made and opened | 112 | 100 |
| a gateway gives up filling, which ends the run | 163 | 133 |
| while filling, the median machine's cores: user, kernel, stolen, idle | 0.3, 1.0, 0.5, 2.2 | 0.3, 0.9, 0.4, 2.3 |
| stolen at the 90%, and from the last | 1.6, 2.4 | 1.7, 2.6 |
| a bare echo, ms: median, 99%, longest | 4.1, 59, 235 | 3.5, 62, 265 |
| homes that the two janitors failed over, though no node had failed | 103 | 58 |
| etcd's machine, busy cores of 8 | 3.8 | 3.8 |

One resting order got `unavailable` until its 6 s were over: on one machine in the first run, and on two in the second. One of those three had lost only 0.1 of a core, so the cause was not the gateway's own machine.
Which memory was out of reach is not known, since the clients' logs were not fetched. Machines were half idle, and no echo that came back took even 0.3 s, so **it is neither the cores nor the network by themselves.**
The janitors suspected a few nodes again and again, after 600 ms. Such a node is silent while its witnesses are, which is the first suspect. Earlier commits [did trade at this size](slow-machines.md#200-machines).
The two runs took most of the machine time that there was.

## 64 machines

They were offered 650,000 updates a second, for 20 s. The *grid* has 8 columns, so that most messages cross two links, as on 200. The *row* is the default at this size, and ran afterwards. Neither had a wrong answer.
[The file beside this one](where-the-time-goes.csv) has each machine of the grid.

| | the limit | grid | row |
| --- | --- | --- | --- |
| a step, idle; loaded, ms | 5 | 15; **76** | 21; 86 |
| an update: median; p99, ms | 15; 75 | 174; **2,013** | 201; 2,181 |
| inserts: median; p99; round trips (their p99) | | 306; 2,064; 5.3 (17) | 411; 2,282; 5.9 (20) |
| cancels | | 70; 1,158; 1.9 (10) | 78; 1,309; 1.9 (10) |
| fills | | 596; 2,886; 8.0 (20) | 671; 2,819; 8.0 (20) |
| failed updates, of 13M | 0 | 193,552 | 505,001 |
| entries walked a second | 3.2M | 1.27M | 0.78M |
| bytes an update, before packing | | 4,520 | 4,900 |
| a bare echo before the floor: median; mean; 99%, ms | | 2.5; 4.0; 23 | 2.9; 5.1; 34 |
| under load | | 4.2; 9.2; 92 | 5.6; 13.9; 132 |

A failed call counts as 2 s, and over 1% failed, so both p99s are the deadline.

**The limit.** A step must cross one link there and back, and its reply must wait for one round of votes, which is another. At the idle median of 2.5 ms each, that is 5 ms.
An update's limit is that times today's round trips: about 3 at the median, and 15 at the p99. So the step is 15 times its limit, and the p99 at least 27 times.
If every update took the two round trips of an uncontended insert, both would be 10 ms. Bandwidth is no limit: a machine sent 38 MB and 3,700 packets a second in the grid, and 20 MB and 8,400 in the row, of about 175 MB and 25,000.

### The phases

Seconds from the start, in the grid, and the row's in brackets.

| | half of the machines | 90% | the last | why the last were last |
| --- | --- | --- | --- | --- |
| start | 61 (70) | 61 (70) | 61 (70) | All meet. Founding and settling take 44 s, and making the lists 17. |
| fill | 104 (120) | 112 (128) | 121 (144) | Machines start in turn, over 14 s, and then take 35 s. Those that lost two cores took 50. |
| trading | 146 (170) | 146 (171) | 146 (171) | By the clock. |
| drain | 151 (176) | 151 (176) | 152 (176) | No tail. The backlog takes 5 s everywhere. |
| check | 156 (182) | 157 (183) | 157 (185) | They read in turn. The count of slots and the merge are left out. |
| a machine's own median wait, ms | 159 (189) | 323 (445) | 604 (965) | Its host: see below. |
| its own p99, ms | 1,694 (2,114) | 2,097 (2,315) | 2,416 (2,617) | Even the best machine had 1,476. |
| its errors | 1,034 (2,904) | 10,933 (27,811) | 32,863 (48,687) | |

### What a machine did

The median machine of the grid spent **33% of its four cores in user code, 29% in the kernel, 10% stolen, 0% on disk and 28% idle.** In the row it was 31%, 35%, 10%, 0% and 22%.
Below are mean cores of the 90% with the shortest steps, in the grid. The last column is from perf.

| | user | kernel | ready, but waiting for a core | of its samples |
| --- | --- | --- | --- | --- |
| **the node's server and relay, one thread** | 0.50 | 0.20 | 0.17 | packing 33%, the kernel's network 21%, TLS 13%, libc 11%, its own code 7% |
| its keeper | 0.02 | 0.02 | **0.11** | sleeping and waking 24%, the kernel's network 23%, TLS 16% |
| two gateways | 0.53 | 0.18 | 0.53 | their own code 53%, sleeping and waking 13%, the kernel's network 13%, TLS 7% |
| three checkers | 0.14 | 0.07 | 0.23 | their own code 45% |
| the spot checker, at the lowest priority | 0.04 | 0.03 | 0.40 | |
| the tunnel, with the machine's agent and the kernel's threads | 0.09 | 0.66 | 1.07 | the kernel's network, about 60%; the agent has no samples |
| the observer | 0.04 | 0.03 | 0.05 | |

So farlist's own processes spend about 0.27 of a core in the kernel's network code, and the tunnel takes 0.75 more. In the row the tunnel takes 1.1.

**What a step of 76 ms waits for.** Its links take 16 ms: 1.75 of them, at the loaded mean of 9.2. The gateway's admission holds it for about 7, by `queued_ns`.
The other 53 were **not divided**, since this program has no stamps: they are the relays' turns, the votes, the threads' queues, and the slowest of a step's messages. An idle step, of 15 ms where the links take 4 to 7, shows that the first two are large without any load.

### Why the last were last

| machines of the grid, by cores stolen | stolen | idle | echo, ms | step | median wait | p99 | errors in all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16 | 0.07 | 1.22 | 6.0 | 64 | 147 | 1,611 | 14,612 |
| 16 | 0.29 | 1.12 | 6.8 | 69 | 155 | 1,694 | 16,026 |
| 16 | 0.51 | 1.13 | 7.0 | 69 | 159 | 1,678 | 16,480 |
| 10 | 1.11 | 0.78 | 10.6 | 86 | 208 | 2,013 | 31,824 |
| 6 | 2.10 | 0.47 | 28.0 | 129 | 403 | 2,181 | 114,610 |

They were slower machines, and had no more work and no fault. A machine's step follows its stolen cores with a correlation of 0.92, and six machines had 59% of the errors.
But **those that lose nothing still take 64 ms a step,** ten times their own echo. They wait for others: every gateway uses homes, relays and witnesses on the slow ones.

## What follows

1. **They mostly wait, so change how they coordinate.** Votes should not wait for a turn or for a slow witness, and homes and relaying should leave a machine that stays slow.
2. **The node's one thread is nearly full.** It runs, or waits for a core, 88% of the time on the median machine, and 95% on the worst. A third of its work is packing. So each byte saved shortens its queue.
   The keeper waits for a core three times as long as it runs, and every held reply waits for the keeper.
3. **Round trips multiply all of it.** The slowest 1% take 15 or more, and a fill takes 8.
4. Find what is out of reach for 6 s while 200 machines fill, before the next run at that size. Keep the `farlist-failed-*` folders then.

## 32 machines, with 0.3.0

**The question, which only separate machines can answer.** Do fewer round trips, homes that leave slow machines and [parcels](parcels.md) halve the p99 of 5597d8c1, and end the collapse of the two busiest instruments?
The targets were set on 32 machines, and with fewer the two instruments cannot have their true heat.

**The share meets its target, and the two instruments miss theirs.** They were to fail at most one update in 10,000, and fail one in 50 to 200. They no longer collapse.

5597d8c1 (*old*) and a2392448 (*new*, which had [counted crowds](counted-crowds.md) in their first form) ran in this order on the same machines, for 15 s and 4.9M updates each. *The two* is `gateways.count=384 gateways.rate=330000 books.instruments=2`.
No run had a wrong answer, or failed. Runs 1 and 13 were observed, which costs 0.07 of a core. Times are in ms.

| order | load | program | cores stolen, mean | updates/s | failed | median | p99 | a step | entries/s | bytes an update | suspicions |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | the share | old | 0.89 | 280,000 | 335,498 | 220 | 2,248 | 86 | 0.58M | 4,950 | 10 |
| 6 | | old | 0.61 | 321,000 | 37,215 | 74 | 1,812 | 50 | 0.91M | 3,630 | 48 |
| 9 | | old | 0.70 | 324,000 | 34,748 | 87 | 1,795 | 49 | 1.00M | 3,760 | 92 |
| 1 | | **new** | 0.83 | 330,000 | 12,310 | 98 | 1,242 | 57 | 1.04M | 3,000 | 86 |
| 5 | | **new** | 0.52 | 326,000 | 771 | 58 | 487 | 30 | 1.45M | 2,780 | 0 |
| 10 | | **new** | 0.50 | 326,000 | 4 | 53 | 369 | 26 | 1.53M | 2,710 | 0 |
| 4 | the two | old | 0.37 | 153,000 | 1,323,701 | 1,124 | 2,550 | 105 | 1.34M | 14,790 | 40 |
| 8 | | old | 0.73 | 123,000 | 1,662,191 | 2,013 | 2,953 | 133 | 0.34M | 16,760 | 692 |
| 11 | | old | 0.44 | 158,000 | 1,305,274 | 889 | 2,617 | 91 | 0.91M | 14,440 | 481 |
| 3 | | **new** | 0.52 | 331,000 | 76,083 | 212 | 2,131 | 93 | 1.11M | 3,990 | 12 |
| 7 | | **new** | 0.62 | 323,000 | 93,713 | 224 | 2,282 | 102 | 1.16M | 3,920 | 55 |
| 12 | | **new** | 0.46 | 334,000 | 25,286 | 174 | 1,778 | 81 | 1.32M | 3,350 | 94 |
| 13 | | **new** | 0.34 | 303,000 | 235,295 | 176 | 2,248 | 77 | 0.95M | 4,710 | 23 |

By the medians the share has 0.27 of the p99 and a 48th of the errors. The hosts favoured the new program by 0.06 to 0.2 of a core in each pair, and the first pair alone would just miss, at 0.55 of the p99.
What each change gave is not known from these runs. Run 13 was an extra one, for the table below, and failed one update in 20.

### What a machine did

Mean cores, of the 90% with the shortest steps. One machine's observer died in run 13, and is left out.

| | the share: user, kernel | waiting for a core | the two: user, kernel | waiting for a core | of its samples, on the share |
| --- | --- | --- | --- | --- | --- |
| **the node's server and relay** | 0.26, 0.19 | 0.37 | 0.34, 0.18 | **0.45** | the kernel's network 30%, TLS 14%, packing 13%, sleeping and waking 12%, libc 12% |
| its keeper | 0.03, 0.03 | 0.14 | 0.03, 0.03 | **0.21** | sleeping and waking 27%, its own code 21%, the kernel's network 19% |
| its vote desk and other threads | 0.03, 0.05 | 0.19 | 0.02, 0.04 | **0.21** | the kernel's network 25%, sleeping and waking 23%, TLS 14% |
| two gateways, or twelve | 0.44, 0.18 | 0.61 | 0.77, 0.35 | 3.84 | their own code 46%, sleeping and waking 17%, the kernel's network 14% |
| three checkers | 0.16, 0.08 | 0.31 | 0.43, 0.08 | 0.68 | their own code 42% |
| the tunnel, with the machine's agent and the kernel's threads | 0.12, 0.84 | 2.20 | 0.10, 0.72 | 0.82 | the kernel's network, about 60% |
| the median machine: stolen; idle | 0.63; 0.97 | | 0.20; 0.64 | | |
| a bare echo under load, ms: median; mean | 6.0; 14.1 | | 3.9; 7.6 | | |
| a step, ms | 57 | | 77 | | |
| round trips of an insert, a cancel and a fill | 4.6, 1.4, 5.7 | | 6.5, 1.4, 8.1 | | |

- **On the two instruments no node is hot.** Nearly every one sends 21 to 37 MB a second. But **each node's thread runs or waits for a core 97% of the time,** and half of that is waiting, beside its machine's twelve gateways.
  A step takes ten echoes there. Every client waits for every node, so the next thing to try is a higher priority for the node's process, such as `Nice=-10` in its unit. That was not run.
- On the share, the hosts set the tail as before. The three machines that lost most cores had half of the errors in run 1, and three quarters of that run's errors were calls that never began.

## Priority and pacing, on 32 machines

**The question, which only separate machines can answer.** Nodes there wait for a core as long as they run, and nearly every message between a node and its own machine's clients has a system call and a wake-up to itself.
Does a higher priority for the node shorten the waits, and does it pay to pace those messages, the links or the votes? On one machine no tunnel competes for the cores. The two instruments need 32 machines for their heat.

**Priority pays where the machine is crowded, and no pacing does.** [The switches](patches/wire-knobs.patch) changed at random every 2.5 s, on all machines at once, of which the first 1.2 s were left out.
Each load had 51 such trials in one run, whose answers were not checked. The figures are changes in % by a regression on the machines' mean logarithms, with their standard errors.

| | the two: median | p99 | busy cores | the share: median | p99 | busy cores |
| --- | --- | --- | --- | --- | --- | --- |
| without any | 86 ms | 846 ms | 3.0 | 41 ms | 234 ms | 2.4 |
| **the node has a nice value of -10** | **-18** ± 2 | -15 ± 12 | +4 | -2 ± 1 | -10 ± 7 | +1 |
| it sends to a client at most every 1 ms | 0 ± 3 | -12 ± 17 | -3 | +1 ± 1 | +6 ± 8 | -3 |
| every 2.5 ms | +2 ± 3 | -3 ± 15 | -4 | +6 ± 1 | +6 ± 9 | -6 |
| a client sends at most every 1 ms | +8 ± 2 | +13 ± 12 | +1 | +4 ± 1 | 0 ± 6 | -3 |
| a link carries a packet at most every 3 ms | +2 ± 3 | 0 ± 16 | -1 | 0 ± 1 | 0 ± 8 | -3 |
| every 6 ms | +2 ± 3 | +7 ± 16 | -2 | +11 ± 1 | +1 ± 8 | -10 |
| three witnesses of four are asked at first | +2 ± 2 | +8 ± 13 | 0 | +3 ± 1 | +9 ± 7 | 0 |
| batches are at least 3 ms apart | -3 ± 2 | -13 ± 12 | 0 | -1 ± 1 | -5 ± 7 | -2 |
| *the hosts take 0.1 of a core more from the mean machine* | *+18* | *+38* | | *+10* | *+22* | |

We had expected pacing to halve the gateways' cost, which is ten times that of one machine. It saves 3 to 6% of the cores, so that cost is cold caches or the like, and not the system calls.
The last row matters more than all the others: **the p99 follows what the hosts steal.** The priority went into the node's unit.

## 32 and 64 machines, with the program as it ships

**The question, which only separate machines can answer.** With counted crowds, slow witnesses replaced and the node's priority, does the share keep its lead over 5597d8c1, do the two instruments meet their target, and do the ten hold on 64 machines?
And what would stop a run on 200?

**The two instruments now meet their target, in four runs of five. On quiet hosts the share is no better than 5597d8c1, and neither fails a call. On starved ones it just meets its target. The ten keep their rate on 64 machines. Starved hosts still decide everything.**

*New* is f5272b3a, and *old* is 5597d8c1 without a priority. Each run had 15 s, and none had a wrong answer. Slots were not counted. Times are in ms, and rows are in the order of their runs.

### 32 machines

The share and the two ran on two sets of machines at once. A run has 4.7M updates, or 5.1M.

| load | program | cores stolen: mean, most | updates/s | failed | median | p99 | longest | a step | entries/s, failed walks | suspicions |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the share | new | 0.16, 0.6 | 316,000 | 0 | 31 | 161 | 1,300 | 14 | 1.57M, 0 | 0 |
|  | new | 0.24, 1.4 | 316,000 | 0 | 35 | 214 | 1,599 | 16 | 1.57M, 0 | 0 |
|  | new, observed | 0.31, 1.6 | 316,000 | 0 | 40 | 247 | 1,750 | 19 | 1.51M, 0 | 0 |
|  | old | 0.28, 0.9 | 317,000 | 0 | 42 | 214 | 1,359 | 18 | 1.61M, 0 | 0 |
|  | new | 0.26, 1.1 | 316,000 | 0 | 35 | 201 | 1,438 | 17 | 1.57M, 0 | 0 |
| the two | new | 0.33, 1.3 | 341,000 | 1,259 | 93 | 738 | 6,864 | 44 | 1.62M, 10 | 210 |
|  | new | 0.35, 1.4 | 338,000 | 176 | 84 | 604 | 3,841 | 39 | 1.55M, 0 | 0 |
|  | new, observed | 0.32, 1.5 | 340,000 | 46 | 90 | 596 | 3,818 | 42 | 1.57M, 0 | 0 |
|  | new | 0.35, 1.3 | 340,000 | 125 | 85 | 579 | 3,078 | 39 | 1.59M, 2 | 0 |
|  | old | 0.24, 1.2 | 200,000 | 967,400 | 537 | 2,416 | 12,756 | 79 | 1.28M, 93 | 292 |
|  | new | 0.35, 1.1 | 340,000 | 55 | 86 | 570 | 3,091 | 39 | 1.56M, 0 | 0 |
|  | old | 0.19, 0.9 | 232,000 | 754,364 | 398 | 2,248 | 9,971 | 71 | 1.35M, 21 | 106 |

Four earlier runs of the old program did not begin, since it refused two new keys of the workload. Two more of the old and one of the new ran on the share, but their results were lost in fetching.
So the share was repeated, on another set, whose hosts were starved:

| load | program | cores stolen: mean, most | updates/s | failed | median | p99 | longest | a step | entries/s, failed walks | suspicions |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the share | old | 0.63, 2.3 | 314,000 | 39,133 | 126 | 1,963 | 3,839 | 70 | 0.87M, 2 | 2 |
|  | new | 0.39, 1.6 | 316,000 | 1 | 48 | 336 | 2,176 | 24 | 1.51M, 0 | 0 |
|  | old | 0.56, 2.5 | 309,000 | 27,206 | 74 | 1,711 | 10,031 | 49 | 0.97M, 36 | 108 |
|  | new | 0.64, 2.5 | 318,000 | 1,953 | 61 | 654 | 4,046 | 35 | 1.39M, 0 | 0 |
|  | old | 0.73, 3.4 | 311,000 | 67,716 | 113 | 2,030 | 17,333 | 60 | 0.86M, 13 | 254 |
|  | new | 0.88, 2.6 | 315,000 | 9,722 | 88 | 1,141 | 6,385 | 53 | 1.04M, 1 | 2 |

By the medians the new program has a third of the p99, and a twentieth of the errors, **which is just the target.** The last pair alone misses it, with 0.56 and a seventh.

### 64 machines

*The ten* is `gateways.count=400 gateways.rate=644000 books.instruments=10`. The *grid* has 8 columns, so that most messages cross two links, as on 200. A run has about 10M updates.
In the fourth run one node was stopped for 3 s and another killed, 6 s later. Neither's machine had clients.

| load | program | cores stolen: mean, most | updates/s | failed | median | p99 | longest | a step | entries/s, failed walks | suspicions |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the ten | new | 0.36, 2.6 | 660,000 | 25,872 | 118 | 1,141 | 16,951 | 55 | 2.95M, 18 | 423 |
|  | new, observed | 0.31, 1.0 | 668,000 | 638 | 111 | 688 | 3,070 | 49 | 3.17M, 6 | 0 |
| the share, in a grid | new, observed | 0.31, 1.7 | 646,000 | 6 | 60 | 403 | 2,324 | 28 | 3.04M, 0 | 0 |
| the same, beside a freeze and a death | new | 0.39, 2.1 | 622,000 | 60 | 64 | 470 | 2,950 | 31 | 2.70M, 0 | 609 |
| the ten | new | 0.41, 1.7 | 664,000 | 1,014 | 123 | 789 | 3,987 | 55 | 3.02M, 3 | 0 |
| the share, in a grid, on other machines | new, observed | 0.87, 2.3 | 641,000 | 68,402 | 155 | 1,845 | 12,040 | 76 | 1.37M, 22 | 23 |

In the first run, 93% of the errors were those of one machine that lost 2.6 cores.

### The table

The observers' records of the second and third run on 64 machines were lost too, so the largest run that has them is the last, on starved hosts. [The file beside this one](where-the-time-goes-2.csv) has each of its machines.

| | the share on 32, quiet | the two on 32, quiet | the share on 64, starved |
| --- | --- | --- | --- |
| a bare echo before the floor, median; under load, mean and 99% | 1.8; 4.0, 15 | 2.4; 7.3, 35 | 3.0; 12.8, 125 |
| **a step: the limit; measured** | **3.6; 19** | **4.8; 42** | **6.0; 76** |
| round trips of an update: mean, p99 | 2.7, 11 | 3.1, 12 | 3.2, 13 |
| **the p99: the limit; measured** | **40; 247** | **58; 596** | **78; 1,845** |
| median of an insert, a cancel and a fill | 65, 19, 84 | 170, 41, 260 | 310, 67, 436 |
| the start ends, s | 17 | 15 | 58 |
| the fill ends: half of the machines, 90%, the last | 39, 41, 46 | 27, 36, 38 | 97, 107, 127 |
| trading ends, by the clock | 65 | 58 | 148 |
| the drain ends | 67, 68, 68 | 61, 62, 62 | 153, 154, 155 |
| the check ends | 70, 71, 71 | 66, 66, 67 | 160, 161, 162 |
| a machine's own p99: half, 90%, the last | 220, 315, 352 | 528, 713, 965 | 1,393, 2,013, 2,651 |
| the median machine's four cores: user, kernel, disk, stolen, idle | 1.0, 1.7, 0, 0.2, 1.1 | 1.5, 1.7, 0, 0.2, 0.5 | 1.1, 1.2, 0, 0.7, 0.9 |
| the node's server and relay: running, waiting for a core | 0.48, 0.36 | 0.55, 0.37 | 0.49, 0.27 |
| its keeper and vote desk | 0.16, 0.23 | 0.14, 0.27 | 0.13, 0.21 |
| the gateways | 0.55, 0.71 | 1.00, 5.57 | 0.64, 0.63 |
| the checkers | 0.15, 0.25 | 0.40, 0.85 | 0.26, 0.36 |
| the tunnel, the machine's agent and the kernel's threads | 1.29, 1.85 | 1.05, 1.23 | 0.79, 1.42 |
| sent by the median machine: MB/s, packets/s | 19, 11,200 | 25, 7,600 | 35, 4,000 |
| the quarter that lost least: cores stolen, a step | 0.06, 16 | 0.17, 36 | 0.07, 63 |
| the tenth that lost most | 1.02, 26 | 0.69, 52 | 2.23, 115 |

The limit of a step is two idle echoes, one for the message and one for its votes. That of the p99 is so many steps as its round trips. So the p99 is 6, 10 and 24 times its limit.

**Why the last were last.** They were slower machines, with no more work and no fault. On 64, the six that lost most had 60% of the errors. The fill's tail is 9 to 29% of it, and machines begin it in turn.

**What stands in the way.**

1. **They wait for the slow ones.** On the starved set, machines that lost nothing still took 63 ms a step, where the same load on the quiet set took 28 on average. Half of the machines lost over 0.7 of a core, so homes had nowhere to move: at most a quarter may rest.
   Every step needs both copies of a home, and three witnesses of each.
2. **On quiet hosts a step is five loaded echoes:** two for the link and the votes, and the rest for turns and cores. [Pacing](#priority-and-pacing-on-32-machines) does not shorten it. Witnesses could tell a node's notch straight to the clients' relays, which would save one crossing and a turn. That is a new protocol, and was not begun.
3. **Even with its priority, the node waits for a core** over half as long as it runs. The tunnel and the machine's agent have the same priority, and take about twice its time.

### Before 200 machines

- The fill ended in every run whose result we have. It took 23 to 69 s in the three of the table, and the longest was on the starved set. Nothing shows that it ends on 200.
- One machine counts all slots, which on 200 would outlast the floor's patience and look like a hang. `machines.sh` now leaves that count out above 16 GiB, and gives the nodes 512 MiB. So such a run says nothing of leaks.
- etcd's machine had up to 3.5 of its 8 cores busy on 64 machines, and 3.8 on 200 at 5597d8c1. Give it 8.
- Look at the stolen cores first, and exchange the starved machines. The two plain runs of the share on 64 differ in little else: etcd's machine had 8 cores in the first, and 4 in the second.
