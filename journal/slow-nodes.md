# Slow nodes

**The question, which only separate machines can answer.** Do clients and janitors tell a machine that loses its cores from the usual noise of a real network,
what do the other machines gain, and what do the moves cost on the janitor's link? Sixteen nodes are enough for that.

**The problem.** On [64 machines](where-the-time-goes.md#why-the-last-were-last) six had 59% of the errors, and those that lost nothing to their hosts still took ten times their echo for a step. Every gateway uses homes on the slow ones.

## The design

Each client adds up the round trips of each node, which takes one more word in a message's record. It sends nothing for that, so nothing changes until some node lags.

- **Shunning.** New fans, pages of large lists and stocks of slots go to random homes anyway, so a client draws again. An entry whose leaf is in a slow home goes elsewhere too, at the price of more messages.
- **Relief.** The janitor moves the copies. A slow node takes the standbys that the others give up, so this needs no spare memory.

| choice | why |
| --- | --- |
| Copies go only for as long as the node lags. | In an overload the whole queue stands at the busiest node. To empty it would lose its capacity, and make the next one slow. |
| The measure is the upper quartile, and not the median. | A third of the nodes at a farther site must not all give up their copies. |
| A janitor remembers for itself, and the directory has no flag. | It needs no format, and no agreement. But a new janitor gives a resting node copies again if that seems well, and `status` shows only that it has no homes. |
| 32 moves at once, with the bytes of eight. | A move mostly waits: for the slow node to clear a standby, and for etcd. With eight, three nodes of 812 MiB had hardly lost any traffic after 20 s. |
| The first rest is a minute. | With 20 s, two of three machines that were slow while a cluster was founded got their copies back, and one of them was then slow again. |

## In the tunnel

`--share 0.16 --ramp-s 2 --slow-machines 3 --slow-ms 60 cluster.memory_mib=256 seed=3`, one run each. These are the calls of the other 29 machines, in three seconds of each run. With no slow machine the p99 is 277 ms.

| | p99, ms | errors a second |
| --- | --- | --- |
| neither | 721, 671, 738 | 29, 27, 104 |
| only blocks that go anywhere are drawn again | 637, 570, 603 | 11, 17, 57 |
| entries too | 503, 461, 469 | 8, 7, 8 |
| relief alone, after 12, 18 and 24 s | 553, 461, 310 | 25, 16, 0 |

The two shunning rows are of a prototype that judged twice a second, and drew up to eight times. **The slow machines' own calls stay slow,** and they are a tenth of all. So the p99 of the whole floor fell only from 864 ms to 705 or 755.

## On 16 machines

They had 4 cores each and their share of `harlow.toml`, for 30 or 40 s. The rows are in their order, and none had a wrong answer. *Starved* means that a real-time process took half of each core of two machines, in spells of about 15 ms.
The hosts took much besides, from other machines from minute to minute.

| | | cores stolen, in all | errors | median; p99, ms | the median machine's step; p99, ms | moves |
| --- | --- | --- | --- | --- | --- | --- |
| starved | off | 8.4 | 14,380 | 93; 1,275 | 56; 1,249 | 10 |
| starved | **on**, rests of 20 s | 9.7 | 697 | 71; 688 | 33; 526 | 575 |
| as they came | off | 10.3 | 46 | 64; 533 | 33; 480 | 0 |
| | on, rests of 20 s | 13.2 | 1,197 | 77; 822 | 39; 704 | 547 |
| | off | 14.7 | 5,784 | 81; 965 | 46; 914 | 0 |
| | **on** | 11.2 | 23 | 67; 487 | 31; 423 | 251 |
| | shunning alone | 10.4 | 786 | 70; 713 | 35; 616 | 28 |
| | off | 10.3 | 269 | 68; 587 | 35; 557 | 0 |
| | **on** | 9.6 | 377 | 56; 612 | 28; 478 | 253 |

So machines that stay slow no longer slow the others, in the one pair of runs that had such. **Among the hosts' own noise the gain is within the drift.** The janitor moved 20 to 30 copies of 1 MiB a second, and its machine's step was not notably longer.

## Votes, relays and the duty

All three use the rest of the copies, so each comes back once a minute at most, and a machine that relapses waits four times as long. **They have run in the simulators and on one host, and not on separate machines.**

**Witnesses.** [A first try](cheap-votes.md#the-options-on-31-machines) took a hold from 8.9 ms to 5.7, but came with more errors on starved hosts. It changed two seats at once, at 1.5 times the quickest witness, with no wait and no way back.

| choice | why |
| --- | --- |
| One seat at a time | The three that stay are a quorum of the old witnesses and of the new. So no reply waits for the newcomer, and it need not be connected beforehand. |
| Twice the quickest and 2 ms more, for 5 s, and then a race | The first try made 126 changes in two minutes. A mean also remembers one stall for long, which the race then disproves. |
| The first candidate that is quick enough, and not the quickest | All nodes would choose the same. |
| The seat returns only after a second race | A witness costs nothing to try, unlike a copy. |

Seven real nodes traded 400 updates a second, while one was stopped for 11 ms in every 13, for 25 s. It began to give up its copies after 5 s, and lost all five of its seats after 7. The seats came back 61 s later, and the copies 63 s after it was well. No call failed.
With the thresholds taken out, and so without the demand that seats come to rest, 1,400 random schedules had 3,322 such changes of a seat, and the judge convicted none.

**Relays.** Paths already left a slow relay, but stayed on the other for good. They now return after its rest. A slow machine's own clients still enter by its node, which slows only them.

**The duty.** A slow janitor makes eras long, and does not relieve its own machine's node: to it that node is at most twice as slow as the rest.

| how to tell | why not |
| --- | --- |
| It notices that its timers are late, and asks for relief. | That misses a slow link. On a crowded host all would ask, and gateways would get the duty. |
| Others go by the period that it announces. | That needs no new word. But an idle cluster has the period of any round trip up to 25 ms. |
| Others take over when they see a slow node that keeps its copies. | Each would have to time every node all the time. |
| **It posts its usual round trip, and one that is three times as quick takes over.** | Kept. It takes one note, and a read a second for each janitor. |

## What is left

- At that pace 20 slow nodes of 512 MiB take about four minutes.
- A node looks at its witnesses once in a tenth of a second for each node. So among 200 it replaces a slow one after 20 to 40 s.
- A slow machine keeps its seat on the council, which no call waits for.
- While copies move, `status` counts their homes as without a mirror.
