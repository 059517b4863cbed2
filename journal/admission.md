# Admission

**The problem.** The more a client was asked, the less it did. With 1,024 calls open, 16 gateways did 2.2M updates/s where 64 gave
3.8M, because the frames overflowed the cache. Offered 20M/s they did 0.54 of their flat-out rate. Every cancel then stood two seconds
behind inserts, so it had lost its short path, and the lists had grown to three times their size: an update took 5.4 round trips and
3.1 KB, and not 3.7 and 2.0.

## What we chose

[`admission.h`](../src/client/admission.h) has the rules. The floor's gateways now hand every update to their client when it is due.

| | before | now |
| --- | --- | --- |
| 1,024 open, as a share of the rate with 64 | 0.57 | 1.0 |
| the same: an insert's round trips | 4.6 | 3.25 |
| the same over TCP, M updates/s | 1.35 | 1.59 |
| offered 20M/s: round trips of an insert, and of a cancel | 4.2, 2.3 | 3.3, 1.7 |

### The processor: a fixed number of steps in a turn

We meant to estimate the rate and the round trip, and to multiply them. That is not needed. If new calls get only what the replies
leave of a turn, the number that have begun settles at that product by itself, and background work goes first without a rule for it.
Mogul and Ramakrishnan cure receive livelock in the same way. These are single runs with 1,024 open, on one quiet machine:

| steps in a turn | 64 | 128 | 192 | 384 | no limit |
| --- | --- | --- | --- | --- | --- |
| M updates/s | 3.95 | 3.81 | 3.48 | 3.18 | 2.17 |
| the same over TCP | 1.59 (at 96) | | 1.53 | 1.55 | 1.35 |

With 24 and 40 steps the rate was within the noise of that with 64, and there were up to 2.5 times as many messages.

### The order

A queue that is served oldest first cannot recover within two seconds: when the overload ends it holds a deadline's worth of work, and
only the spare capacity drains that. Shedding early, as CoDel does, would fail a batch of inserts that is merely large. Serving the
newest first once the queue is stale does neither. Its price is that the oldest calls of a long backlog wait longer, and may fail.

At first any stale queue was served newest first. That starves callers who each await one call: every call that ends is followed by a new
one, which passes all the others again. So the queue must also be growing. We also tried to keep the order whenever the recent rate would clear
the backlog within a second. That slowed the recovery: the p99 was still 161 to 294 ms after two seconds, and not 30 to 60.

A long backlog is itself dear, because its calls leave the cache. With 65,536 of them a gateway delivered 0.71 to 0.82 of its flat-out rate, with 512
about 0.85, and with 64 about 0.90. So a gateway of the floor that has had to turn an order away keeps only 64 waiting, until it has caught up.

Making late cancels cheap instead would not have been enough, since the inserts were dearer too. A gateway that keeps its own limit of
64 open calls cannot be helped either, because the client never sees its backlog. That is why the floor's `in_flight` became a limit on
the calls that have begun.

### The network: a window that follows the delay

If the nodes are the limit, a client's processor is idle, and it would begin everything. `Harlow/Overload` in the simulator has five
nodes that serve 45,000 updates/s, and offers them twice that. These are shares of the best rate:

| the window | 16 gateways | 400 gateways |
| --- | --- | --- |
| as many calls as end in 250 ms (Little's law) | 0.1 to 0.7 | 0.03 to 0.3, and no recovery |
| round trips of at most 3 idle ones and 4 ms | 1.0 | 0.84 to 0.87, and a slow recovery |
| 4 idle ones and 8 ms | 0.96 to 1.0 | 0.75 to 0.84 |
| **6 idle ones and 8 ms** | 0.92 to 1.0 | 0.68 to 0.78 |
| 8 idle ones and 8 ms | 0.88 to 0.95 | 0.63 to 0.73 |

We had guessed that a queue at the nodes costs only time. It also lengthens every race on a busy list, and the eras, so that slots run
short. The first row was measured on a faster network, with busier lists and less memory than the others.

A tight target is dangerous. A link with much jitter has long round trips without any queue: on one of 5 ms, a target of three idle round trips
cut the *best* rate from 44,000 to 16,000. And when the idle round trip was taken before the estimate had settled, a floor that was not
overloaded had hundreds of errors. So the target is loose, a client that waits for its core keeps at least 64 calls, and twelve cuts in a row that do
not help raise the target. The price is the last column: 400 gateways that share such small nodes have windows of one or two calls, and
deliver less than the 0.85 that we wanted. Where the gateways' processors are the limit, both sizes deliver 0.91 to 0.96.

### A link that becomes slower

Twelve cuts in a row did not recognise it. Replies keep their order, so under jitter one late message holds up those behind it, and
round trips do become shorter as the window shrinks. It then hovered at a few calls for good. The rate tells the two cases apart: cuts that
shorten a queue cost none of it. So cuts that leave under a quarter of the rate are undone too, and the round trip of that moment becomes the idle one.

One client made 2,000 calls a second to idle nodes, and its latency in the simulator rose from 0.5 ms. These are the calls refused in 30 s:

| the new latency, ms | 3 | 5 | 10 | 20 | `Harlow/Overload` |
| --- | --- | --- | --- | --- | --- |
| twelve cuts in a row | 39,788 | 139 | 20,361 | 47,595 | passes |
| the same, and they are undone | 39,788 | 0 | 18,072 | 47,663 | not run alone |
| **the rate too, if at least 32 calls had begun** | 0 | 0 | 0 | 1,943, all at first | passes |
| the same from 128 calls | 26,861 | 0 | 1,191 | 5,790 | passes |

Those are single runs, and in the last two rows the target became twice the longest round trip during the cuts. With that the window still
hovered for 2 of 16 seeds of the story. With the idle round trip taken anew it does so for none of 64.

Judging the rate of any number of calls broke the recovery of 400 gateways, and judging it across widenings broke that of 16. A client
that raises its target in a real overload keeps the queues long for everybody, so the rule is a compromise.

### One rule for a slower link

Those two rules were too slow for hundreds of small clients. In the wind tunnel at 34 ms the busiest list had 163,000 calls refused in 4 s, with idle nodes. The cause is that the idle round trip
was the least ever seen. Delay alone cannot tell a slower link from the queue of others, so these were considered:

| evidence | why not |
| --- | --- |
| Nodes report how long a message waited | It says nothing of full links, which are what fails on real machines. It would have been one more rule. |
| The kernel's least round trip of a connection | Relays and proxies hide the way. |
| All clients pause together at each era, as in BBR's ProbeRTT | About a tenth of the rate in overload, by estimate. And under jitter an idle link is several times quicker than a busy one. |
| The quickest recent reply, always | A client's own queue on a narrow link would pass for the link, and grow sixfold each time. |

We kept the rate's rule, and made it work for any number of calls: the window may shrink below one call on paper, so the *pace* of a client with one call can collapse too. Three halvings that do
not shorten the round trip are enough, where twelve cuts were. That replaces the count of cuts, the threshold of 32 calls, and the second way to raise the target. Between machines, a client at rest also takes its round trip for the idle one.

| single runs | refused in the tunnel, at 34 ms | `FourHundredBusyGateways` | `...HardlyAnyMemory` |
| --- | --- | --- | --- |
| before | 163,555 | 0.93 of the best | 0.92 to 1.0 |
| the pace alone | 2,964: windows hovered at 50 to 120 | 0.93 | 0.86 to 0.93 |
| and a shortage's tighter target never counts as a slower link | | | 0.93 to 0.98 |
| and the quickest reply at rest | 0 | 0.83 to 0.86, and a slow recovery | 0.97 |
| half of that reply | 0 by the window | 0.92 to 0.95, and a slow recovery with one seed of three | |
| the same, but only between machines | the same | as with the pace alone | |
| **the mean round trip at rest, only between machines** | the same | the same | |

The gateways of that story are so slow that even their quickest reply has waited for their own turn. On one host no link can become slower, so a client does not look for that there.

Half of the quickest reply was too little at 24 ms with a jitter of 0.8 and one machine slower by 40 ms: about 2,200 calls were refused in 4 s, at windows of 8 to 64. A client measures mostly the slowest of its
open messages, so its round trip grows with their number. With the mean at rest every window stayed at 2,048, also with that machine slower by 100 ms. The 100 to 1,300 calls that still failed without having begun
had waited for an earlier call for their key, which had taken over 1.5 s.

The window counts round trips, and never how many of them a call takes, so rivals do not shrink it. They could through the ceiling, which halves when attempts expire. That now needs calls to be waiting too.

### Between machines the target must be loose

On 32 virtual machines the idle round trip is 4 ms, and under their share of Harlow's floor it is 15 to 20 ms, with stalls of hundreds.
The tight target throttled that cluster, although it can do more than twice as much.

| the target | runs at the share, 0.32M updates/s | offered 0.7M | offered 1M to 3M |
| --- | --- | --- | --- |
| 6 idle round trips and 8 ms | 3 of 7 could not fill their lists; the others had 0, 0, 2,071 and 22,425 errors | 0.69M, with 182,000 errors | 0.79M, 0.85M, 0.87M |
| the same and 62 ms | five had 0, 0, 0, 0 and 1 errors | 0.70M, with 102,000 errors | 0.75M, 0.85M |
| no window | | | 0.73M |

These are single runs of 6 to 10 s, of builds that also differed in other ways. So over TCP the target has 62 ms of slack. There the window is only a net under a
collapse. The simulator's story has the tight target, and with the loose one its small nodes deliver 0.78 of their best rate from 16 gateways and 0.53
from 400, and take more than two seconds to recover. Two things that would have served both failed in that story. A target that is loose until the client
is overloaded came too late, and its change looked like a slower link. Widening the window for a queue that does not grow made cancels fail.

### A crowded core needs a window too

At first a client that waited for its core never cut its window. A check from outside then offered 3M updates/s on one instrument to 8 gateways, which shared
8 cores with 4 nodes of 4 MiB. With no limit on their begun calls, attempts outlived their eras by the million. These are single runs, beside other work:

| | at most 64 begun | 2,048 | 65,536 |
| --- | --- | --- | --- |
| never cut on a crowded core | 270,000 to 499,000 | 145,000 to 202,000 | 6,000 to 22,000 |
| halved while round trips are long, down to 64 | 436,000, 462,000 | 167,000, 270,000 | 62,000 twice |
| **and a ceiling that halves when attempts expire** | | 306,000 | 305,000 |

That ends the collapse, but it is still only two thirds of the best rate. An insert there takes 30 to 40 round trips, and the window does not
see races that are lost.

### What the story leaves out

Its gateways pay for a whole burst of steps afterwards, so it is the window that holds them back there, and not the steps of a turn. When they paid
after every poll, 16 gateways delivered 0.84 to 0.90, and 400 collapsed to 0.3. Each of those needs 2.7 ms for a step, so that a turn of 64 steps outlasts
half the life of an era. A real gateway is a thousand times as quick, but nothing protects a client that is that slow.

## A compiler's fault

The first version awaited a reference to an awaiter that lay in the call. g++ 12.2 copied it, so the call never learnt that it had been
refused. An awaiter should be a small value that points to its state.

## A queue that passed for a slower link

`FourHundredGatewaysAndBusyNodes` collapsed with 3 seeds of 9: round trips grew to 150 ms, and the floor had not recovered two seconds after the overload. On one host a client now undoes its cuts only when its pace has fallen
to a thousandth, and not to an eighth. Seeds 0 to 3 then pass, of which three had collapsed on the code just before. Between machines the rule is as it was.

## Full links between machines

The acknowledged rate should stay within 15% of its best when the nodes' links are full. **It fell by 21%, and with [counted crowds](counted-crowds.md) it falls by 11%.** These are single runs of the tunnel, with a round trip of 20 ms, before crowds were counted:

    wind_tunnel workloads/harlow.toml --share 0.02 --node-mb-s 40 --ramp-s 1 cluster.memory_mib=256 books.instruments=1000 books.deepest=5000 seconds=5 gateways.rate=R

| the window's target | R, millions | acknowledged a second | an insert's round trips | bytes an update | entries walked a second |
| --- | --- | --- | --- | --- | --- |
| as it is, about 200 ms | 2.2 | 45,000 | 4.1 | 3,200 | 42,000 |
| | 2.5 | 44,900 | 5.3 | 3,430 | 13,000 |
| | 3 | 41,800 | 5.9 | 3,690 | 11,000 |
| | 5, 10, 20 | 35,500 to 35,900 | 6.0 to 6.3 | 4,300 | 12,000 |
| 100 ms | 5 | 36,300 | 6.2 | 4,150 | 16,000 |
| 60 ms | 5 | 41,900 | 4.8 | 3,590 | 24,000 |
| 40 ms | 5 | 43,600 | 4.1 | 3,320 | 37,000 |

Nothing collapses, no node is suspected and no attempt expires. The whole loss is the queue that the loose target allows: a longer step brings more rivals, whose retries cost a third more bytes. Walks are bound by the round trip, and lose most.
So a target of two idle round trips would meet the aim here. It was not taken, since [real machines](slow-nodes.md#on-16-machines) have steps of three to six idle round trips without any overload, and would refuse calls.
What is missing is a sign of a standing queue that their noise does not give, such as the least round trip to each node in a second. That needs machines to try.

**With counted crowds** a longer step brings far fewer retries, so the window was left as it is. These are of an early version of them. Walks still lose three quarters.

| R, millions | 2.2 | 2.7 | 3 | 3.5 | 5 | 10 | 20 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| acknowledged a second | 45,100 | 54,800 | **56,300** | 52,900 | 53,300 | 51,600 | 50,300 |
| an insert's round trips | 4.0 | 4.1 | 4.6 | 4.8 | 4.8 | 4.8 | 5.0 |
| entries walked a second | 57,000 | 50,000 | 23,000 | 13,000 | 13,000 | 15,000 | 13,000 |
