# Where a round trip through the relays goes

**The question, which only separate machines can answer.** On 32 loaded machines a bare echo takes 2 to 3 ms, and a step of the floor 16.
How does that divide among the links, the ticks and the nodes, and is another shape or schedule than the two-hop grid quicker?
On one machine a link takes microseconds and a packet costs next to nothing, so neither shows.

## Method

31 virtual machines of 4 cores traded their share of `harlow.toml`, with 2,048 calls in flight, [packing](packing.md), and a sweep held to four workers.
[The patch](patches/relay-schedules.patch), on 21ee158, has every schedule below, the probes, and `bench/hops.py`, which adds them up. No run of it was checked for wrong answers.

Each wait is timed on one clock. A socket's wait runs from the kernel's stamp to the read. A link's round trip comes from stamps that ride on every fourth packet, less the time that the far end held them.
Two runs of one program differ by half in their p99, so **the designs took turns within a run**, for two seconds each and three or four times. Compare only within a table.
A phase that follows another shape of grid also pays for the change, which holds messages for one round trip.

## The account

Means in ms, from one run, for the messages of all clients. The grid is the old one: 8 columns, and a tick of 0.6 ms. Of its messages 65% took two hops, and a wait in between counts by that share.

| where | the grid, with ticks | one row, with turns |
| --- | --- | --- |
| the entry's socket | 0.24 | 0.19 |
| in the entry, until the tick or the turn | 0.62 | 3.1 |
| **links, there and back** | **8.1** (1.61 × 5.0) | **3.1** (0.97 × 3.2) |
| the sockets behind those links | 1.6 | 1.0 |
| in the relay between, both ways | 1.05 | |
| in the target | 0.82 | 0.35 |
| in the entry, on the way back | 0.75 | 0.45 |
| the client's socket | 0.32 | 0.24 |
| not accounted for | 1.4 | 0.9 |
| **a message** | **14.9** | **9.3** |
| waiting for the slowest of a step's messages | 5.8 | 4.1 |
| **a step** | **20.7** | **13.4** |
| an update: median, p99 | 40, 358 | 25, 242 |
| packets and MB sent by a machine in a second | 11,500; 25.5 | 6,400; 14.5 |
| cores: node, tunnel | 0.65, 0.42 | 0.54, 0.32 |

The rest is the client's own time before it writes, and that the links' stamps count packets, not messages. In a run with the grid alone, a message took 13.7 and a step 18.2.

**We had blamed the ticks, and it is the links.** All five ticks cost about 1.3 ms. A loaded link takes 5 ms and not the 2 or 3 of an echo at real-time priority, and two things decide that.

- **Packets.** In one run a link took 4.0 ms at 6,800 a second, 4.9 at 9,200, and 6.4 at 12,200. So a shorter tick made a message slower: 14.2 ms at half the length, 13.6 as it was, and 12.5 at twice.
- **The hosts.** They took 0.5 to 0.8 of a core from the mean machine. The links of one that lost 0.1 took 2.8 ms, at 1.0 about 6, at 1.8 from 10 to 20, and at 2.6, 54. A grid sends other pairs' messages through such a machine too.

## The rivals

Each group is one run. The figures are the mean step, and the median and p99 of an update.

| run | shape | schedule | packets/s | step | update |
| --- | --- | --- | --- | --- | --- |
| a | grid | the tick, for clients too: as it was | 10,200 | 18.2 | 38, 319 |
| a | grid | clients are answered at once | 9,800 | 18.0 | 37, 323 |
| a | grid | and each link has its own phase | 13,100 | 18.7 | 38, 344 |
| a | grid | one tick, twice as long | 7,600 | 16.7 | 34, 304 |
| b | grid | a tick of 0.9 ms | 8,900 | 21.7 | 39, 446 |
| b | row | a tick of 2.7 ms | 10,600 | 17.7 | 31, 367 |
| b | row | 5.4 ms, or 0.9 if a reply waits | 9,500 | 15.2 | 27, 305 |
| c | grid | as it was | 11,500 | 20.7 | 40, 358 |
| c | grid | turns, at least 1 ms apart | 5,500 | 20.2 | 36, 407 |
| c | **row** | **turns**, or after 18 ms | 6,400 | **13.4** | **25, 242** |
| d | row | the same | 7,100 | 19.7 | 29, 615 |
| d | row | an unused turn is given up at once | 7,300 | 18.2 | 29, 440 |
| d | **row** | **after 0.5 ms (kept)** | 7,000 | 17.1 | 29, 394 |
| d | row | after 2 ms | 6,000 | 19.7 | 33, 421 |

So the single row gains about a fifth by itself, and turns a quarter more. On the grid at this size turns gain nothing but packets. Run d had one machine that lost 2.6 cores, and its rows differ by little more than chance.
A turn is given up because otherwise a light client's second reply could wait for the whole timeout.

These changed nothing or did harm: Reno in place of BBR, whose pacing we had suspected; a node that naps 0.4 or 0.8 ms between rounds, which saves up to 0.15 of a core and adds 1 ms; holding replies to clients for 0.5 ms.

Not built: direct links to the busiest nodes, which a single row includes; and ticks set in phase with each other, since a link's jitter is several ticks.

## Larger clusters, imitated

Beside each packet a node sent so many empty datagrams as the further links would have sent packets. Those load the tunnel, but not the receiving node's thread, so they flatter a row. One run.

| machines | shape | packets/s | step | update |
| --- | --- | --- | --- | --- |
| 64 | row, turns | 11,200 | 16.4 | 32, 378 |
| 100 | row, turns | 15,200 | 16.8 | 34, 298 |
| 200 | row, turns | 21,700 | 22.3 | 47, 400 |
| 200 | grid, turns | 7,900 | 23.4 | 47, 460 |
| 200 | grid, ticks | 14,600 | 27.1 | 56, 530 |

At 200 the two shapes are even, and a row would be near the tunnel's limit and send 8,000 heartbeats a second when idle. So `init` makes one row of up to 100 nodes, and a square beyond. Both take turns.
`--relay-columns 200` is worth one real run.

## What it costs

An idle node sends 40 heartbeats a second to each neighbour, which in a row of 64 is 2,500 where it was 560. A row has no way round a broken link between two nodes, so clients then go directly, as they did within a row before.
On a fast network turns bound the packets only by the node's thread, which a busy machine may then fill.

## What is left

A message takes three times a loaded link's round trip. One is the link. One is the wait for the turn: half a cycle, which comes out as long as a link's round trip since waits fall mostly into the long cycles. One is five stays in sockets and
threads, of 0.2 to 0.5 ms each, mostly for a core. More packets shorten the second and lengthen the first: with 12,200 in place of 6,800 a message took 12.0 ms and not 10.2. Half of the node's time is the kernel's, and a third of that is waking others.

## The shipped program

A second question for 32 machines: does the program as it ships, without probes and with its history checked, gain as much over the grid, and what does packing gain by itself?

Five runs of 20 s on another 31 machines, whose hosts took only 0.2 of a core. None had an error or a wrong answer, and each walked 1.54M to 1.62M entries a second. Times are in ms.

| order | program | idle round trip | loaded | median | p99 | MB/s sent by the median machine |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | the grid with ticks, not packed | 4.4 | 13.5 | 26 | 237 | 67 |
| 2, 5 | and packed | 4.5, 4.3 | 13.6, 11.4 | 27, 24 | 231, 176 | 22, 23 |
| 1, 3 | **and one row, with turns** | 1.8, 2.1 | 8.2, 6.9 | 17, 14 | 123, 104 | 14, 15 |

So at this size, where no link was full, packing by itself gains bytes and hardly any time. The row and its turns take 40% off the round trip and nearly half off the p99.

## The roofline

What one machine's share needs, and what the machine has. The first column was measured on 31 of the virtual machines
([method](#method)). The second comes from imitating the packets of 200 on those, and leaves out the greater contention.
The third is arithmetic, with an assumed 5 µs of a core for each packet, sent and received. No such network was at hand.

| | 31 machines, one row | 200 machines, a grid | 200 machines, 25 Gbit/s and 50 µs |
| --- | --- | --- | --- |
| bytes before packing | 39 MB/s | 39 MB/s, over 1.85 links | 39 MB/s |
| **bytes sent** | 14.5 MB/s, of 110 to 175 | 27 MB/s, of the same | 15 MB/s directly and 18 of headers, or 27 by the grid; of 3,100 |
| **packets sent** | 6,400/s, of about 25,000 | 8,000/s, of the same | 240,000/s directly; by the grid, what the node's thread can do |
| **cores** | 2.0 of 4: clients 0.7, node 0.55, tunnel 0.3; the host takes 0.6 more | about the same | directly, 1.2 for packets and 0.9 for the rest |
| a link's round trip | 1 ms idle, 3.2 loaded | 3.9 ms | 0.05 ms |
| least for a message: its links, and half a turn before each but the reply's first | 4.8 ms | 12.5 ms | 0.06 ms directly, 0.35 by the grid |
| a message | 9.3 ms | 17 ms | |
| a step, which waits for its slowest message | 13 ms | 23 ms | |
| orders at the busiest best price in a step | 33 | 380 | 1 directly, 6 by the grid |

So an update with its five walked entries and all upkeep takes 1.45 KB on each link that it crosses. No resource is full. On these machines
the limit is the delay of a link, which grows with the packets and with the time that the hosts take from the machines. Where they took 0.2 of a core, the floor reported a loaded round trip of 7 to 8 ms.
On the fast network it is the cores that packets cost. A machine there is just at the 120,000 messages a second from which it relays.
