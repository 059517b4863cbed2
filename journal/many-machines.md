# Many machines: what saturates, and the relay

All figures are from virtual machines of 4 cores on a tunnelled network, one run each unless it says
otherwise. [lanes-at-scale.md](lanes-at-scale.md) has the set-up, the curves and the cost model. Each
machine ran one node, 2 gateways and 3 checkers, at 10,000 updates a second.

## The problem

An update sends about 9 messages when no two are for the same node, and among 200 nodes they hardly ever
are. The network takes about 25,000 requests a second from a machine. Everything before this had only met
round trips of microseconds.

## Polling takes cores from the network

The TCP transport polled while it awaited a reply, as on loopback. Six processes then kept four cores busy,
and the tunnel queued behind them. On 8 machines, both with one packet in flight to each node:

| waiting | median | p99 | busy cores |
| --- | --- | --- | --- |
| polling | 12.7 ms | 90 ms | 3.7 |
| sleeping | 6.0 ms | 30 ms | 2.0 |

So beyond loopback, clients and nodes sleep. On a fast real network that costs a wake-up, about 30 µs, at
each end. We had none to measure on.

## Fewer packets

**(a) Coalescing by round trip** (commit 59046c7): at most one packet in flight on each connection, which
is Nagle's rule, so the kernel does it and `shm` pays nothing.

**(b) Relaying** (commit b521546, kept): a machine's clients hand everything to its node, which sends one
packet a tick to each node of its row and column in a grid. Requests and replies share packets, and
carry each other's acknowledgements.

| machines | way | median | p99 | packets/s a machine | homes repaired needlessly |
| --- | --- | --- | --- | --- | --- |
| 8, first set | direct | 9.7 ms | 216 ms | 36,000 | 295 |
| 8, first set | (a) | 6.0 ms | 30 ms | 23,000 | 26 |
| 8, second set | direct | 12.2 ms | 86 ms | 33,000 | 29 |
| 8, second set | (b) | 8.0 ms | 41 ms | 16,000 | 0 |
| 8, second set | (b), tick a third as long | 8.3 ms | 44 ms | 32,000 | 0 |
| 32 | (a) | could not fill the lists: `unavailable` | | | |
| 32 | (b), 16 columns | 19.9 ms | 403 ms | | 92 |
| 32 | (b), 6 columns | 17.3 ms | 214 ms | 16,000 | 0 |

The second set of machines was the slower, and (a) and (b) never ran on the same eight, so at 8 machines
they are about even: each cuts direct's median by a third or more. But (a) sends a packet a round trip for
each *pair* of a client and a node, and at 32 machines that is already too many. The relay's packets do not
depend on the size of the cluster, so it is the only one kept.

We expected a second hop to be a loss at 32 machines, and first made rows 16 wide. The squarer grid was
better, since fewer neighbours mean a shorter tick. A shorter tick by itself bought nothing: the idle round
trip fell from 1.65 to 1.14 ms, and the loaded one stayed at 2.2.

**(c) Placement** was not built. A gateway could claim slots whose primary is on its own machine, but every
write also goes to the mirror in the same round trip, and the leaf and the predecessor are wherever they
are. It would save no round trip, and with the relay no packet.

## A relay must not block or slander anybody

- It lives in the node's thread and on its port, behind the same secret. A process of its own would add two
  wake-ups to each round trip, and one more thing to deploy.
- The client writes the route. If relays chose it, one could reorder a client's messages without its knowing.
- An overdue message through relays proves nothing about its target. The client writes it off as unanswered,
  which the core already had to handle, and asks directly. Only direct silence is suspicion. So a truly dead
  node costs two patiences instead of one: about 0.35 s.
- Meanwhile it probes both corners of the grid, and goes back by the first that echoes.

## Patience

The least patience was 15 ms, or four times the slowest reply of the last half second. Stalls of this network
are rarer than that memory is long, and the first runs repaired dozens of healthy homes. Patience is now also
at least 40 round trips. Needless repairs still happen, about one burst in ten seconds among 32 machines: a
trace showed one machine's traffic stalling for 200 to 600 ms with no process stalled, and its own clients
then suspecting several healthy nodes. Each such repair stops a home for about 0.1 s. Two neighbours have no
detour round the link between them; that would be the next thing to try.

We later blamed those stalls on TCP's congestion control, BBR, which pauses for 200 ms every ten seconds. That was
wrong: runs of 20 s on 32 machines had a p99 of 87 ms with it, 109 with Reno and 91 with CUBIC. Datagrams sent beside the
floor were held up at the same moments, to and from one machine, so the stalls are the tunnel's.

## What else broke

- `init` spent its five tries at once, and failed in one of the first nine foundings. It now pauses between
  them. We infer that a node had stalled; it has not failed since.
- A part that missed the 0.7 s in which clocks are compared ended a 90 s run. The beats now go on until
  every part has heard them.
- Checkers got caught at the end of the busiest price level, which grew as fast as they followed it, and
  walks fell from 1.5 million entries a second to under 50,000 for seconds on end. Walks now ask the hints
  again, and have held their rate since.

## Then one link

We expected packets to remain the limit. With the relay they are not: 32 machines took 813,000 evenly spread
updates a second, with a p99 of 17 round trips. With Harlow's skew the p99 is about 50 at 326,000, and an
insert's own count of round trips shows why: its p99 is 11 with even traffic, and 51 with the skew. No change
to the fabric can mend that. With one chain the target is missed from 32 machines on, and the bottleneck is the link at the
end of the busiest list's best price.

## How many lanes

In these runs a cancel took three round trips, and the loaded round trip is a third of the median one.

| machines | lanes of the busiest book | p99, in loaded round trips | p99 of an insert's own | lost CASes |
| --- | --- | --- | --- | --- |
| 8 | 1 | 19 | 23 | 0.38 |
| 8 | 4 | 13, 13 | 14 | 0.20 |
| 32 | 32 | 56 (one bad second) | 24 | 0.50 |
| 32 | 64 | 18, 71 (likewise), 17, 21, 17 | 17 or 18 | 0.30 |
| 32 | 256 | 12 | 12 | 0.12 |

We had advised one lane for each order that reaches the best price in a round trip. That counted only inserts. Four in
five orders are cancelled within a few round trips, so each changes the link three times, and a rival is exposed for
two round trips. The rule is now 16 lanes for each, by the idle round trip, which is all that can be known before the
lists are made. It rounds to a power of two so that a repeated floor finds its lists again.

We feared that fills would make many lanes too dear, since `first` reads every lane, and meant to remember each lane's
first key. We did not: from 64 to 256 lanes the verbs of an update stayed at 217 and a cancel's p99 at 56 ms, and the
best price moves about as often as one gateway fills, so little would have been found unchanged.

Walks did suffer. A batch of 4,096 asked each of 1,024 lanes for 9 entries, and each lane read a whole leaf of hints to
give them. Letting the request grow with what had been delivered gave 5.5 million entries a second on 200 machines, 183 a
round trip. Asking for 128 from the start gives 8.3 to 9.3 million, about 500 a round trip, on other machines and with
other changes in between.

## 200 machines

Every run at the full share with more than 64 in flight, in order. The first six were on one set of machines, and the last four on a
slower one, where cancels took two round trips. None had a violation.

| what | lanes | in flight | updates/s | errors | loaded round trip | p99 | an insert's round trips | lost CASes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| first try | 1,024 | 512 | 1,925k | 152,492 | 28 ms | 2.2 s | 9.1 | 0.39 |
| | 256 | 512 | 2,031k | 60,783 | 19 ms | 2.0 s | 9.0 | 0.94 |
| batches of slots grow | 256 | 2,048 | 2,035k | 5,014 | 14 ms | 965 ms | 13.4 | 1.51 |
| the same, tick × 2 | 256 | 2,048 | 2,053k | 5,809 | 17 ms | 805 ms | 12.9 | 1.91 |
| batches up to 1,024, tick × 1.5 | 1,024 | 2,048 | 2,071k | 2,449 | 16 ms | 520 ms | 8.4 | 0.95 |
| the same with even traffic, lists of 50, plain tick | 1 | 2,048 | 2,014k | 31,575 | 14 ms | 1.1 s | 13.3 | 2.22 |
| batches up to 256 again | 1,024 | 2,048 | 1,965k | 16,136 | 19 ms | 1.9 s | 16.0 | 0.87 |
| the same, tick × 1.8 | 1,024 | 2,048 | 2,020k | 5,938 | 18 ms | 1.3 s | 10.9 | 1.11 |
| batches up to 1,024 (kept) | 1,024 | 2,048 | 2,036k | 6,466 | 17 ms | 856 ms | 8.7 | 1.09 |
| the same, tick × 2.5 | 1,024 | 2,048 | 2,041k | 10,392 | 21 ms | 898 ms | 9.3 | 1.42 |

- **Slots ran short first.** Inserts took 9 round trips while losing 0.4 CASes, which is 3 too many: the price of waiting
  for a refill. A batch doubled only if the last had lasted under 30 ms, and here fetching one takes longer, so it stayed at 4.
  Then the cap of 256 was the limit, at about 2,200 inserts a second. We took the larger cap out again, thinking that a
  refill took three round trips; each of them also waits up to 20 ms for a ride. The next run showed it.
- **A longer tick** saves 0.2 of a core and lengthens the round trip. The p99 was better twice and worse once, so it stays.
- **Even traffic was no easier**, which we had projected that it would be. At 200 machines each of 10,000 lists gets
  1.4 inserts in a round trip, and a list of 50 has few places for them.
- **Set-up** made and opened a book's lanes one after another, and filled with 5 orders in flight at each gateway. Now all
  lists go side by side, and the fill widens eightfold once the lists have grown. etcd, alone on 4 cores, served 1,000
  clients' connections and the parts' meetings without a change.
- **The janitor** reads all memory in each sweep, which we reckoned at 70 MB a second into one relay, so a sweep now takes
  200 round trips or more. We did not measure it the old way. On a machine of their own, janitors had a shorter round trip
  than the clients and ended eras too soon for them: 2,700 to 8,300 attempts expired in 8 s, against 100 to 300 in 20 s beside nodes.

To look for a cheaper lost CAS, we gave 8 machines a round trip of 14 ms and 400 such books of 50, with 100 inserts a second each:

| | lost CASes | an insert's round trips | their p99 |
| --- | --- | --- | --- |
| one chain | 1.36 | 8.7 | 37 |
| hints and unlinks leave at once, without waiting for a ride | 1.38 | 8.8 | 39 |
| the same, in lists of 500 | 0.94 | 7.2 | 29 |
| the same, in two lanes of 25 | 0.93 | 7.3 | 27 |
| two lanes, reading three more predecessors in case the nearest is marked | 0.97 | 7.3 | 28 |
| two lanes, unlinking 12 round trips later, so that an insert may do it for free | 0.92 | 8.2 | 29 |
| both of the last | 0.90 | 7.5 | 28 |

None of the three ideas helped, and none was kept. Depth helps as much as a second lane, and lanes take depth away, which
is why they give out. **The target is missed at 200 machines**, and met there at half the share.

## Waits during a fault

With one chain, the faults on 32 machines cost waits of 2 to 6 s. The two longest included the struck gateways' own. With lanes the
backlog clears sooner, and striking only machines that do not trade gave 1.0, 1.6 and 1.3 s for a power loss, a freeze
and a partition. A trace of the freeze showed all homes repaired after 0.8 s, of which the copying took 0.1. Clients had waited 0.23 to
0.6 s to leave the relays, and as long again to suspect the node, because patience is four times a client's slowest reply.

A relay hears from each neighbour in every tick, so it knows far sooner. It now returns envelopes after 0.1 s of silence. That
slanders nobody, since a returned envelope only sends the client to ask directly. The same three faults then cost 1.0,
0.9 and 1.2 s, in one run, and the p99.9 of the whole run fell from 830 to 630 ms. There were 170 repairs against 123.

**The slot that had not come back** was most likely not leaked. A slot that a client left behind takes two sweeps, and eras and
sweeps slow down with the network, while the floor waited 10 s whatever the network. On 200 machines that left up to
214,000 slots counted as leaked, about as many as the gateways had in stock when they ended. The floor now waits up to 5,000 round
trips. No run has counted one since, nor has `farlist check` after any of four runs with faults.
