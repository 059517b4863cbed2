# The first design on 8, 32 and 200 machines

These are the figures and the cost model of the design of commit 7bea43d, which spread a busy book over several lists, called
lanes. [Fans](stones.md) have replaced those. [docs/scaling.md](../docs/scaling.md) describes the present system.

Each machine carries its share of Harlow's floor: one node, 2 gateways, 3 checkers, 10,000 updates and
50,000 entries a second, over TCP with etcd. The target is to hold that share with a p99 of at most 20
loaded round trips.

| machines | the share | p99 | highest rate held, a machine |
| --- | --- | --- | --- |
| 8 | held | **met**: 24 ms, 9 round trips | 45,000 |
| 32 | held, with 512 updates in flight at each gateway | **met**: 69 ms, 13 round trips | 30,000; within the target, 20,000 |
| 200 | **missed**: 2.04M updates/s, but 0.05% of them fail, and walks get 8.3M entries/s of 10M | **missed**: 0.86 s, 50 round trips | 5,000, at 18 round trips, with 1 and 5 failures in 6 million |

No run at any size gave a wrong answer. The [bottleneck at 200](#why-200-machines-miss) is that the round
trip doubles under load, and the links at the best prices are then contended even in 1,024 lanes.

**With harlow.toml's own `in_flight = 64`, the share is held at 8 machines only.** A gateway that does 5,000
updates a second with 64 open cannot wait longer than 13 ms on average, which is less than three round
trips at 32 machines.

## How it was measured

On virtual machines of 4 cores, whose network is a tunnel that runs on those same cores. It carries
about 25,000 requests a second for each machine, and now and then stalls a machine for 100 to 900 ms.
Processors differ by up to a factor of two between machines, and some lose most of a core to their
hosts. One more machine ran etcd. The two janitors ran on trading machines.

Each row is one run with a fresh cluster and seed, of 8 s, or 6 s at 200 machines. It was merged and checked
with the clock error that the parts measured, 5 to 11 ms. The workload is `harlow.toml` with the counts and
rates of so many machines, and the `in_flight` shown. The floor chose the lanes.

The *loaded round trip* is half the median cancel, which took two in that version. That errs upwards: the mean wait over the
mean number of round trips is up to 12% less at 8 and 32 machines, which would make 9 and 13 into 10 and 14.
Cores and bytes are the median machine's, tunnel included.

To repeat a run, start [`bench/machines.sh`](../bench/machines.sh) on every machine. Its first lines say how.

## Curves

Checkers were asked for 50,000 entries a second on each machine, or at 200 machines for five an update.

| machines | updates/s a machine | in flight | lanes | in all | errors | entries/s | loaded round trip | median | p99 | p99 in round trips | cores | MB/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | 10,000 | 64 | 32 | 81k | 0 | 0.40M | 2.7 ms | 7.9 ms | 23 ms | 9 | 1.8 | 37 |
| 8 | 10,000 | 512 | 32 | 81k | 0 | 0.42M | 2.8 ms | 8.3 ms | 24 ms | 9 | 1.8 | 37 |
| 8 | 40,000 | 1,024 | 128 | 326k | 0 | 0.41M | 3.2 ms | 9.7 ms | 37 ms | 12 | 2.3 | 97 |
| 8 | 45,000 † | 512 | 32 | 367k | 0 | 0.40M | 3.1 ms | 11 ms | 132 ms | 43 | 2.3 | 140 |
| 32 | 10,000 | 64 | 128 | 216k, saturated | 252,150 | 1.62M | | 2 s | 2 s | | 1.8 | 69 |
| 32 | 10,000 | 512 | 128 | 326k | 0 | 1.73M | 5.4 ms | 16 ms | 68 ms | 13 | 1.9 | 74 |
| 32 | 10,000 | 512 | 128 | 326k | 0 | 1.65M | 5.2 ms | 16 ms | 69 ms | 13 | 1.9 | 72 |
| 32 | 10,000 | 512 | 128 | 326k | 0 | 1.65M | 5.2 ms | 16 ms | 69 ms | 13 | 1.9 | 75 |
| 32 | 20,000 | 1,024 | 256 | 655k | 0 | 1.65M | 5.8 ms | 18 ms | 77 ms | 13 | 2.1 | 119 |
| 32 | 30,000 | 2,048 | 512 | 980k | 0 | 1.59M | 7.1 ms | 23 ms | 579 ms | 81 | 2.4 | 172 |
| 200 | 2,500 † | 512 | 256 | 511k | 0 | 2.3M | 9.3 ms | 38 ms | 168 ms | 18 | 1.6 | 32 |
| 200 | 5,000 | 1,024 | 1,024 | 1,023k | 1 | 4.7M | 12 ms | 40 ms | 212 ms | 18 | 1.9 | 60 |
| 200 | 5,000 ‡ | 512 | 1,024 | 1,024k | 5 | 5.3M | 14 ms | 46 ms | 250 ms | 18 | 2.1 | 63 |
| 200 | 7,500 ‡ | 1,024 | 1,024 | 1,539k | 557 | 7.1M | 15 ms | 50 ms | 394 ms | 27 | 2.3 | 96 |
| 200 | 10,000 ‡ | 64 | 1,024 | 473k, saturated | 4.6M | 10.2M | | 2 s | 2 s | | 1.9 | 52 |
| 200 | 10,000 | 2,048 | 1,024 | 1,965k | 16,136 | 9.3M | 19 ms | 79 ms | 1,946 ms | 105 | 2.4 | 125 |
| 200 | 10,000 ‡ | 2,048 | 1,024 | 2,036k | 6,466 | 8.3M | 17 ms | 62 ms | 856 ms | 50 | 2.4 | 134 |

The runs are at commit 500c150, or at 200 machines 479fb7c. Those with ‡ also have the larger batches of slots
of 466f475. Those with † are from before dcc386e, when a cancel took three round trips, and are counted so.
The errors are `unavailable`, or updates whose turn had not come by the deadline of 2 s.

One long stall of the network can decide a run's p99. An earlier version, with 32 or 64 lanes on 32 machines, had 17, 17 and 21
round trips in runs of 20 s, and 18, 56 and 71 in runs of 8 s, of which the last two each had one episode of long waits.
[The journal](many-machines.md) has those, and every other run on 200 machines.

Of a machine's 1.9 cores, the node with its relay takes 0.3 to 0.4 and the tunnel 0.45, at nearly any rate. Every
machine sends 15,000 to 17,000 packets a second, whatever the load and the size of the cluster. On 200 machines,
bootstrapping the cluster takes 10 s, creating and opening 24,502 lists 12 s, and filling them 22 s.

### Why 200 machines miss

Three things feed each other.

1. **The round trip doubles under load**, from 8 ms to 17. A machine sends 134 MB a second, and these machines
   saturate at about 175, the slow ones sooner. Every round waits for its slowest message, and every machine
   relays for 27 others.
2. **A longer round trip means more rivals.** The busiest book's best price gets 280 orders in 17 ms. An insert then loses
   1.1 CASes and takes 8.7 round trips, and one in a hundred takes 37. At 32 machines those are 0.18, 4.9 and 14.
3. **More lanes stop helping.** In 1,024 lanes that book's lists hold 49 entries each, so orders at other prices
   fall into the same few gaps too. And each fill reads every lane, which adds to the bytes.

The three attempts were lanes (256 and 1,024), larger batches of slots, and a longer tick of the relay, which saves
packets. The best run of all, with a tick 1.5 times as long, had 32 round trips and 2,449 errors.

## Faults

32 machines at commit 500c150, of which 30 traded at their full share for 110 s: 307,000 updates a second. The
merged history of 2.7 million operations and the final contents of all 10,000 books showed no violation, and
`farlist check` then found every entry on two machines and no slot leaked.

| fault | updates that failed | longest wait that began within a second of it |
| --- | --- | --- |
| power loss of a machine with only a node; restarted empty 4 s later | 0 | 1.0 s |
| freeze of a trading machine for 3 s | 4,552, all on that machine | 3.1 s |
| partition of a trading machine from all others for 4 s | 12,382, all on that machine | 5.0 s |
| a machine with only a node destroyed, and a new one given its place 46 s later | 0 | 1.0 s |

The two long waits include the frozen and the cut-off gateways' own, and each failure was an explicit error. To
see what the others suffer, a run just before struck only machines that had a node and a relay but did not trade.
No update failed, and the longest waits were 1.0 s for the power loss, 0.9 s for the freeze and 1.2 s for the
partition. There were also waits of 1.2 s just after the thaw and 1.4 s between two faults, which we have not traced.

A relay stops waiting for its neighbour after about 0.1 s. A client then tries directly for 0.2 to 0.6 s before it
suspects the node, and a home is copied in 0.05 to 0.15 s. The rest is the backlog that has meanwhile gathered at the
best prices, where waits of 0.3 to 0.9 s occur without any fault. No faults were injected at 200 machines.

## A cost model

**Round trips.** In the version that was measured, an insert waited for four, and a cancel for three, or two if
its client had just inserted the order, when nothing was contended. Each now takes one fewer.
An update ran about 140 verbs, most of them to read one leaf of the index.

**Packets.** Sent directly, an update is about 10 messages when no two share a node, and each has a reply. That
is 100,000 requests a second from a machine, where the network takes 25,000. So, above 20,000 messages
a second ([why](relay-on-demand.md)), nodes relay over a grid
(`src/fabric/relay/envelope.h`): a machine has *n*, about 2√N, neighbours and sends each one packet a tick.
A tick is *n* × 60 µs, which makes 16,700 packets a second for any N. The price is paid in time and bytes:

- A round trip of *h* hops takes *h* × 0.9 ms in this network, and waits half a tick 2*h* + 1 times.
- A share is 42 MB/s, sent once for each hop. These machines saturate at about 175 MB/s.

| machines | neighbours | mean hops | idle round trip: model | measured | MB/s: model | measured | messages, verbs an update |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | 7 | 0.88 | 1.5 ms | 1.7 ms | 37 (fitted) | 37 | 3.2, 137 |
| 32 | 10 | 1.63 | 3.3 ms | 3.3 ms | 68 | 74 | 5.3, 147 |
| 200 | 27 | 1.85 | 5.9 ms | 6.7 and 8.1 ms, on two sets | 78 | 134 | 12.2, 283 |
| 1,000, *projection* | 62 | 1.94 | 11 ms | | 81 | | |

The model leaves out contention and lanes, which at 200 machines double the verbs of an update.

**Contention.** The busiest book takes 5.5% of all updates, and 30% of its inserts go to the end of the best price
level. Most orders change that link three times, as they are linked, marked and unlinked, and any change within
two round trips defeats a rival. So what matters is how many orders reach one lane's best price in a round trip.
Each lost CAS costs about 3.4 round trips. This is over all books of the floor, before dcc386e:

| machines | lanes | arrivals at a lane's best price in a loaded round trip | lost CASes an insert | p99 of its round trips |
| --- | --- | --- | --- | --- |
| 32 | 256 | 0.06 | 0.12 | 12 |
| 32 | 64 | 0.21 | 0.30 | 17 |
| 32 | 32 | 0.45 | 0.50 | 24 |
| 200 | 1,024 | 0.26 | 0.95 | 33 |
| 200 | 256 | 0.92 | 1.51 | 54 |

At 200 machines the same arrivals cost more, since more of the books are that busy, and their lanes are shorter.

### Projections

These follow from the model, and none was measured.

- **1,000 such machines** would miss by more. The busiest best price would get 900 orders in an idle round trip,
  and the 14,000 lanes that would part them would hold four entries each. The rate that meets the target is bounded by that book, and falls as the round trip grows: at most
  the million updates a second of 200 machines.
- **RDMA**, at 2 µs a round trip and millions of requests a second, needs no relay and no lanes. A machine's 100,000
  messages and 42 MB a second are under 1% of a 100 Gbit/s card. The 1.4 million verbs would be nearer its limit
  if each word were a request of its own, but a run of adjacent reads is one RDMA read. An insert would
  wait about 10 µs. At 2 million updates a second the busiest link would see 0.03 arrivals in a round
  trip, and at the 10 million of 1,000 machines, 0.17: the hot spot is a matter of slow networks.
