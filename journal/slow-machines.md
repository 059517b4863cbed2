# Slow machines among hundreds

**The question, which only separate machines can answer.** On 200 machines [all of `harlow.toml`](spines.md#on-separate-machines) had 0.6% to 2% errors, and an insert took 9.5 round trips.
The wind tunnel gives 5.6 to 6.5 for lists of every rank at the same round trip. Which of these makes the difference: the second hop, a relay's fixed patience of 100 ms, the admission, or the supply of fans?
The patience can be tried on 64 machines, where one run in three had false suspicions. The others show only at the full load, which needs the cores of 200.

Each row below is one run of 20 s on virtual machines of 4 cores, with 2,048 calls in flight and `count_slots=0`. None had a wrong answer. Errors are those of the measured seconds.
The hosts' load changed so much from minute to minute that only large differences mean anything.

## The causes

The scene is 64 machines as a grid of 8 columns, with `books.sides=1`, which doubles each list's heat. The *slow machine* sends with 10 to 90 ms of delay, and loses 0.3% of its packets.

| | errors | of those, on the slow machine | p99 | an insert's round trips | fans laid a second | suspicions |
| --- | --- | --- | --- | --- | --- | --- |
| nodes of 256 MiB | 1 | | 254 ms | 4.6 | 31,000 | 0 |
| of 1 GiB | 6 | | 273 ms | 4.6 | 33,000 | 0 |
| of 112 MiB | 25,241 | | 1.28 s | **11.7** | 15,000 | 0 |
| 256 MiB and the slow machine | 57,063 | 20,305 | 1.38 s | 8.8 | 22,000 | 18 |
| and a fixed patience of 600 ms, with no cuts by the admission | 33,939 | 21,509 | 1.06 s | 7.1 | 22,000 | 0 |
| and larger batches of fans | 231,718 | 33,131 | 2.03 s | 11.9 | 22,000 | 0 |
| those batches, the pulse and detours, with the admission as it was | 435,454 | 26,137 | 2.01 s | 10.3 | 22,000 | 0 |
| **and the bounded round trip, with shorter eras** | **9,413** | 9,240 | **428 ms** | **4.6** | 33,000 | 7 |

1. **Every client took the slowest machine's round trip for the cluster's.** It timed only a message that was its oldest open one, and in a busy client that is nearly always one to the slowest node. A gateway whose steps took 26 ms believed 120.
   So eras lasted 1.3 s, and up to 95% of all fans lay retired, awaiting reuse. Without fans the inserts race again. The admission also saw an overload, and refused 341,000 calls in one of those runs.
   Between machines the estimate is now at most 1.5 times the upper quartile of a fair sample. An era lasts 16 round trips only up to 200 ms, and at least 8. Those two were not measured apart.
2. **A client could not get fans fast enough.** A refill took three round trips and brought at most 16. At 33 ms that gives 400 gateways 64,000 a second, and the run on 200 had laid 65,000. They want 145,000.
   A refill now asks up to 16 homes at once. **By itself that did harm,** since larger stocks waste more of what is scarce. Its gain on 200 was not measured apart either.
3. **A relay gave up on a neighbour after 100 ms,** and a thousand clients then called that slow machine directly. A neighbour that has lately come back from a silence now gets up to 500 ms (`pulse.h`).
   The cost: a freeze soon after such a hiccup held calls up for 388 to 444 ms on one host, and not 268 to 343.
4. **A slow relay slowed its whole row,** whose round trips were 45 to 65 ms. Clients now take the other corner (Z4), and those machines were no longer among the five slowest.

**What did not work.** Bounding the estimate on one host too made all three stories of overload fail, probably because the admission needs to see the longest queue. So over TCP, an overload of fewer than a quarter of the nodes is no longer seen.
No story covers that. Two clusters that shared five cores had 4,600 to 10,000 errors in their bad runs, where the earlier program had 26 to 2,600. That may be this cost.

In the tunnel, lists of rank 20 to 1,500 were tried with earlier fans, a longer first fan and longer paving. None gained more than 0.6 of an insert's 4.8 round trips, or 3 of its 12 to 18 at the p99, and longer paving made fills dearer.
The p99 is worst on lists of rank 400 and beyond, where each new crowd has to lay its own fan.

## 200 machines

Nodes had 512 MiB, since up to four fifths of those fans were in use at once. All runs acknowledged 2.03M to 2.09M updates a second. The faults are a freeze of 3 s and a kill, of machines that run only a node.

| | errors, of 41M | of those, on the worst machine | p50; p99; longest | entries/s | loaded round trip |
| --- | --- | --- | --- | --- | --- |
| before, with faults, on nodes of 256 MiB | 255,200 | 13,751 | 77 ms; 1.61 s; 8.5 s | 2.3M | 33 ms |
| all four cures | 12,750 | 12,578 | 58; 457 ms; 3.5 s | 6.4M | 25 |
| in one row, and not a grid | 155,400 | 20,335 | 128 ms; 1.31 s; 9.5 s | 2.5M | **53** |
| the grid, and 100 ms of slack in the admission | **490** | 104 | 66; 503 ms; 3.3 s | 7.2M | 29 |
| the same, with faults | **347** | 31 | 60; 428 ms; 3.0 s | 5.6M | 26 |
| no faults, two walks in flight, a ramp and a warm-up of 10 s | 12,069 | 11,533 | 57; 432 ms; 3.7 s | **10.5M** | 26 |
| one walk, no ramp, and eras of 333 ms | 39,279 | 30,174 | 56; 461 ms; 11.1 s | 5.0M | 25 |
| 62 ms and 200 ms again, as kept, with two walks and faults | 505,506 | 73,851 | 74 ms; 2.01 s; 16.1 s | 3.7M | 33 |
| the same without faults | 869 | 240 | 70; 520 ms; 3.1 s | 9.2M | 31 |

An insert took 5.1 to 5.4 round trips in all but the three worst rows. "The worst machine" is the worst of the five with the longest round trips.

- **What is left is mostly the gateways of a machine that has lost about two of its four cores.** At a round trip of 65 ms such a machine has about 100 errors, at 75 about 12,000, and the one in the bad run with faults had 223 ms.
  More slack in the admission did not move that edge, and made it slow to learn of a slower link, so it was taken back. So were the longer eras.
- **The start is not counted.** From the filling on, `unavailable` was answered 76,000 to 237,000 times even in the good runs.
- **With one walk in flight, as `harlow.toml` has it, walks are bound by the round trip.** A checker needs about 900 entries in each, and gets 350 to 500. Up to 20 walks failed in a good run.
- **A thousand connections are too many for etcd.** Each lists every home's record. At 22 a second they kept 7 of its machine's 8 cores busy, and a listing that times out is asked for again. One run never traded for that reason.
  Nor did the last, which was the only one with [trains](trains.md). Its logs were not fetched, so the same cause is only a guess.
  In the table's last two runs, 1 and 18 of the floor's final readers gave up or outlasted their time, which the floor reports as violations. Those whose last words were read had waited for etcd. They now connect in turn, which no finished run on 200 has tried.
- `status` took 4.7 and 5.9 s there, while the floor made its lists.

## 64 machines again

Does the program with trains carry the share and the ten busiest instruments? On a first set of machines the earlier program carried the share with 0 errors, a p99 of 187 ms and 3.28M entries a second.
The second set was far slower, and got worse as the runs went on. They are in their order.

| program | traffic | errors | p99 | entries/s | loaded round trip; of the worst machine |
| --- | --- | --- | --- | --- | --- |
| new | the share | 2 | 273 ms | 3.20M | 18; 37 ms |
| new | the share | 976 | 394 ms | 2.61M | 22; 59 |
| new | the share | 50,157 | 721 ms | 2.53M | 23; 126 |
| new | the ten | 337,040 | 2.1 s | 0.96M | 38; 158 |
| earlier | the ten | 1,164,290 | 2.2 s | 0.17M | 36; 257 |
| new | the ten | 857,956 | 2.2 s | 0.68M | 38; 196 |
| earlier | the share | 998,564 | 2.0 s | 0.36M | 37; 223 |
| new | the share | 304,000 | 2.0 s | 1.11M | 35; 162 |

**So several machines at 100 ms or more still bring the slump back,** with nodes of 256 MiB. Inserts then take 7 to 12 round trips, which suggests that fans run out again. They were not counted in these runs.

## Not tried

Shorter eras and earlier lifting while fans are short; leaving the last fans to the busiest lists; moving homes off a machine that stays slow; and one record in etcd, or a survey of the nodes, in place of the listing.
