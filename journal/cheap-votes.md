# Cheap votes

**The question, which only separate machines can answer.** Since [replies are held](held-replies.md), an idle round trip on 32 machines takes 13 ms where it took 2, and the loaded median has doubled.
A prototype that mended this on loopback was worse there. So where does a held round trip spend its time, hop by hop, and which of three cures pays: a thread for votes, several batches in flight,
or relays that send a reply as soon as it is released? On one machine a packet costs next to nothing, so none of that shows. It takes the 32 machines of the complaint, since a link's delay grows with the packets to all the others.

**The answer.** Votes do not wait for the relays' turns, as we had suspected. They wait for links and for slow witnesses. What was kept takes a fifth off a hold there, and only 7% off a message,
since whatever adds packets slows the links by what it saves. **The p99 is no better than it was.** On loopback the cost was waking threads, and the waits are about halved.

## Method

[The patch](patches/votes-probes.patch), on d34435a7, has every option below as a switch, the probes, and `bench/votes/`, which adds them up. Hosts drift by more than most options differ,
so **the options took turns within a run**: for 2.5 s on machines, of which the first was left out, and for 0.5 s on loopback. Compare only within a table. The runs on machines were not checked for wrong answers.
The 31 machines traded their share of `harlow.toml`. Each has 4 cores, on which the network's tunnel runs too. Their hosts took 0.4 to 0.7 of a core from the mean one, and 2 from the worst.

## The account

Means in ms for a relayed message, before any change. The first two columns are of one run, on starved hosts.

| where | nothing held (unsafe) | held | held, on calmer hosts |
| --- | --- | --- | --- |
| the entry's socket | 0.2 | 0.3 | 0.2 |
| in the entry, until its turn | 4.1 | 4.6 | 3.3 |
| **held in the target** | | **14.9** | **8.9** |
| **then until the target's turn** | 0.7 | **4.0** | **2.7** |
| the sockets behind the link, both ways | 1.2 | 1.5 | 0.9 |
| back in the entry, and the client's socket | 0.8 | 1.0 | 0.4 |
| the rest: the link, there and back | 6.3 | 6.5 | 4.4 |
| **a message** | **13.3** | **32.8** | **20.8** |
| an update: median, p99 | 39, 527 | 101, 1,207 | 62, 643 |

And within the hold. These are means over batches. Replies pile up in the long ones, so the mean reply waits longer than their sum.

| where | starved | calmer |
| --- | --- | --- |
| a batch's first reply, until the batch before it has ended | 5.1 | 3.7 |
| a vote, there and back | 5.0 | 3.5 |
| of that, in the witness's socket, behind its relaying | 1.0 | 0.6 |
| of that, in the keeper's socket | 0.25 | 0.2 |
| the third vote of four | 5.5 | 3.9 |
| until the server has heard of it | 0.7 | 0.1 |

- **The first suspect was innocent.** Votes have their own connections, and only a fifth of their time is spent behind the witness's other work.
- **A hold is two votes long,** one of which is the batch before. **The reply then misses its turn,** which it never did before.
- **Slow witnesses double it.** Among machines that lost under half a core, the hold was 6 to 7 ms with quick witnesses, and 15 to 29 with slow ones. A machine that was slow itself held for 25 to 60.
- **The idle round trip is three trips in a row.** The floor pings nodes at random, so each connection has rested for 0.2 s and sends a challenge (G2). Such a message took 13.0 ms, and one without a challenge 5.4.

## The roofline

A held message must cross its link twice and wait for one vote, which is one more round trip. It also waits half a period for its link's next packet, and half a period for the next batch.
A machine sends about 10,000 packets a second before its links slow down, a batch takes 8 and a flush of all links 30, so the best periods are about 3 and 6 ms. With links of 2.6 ms and 1.5 in sockets, that is **11 ms**. It is now about 15.

On loopback, four bare TCP round trips at once take 37 µs on the machine of the benchmarks. libssl adds about 2.5 µs to each of the nine records on the way, so a hold takes **at least 60 µs**. It is now 72, and was 156.
Datagrams without libssl would take about 35: here a bare round of three took 14.7 µs where TCP took 20.4. They were not built, since they need a port, keys, nonces and a fallback of their own.

## The options, on 31 machines

One run of four turns each, with slow witnesses being replaced. Times are in ms.

| option | held | reply's wait | a message | update: median, p99 | packets/s of a machine |
| --- | --- | --- | --- | --- | --- |
| as it was | 5.7 | 2.2 | 15.1 | 45, 264 | 10,300 |
| a reply leaves when released, a request after at most one hold | 6.1 | 0.5 | 14.6 | 43, 239 | 11,300 |
| and a second batch once the first is late | 6.0 | 0.5 | 15.0 | 43, 259 | 12,100 |
| and a thread for votes (F5) | 5.7 | 0.6 | 15.9 | 46, 276 | 12,500 |
| the same, with two batches in each usual round | 5.5 | 0.6 | 15.9 | 46, 249 | 14,000 |
| the same, with a short time slice for the server | 5.4 | 0.6 | 15.3 | 45, 277 | 12,900 |
| the fourth, but a request waits up to two holds | 5.0 | 0.5 | 14.8 | 42, 295 | 9,900 |

**They are all alike.** A reply that leaves out of turn waits 1.7 ms less, and most of that comes back as a queue in the tunnel, behind a burst of 30 packets.
We first kept the last row, for its few packets. But the means hide the machines that set the p99. In the first run two of the four slowest held their replies for 12 to 32 ms with plain turns, and for 15 to 69 without. **Turns send a slow machine fewer packets, just because it is slow,** and any rule that sends out of turn loses that.
So the relays are as they were, and [the rule is a patch](patches/turns-for-held-replies.patch). Requests that only ever go with replies waited 8.2 ms in place of 4.6, in the first run.

**Replacing slow witnesses** cannot take turns, so it is one run against the next on the same machines. The hold fell from 8.9 ms to 5.7, and an update from 62 and 643 to 45 and 264. Part of that was the hosts: a request's wait for its turn fell by a sixth too.
The four slowest machines had cast 1,500 votes a second each, and then cast 90. There were 126 changes in two minutes, half of them in the first 30 s.
**But it was not kept.** On starved hosts the three runs that had it, two of them with the relays' rule, failed 9,400 to 26,400 updates, at p99s of 1,070 to 1,640 ms. Two runs between them without any of this failed 500 and 1,060, at 705 and 772.
That may well be the hosts, as [later runs](#what-was-kept) showed, or else the changes themselves: until the record names the new witnesses a batch needs a quorum of both, and the newcomers must first shake hands. [A second try](slow-nodes.md#votes-relays-and-the-duty) changes one seat at a time.

## The options, on loopback

32 idle cores of an AMD EPYC, and eight nodes. *Lone* is one call at a time, *calm* is 50,000 updates a second with walks, and *flat* is flat out. Waits are in µs.

| option | lone: median | calm: median, p99 | flat: M/s |
| --- | --- | --- | --- |
| as it was | 621 | 2,023; 7,088 | 0.89 |
| a thread for votes, and both it and the keeper sleep* | 1,196 | 2,093; 7,892 | |
| both poll for 0.2 ms, and sleep if a yield took 5 µs* | 1,240 | 2,056; 7,166 | 0.77 |
| no such thread, but the keeper polls | 340 | 1,341; 5,409 | 1.14† |
| both poll, and sleep if yields take 0.1 ms | 345 | 1,349; 6,043 | 1.08† |
| both poll | 344 | 1,032; 5,434 | 1.16† |
| as the last but one, with one batch at a time | 345 | 977; 4,174 | |
| with four in each usual round | | 1,141; 8,972 | |
| with batches at least 120 µs apart | | 881; 3,362 | |
| nothing held (unsafe) | 112 | 183; 918 | 1.28 to 1.46† |

\* Another series, in which the first row was 642, 2,593 and 0.82. † With mended waves.

- **Our first guess made it twice as slow.** Waking a thread takes 45 µs there and costs the waker 30, so a vote desk that sleeps is worse than a server that polls. Both new threads now poll as a server does, and only on loopback.
  They sleep once a yield has lasted a millisecond. With eight nodes on eight cores, old and new were even: 2,410 µs and 2,500.
- **The vote desk** pays when servers are busy. With five nodes the calm median was 1,444 without it and 868 with it.
- **More batches are not better.** Each costs five threads their time, so they are kept 100 µs apart, and a second one opens only when the first is late.
- **Sending released replies between two clients' turns** took the calm median from 1,324 to 1,116.
- **Reno on loopback,** in place of BBR, took the lone median from 391 to 345, in runs of their own.
- **Waves** had stopped waiting for a node that still owed replies, which with holds is nearly every node. They now wait unless it has been silent for 3 ms. By itself that took flat out from 0.82M to 0.94M,
  and a gateway's sends to a third. Longer waves, and waves that end with most of their nodes, gained nothing.

## What was kept

The vote desk, a second batch once the first is late, 100 µs between batches, polling on loopback, replies between turns, Reno and the waves.

**Each by itself, on 31 starved machines.** One run of seven turns each, in ms. The first and the third row follow a change of connections, which counts against them.

| option | held | a message | update: median, p99 | failed updates a second |
| --- | --- | --- | --- | --- |
| as it was | 19.6 | 42.6 | 144, 1,826 | 3,100 |
| a second batch once the first is late | 18.2 | 41.4 | 137, 1,713 | 2,600 |
| the vote desk, and short time slices for it and the keeper | 16.4 | 39.6 | 133, 1,822 | 2,700 |
| the vote desk alone | 16.8 | 40.2 | 133, 1,568 | 1,600 |
| the short slice alone | 20.1 | 41.4 | 138, 1,779 | 2,900 |
| **all three** | 15.7 | 39.8 | 136, 1,710 | 2,200 |

**Whole runs say little on such hosts.** With and without the change, one pair had p99s of 2,131 and 1,258 ms, and the next 856 and 1,158. An earlier run of 5597d8c1 had 956, and another 2,181.

**5597d8c1 against 5a092c00,** which also has other changes, on the same 31 machines and in this order. Each ran for 15 s, and none had a wrong answer. The aim was half the p99 and a twentieth of the errors, and **both were missed.**

| program | cores stolen from the mean machine | median, ms | p99, ms | failed updates | suspicions |
| --- | --- | --- | --- | --- | --- |
| old | 0.67 | 128 | 2,248 | 191,114 | 10 |
| new | 0.80 | 136 | 2,215 | 132,794 | 0 |
| new | 0.75 | 133 | 2,181 | 113,966 | 2 |
| old | 0.58 | 109 | 2,030 | 66,374 | 36 |
| old | 0.63 | 123 | 1,711 | 28,879 | 1 |
| new | 0.44 | 74 | 1,359 | 16,037 | 0 |

**5597d8c1 against 7a250b48 on loopback,** alternately. Only the last pair had a quiet host. In the others the cores waited for it for 140 to 590 s in all.

| | old, new | old, new | old, new (quiet) | that ratio, and the aim |
| --- | --- | --- | --- | --- |
| lone: median, µs | 705, 430 | 614, 303 | 532, 291 | 0.55; 0.45 |
| calm: median, ms | 3.8, 2.1 | 33.6, 1.4 | 1.93, 0.79 | 0.41; 0.35 |
| calm: p99, ms | 19, 72 | 2,000, 394 | 7.3, 3.5 | 0.47; 0.35 |
| flat: M/s | 0.68, 0.37 | 0.85, 0.82 | 0.90, 1.16 | 1.29; 2 |

So **every aim was missed.** On a starved host the new program was also worse flat out, and once had a lone p99 of 42 ms against 1.9. Its 16 further polling threads may be the cause, since a guest cannot see that its host is short of cores.
Offered 1M updates and 5M entries a second, it failed 183,000 to 1,009,000 calls in 4 s. Beside a death, a return and two freezes its longest waits were 98 and 138 ms, at the short freeze, with no error. The old program was not run in those two cases.

## Why several batches are as safe as one

A batch used to begin only once a majority had the last one's notch. That kept a restored copy from counting past the notch that it lacks. With several open it can count past it, so it now compares what it finds with the *oldest* open batch,
and excuses only the very notches of its open ones (L7). Take two copies, and the first batch that each closes by itself and releases. Some witness has voted for both. The copy that came second has replaced a notch of the other's,
which it had to learn first. It had released nothing of its own by then, so that notch outran it.

A notch still has 19 random bits. A copy that is put back by up to four batches, and makes as many before it hears a witness, passes once in half a million times. Before, that was so of one batch.
`Batches.*` are the stories, each with a mutation, and a third of the watched nodes in the random schedules get clients that call together.

## What is left

- **A challenge could share the round of its message's hold,** which would halve a rested connection's round trip. The message would then run on a twin that has deputies, and its busy clients could read that. So it needs a rule of its own.
- **A machine that is slow itself** still holds for 25 to 60 ms, and its homes set the p99. They should move off it.
- **Polling should end when the host steals cores,** if that is what harms starved hosts.
- **Flat out** the busiest node's thread is full even if nothing is held.
