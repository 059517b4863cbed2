# Real order flow, and ladders

**The problem.** On [a trace that is shaped like real flow](../bench/real_shaped.py), replayed flat out by four gateways, an insert took 7.1 round trips, and 44 at the p99. The aim was 5.5 and 25.
In [the tunnel](wind-tunnel.md) at its shortest round trip, where all gateways move in step, it took 16.6 and 106.

**A fan with one stone for each price, a *ladder*, brings that to 4.9 and 20 on real processes, and to 6.0 and 25 in the tunnel. The rate doubles in the tunnel, but on shared memory it has not risen, as it was meant to.**

## On real processes

Six nodes on shared memory and 32 idle cores of an EPYC, with the default trace. These are the medians and ranges of 15 replays each, in three alternating rounds. None had an error.

| | 5597d8c1 | ee58f4f8 |
| --- | --- | --- |
| round trips of an insert | 5.96 (5.67 to 6.39) | 4.91 (4.64 to 5.14) |
| their p99 | 35 (26 to 43) | 20 (18 to 22) |
| KB an update | 3.4 | 2.6 |
| p99 wait, ms | 2.9 (2.2 to 4.3) | 2.1 (1.4 to 3.9) |
| thousand updates/s | 601 (509 to 670) | 590 (442 to 675) |

ee58f4f8 also has counted crowds, which by themselves gained nothing here. A replay lasts only 0.15 s, and its rate is that of its slowest gateway. We do not know why fewer round trips and bytes do not raise it.
Two other seeds took 5.5 and 5.7 round trips on four crowded cores.

## Where the round trips went

| of an insert, in the tunnel | before | with ladders |
| --- | --- | --- |
| the leaf and its hints | 1.8 | 1.9 |
| CASes of the entry | 2.7 | 1.9 |
| hops | 3.0 | 0.6 |
| entering fans | 1.9 | 0.3 |
| offering fans | 1.4 | 0.3 |
| writing the entry again | 1.1 | 0.7 |
| further leaves and hints, and the head | 1.4 | 0.2 |
| waiting for a train, and the rest | 3.3 | 0.1 |

A fifth of the orders improve the best price, and most of those are cancelled within a few rows. So the spread stays **one gap of many prices,** which no entry cuts for long.
A gap takes one insert in two or three round trips, and by our estimate was offered twice that. The open rows then gather there until the whole replay runs at that gap's pace.
Fans helped only by accident, since their stones outlived the entries. Without them an insert took 24.9 round trips (187).

## What was tried

Each row is one run in the tunnel, with the p99 in brackets. Runs of like settings differ by about 0.3 with ladders, and by 2 without.

| | round trips | updates in a round trip |
| --- | --- | --- |
| before | 16.6 (106) | 15 |
| a glance at the link beside each hop and write, as on a slow link | 13.8 (78) | 18 |
| [the sketch](patches/sketch.patch): a client's inserts share their copies, and learn of its own CASes | 12.9 (75) | 18 |
| that, with glances, and waiting for the client's own CAS of the same link | 12.1 (76) | 20 |
| that, without fans | 16.8 (183) | 13 |
| a ladder after a loss to another price | 8.4 (37) | 26 |
| ladders are extended without a loss, and last up to 0.6 s | 7.5 (31) | 28 |
| they are lifted after 40 ms of stillness, not 10 | 6.7 (26) | 30 |
| their stones are also read beside a fan's last, and a loser foresees the winner's ladder | 6.4 (26) | 32 |
| a client remembers 64 of a list, not 16 | 6.2 (26) | 33 |
| **80 ms of stillness, with 8 looks, as shipped** | **6.0 (25)** | **34** |
| that, with the sketch | 5.5 (24) | 35 |
| that, with fans in time only after several losses | 6.0 (26) | 34 |

At 20 ms, where fans are laid freely, ladders took it from 7.9 (34) to 6.0 (22), and the rate from 1,273 to 1,614.

**The first guess was wrong.** We took the cost for a client's ignorance of its own work, and built the sketch. With one gateway it gives 7.2 round trips for 10.7.
But with four the gap is simply overloaded, and knowing more about it changes little. On top of ladders it gains half a round trip, for 200 lines and a new way for stale copies to reach a search. So it is not shipped. The patch applies to 587fdc56's counted crowds, and has its switches.

## The design

A ladder is an ordinary fan whose keys step over prices. It is linked, read, lifted and swept by the same code and rules. It differs in three ways.

- **Entries among its stones are as any others.** They get hints, and a hot price gets its own fans within a slice. So nothing depends on how many orders a price has.
- **It has no hint.** One cell could not stand for it in all the leaves that it crosses. A client remembers the ladders that it has met, which costs it one round trip for each. It forgets them after a second, or a silent home could hold up searches in a list that has long had no node there.
- **It is laid for a contest, and not by a count.** A loss to another price makes the list *contested* for 30 ms, or 48 round trips. The least such distance is taken for the tick.

A ladder can only fill a gap that no entry has cut. So as the market moves, a list gathers several short ones.

## What is left

- Three fifths of the remaining losses are to unlinks and cancels, and a third to other inserts, nearly all of the same price.
- `first` has to read the ladder at the front, but passes fewer marked entries. In `Outbidding.*` it takes 2.4 to 4.5 round trips, and 4.0 to 6.0 without ladders. In the calm scene of `harlow.toml`, with one seed, a fill took 5.8 round trips with ladders and 7.9 without, and an insert 4.8 with both. Fills vary by as much between seeds.
