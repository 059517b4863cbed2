# Many machines: what saturates, and the relay

All figures are from virtual machines of 4 cores on a tunnelled network, one run each unless it says
otherwise. [docs/scaling.md](../docs/scaling.md) has the set-up, the curves and the cost model. Each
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

## What else broke

- `init` spent its five tries at once, and failed in one of the first nine foundings. It now pauses between
  them. We infer that a node had stalled; it has not failed since.
- A part that missed the 0.7 s in which clocks are compared ended a 90 s run. The beats now go on until
  every part has heard them.
- Checkers got caught at the end of the busiest price level, which grew as fast as they followed it, and
  walks fell from 1.5 million entries a second to under 50,000 for seconds on end. Walks now ask the hints
  again, which has not been measured on these machines.

## What is left: one link

We expected packets to remain the limit. With the relay they are not: 32 machines took 813,000 evenly spread
updates a second, with a p99 of 17 round trips. With Harlow's skew the p99 is about 50 at 326,000, and an
insert's own count of round trips shows why: its p99 is 11 with even traffic, and 51 with the skew. No change
to the fabric can mend that. The target is missed from 32 machines on, and the bottleneck is the link at the
end of the busiest list's best price.

The run on 200 machines was prepared, but that many could not be had. One short try on 64, with lanes, was
still filling the lists when its limit of 45 s ended it, and gave no figures. The limit was probably just too
short: with 4 ms injected on one machine, the same floor takes 14 s to create its lists and 17 s to fill them.
