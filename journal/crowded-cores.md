# 1,200 processes on 32 cores

**Problem.** `harlow.toml` asks for 2 million updates a second from 400 gateways, 600 checkers and 200
nodes on one machine. The fabric alone carries that many messages (`waiting.md`). The first whole run
held 0.58M, with two thirds of all processor time in `sched_yield`. **The target is still missed.**

Figures are from a quiet 32-core AMD virtual machine unless said, one run each.

## First attempt: the index

Walks were down to 13 entries a round trip, so we blamed hints lost at the hot lists. That was a real
fault (`hints.md`), but mending it left the rate at 0.59M.

## Second: where the kernel puts processes

Counting each process's turns, on a shared machine, showed cores with 51 runnable processes next to cores
with one, and nodes that ran 63 times a second next to nodes that ran 195,000 times. Our guess is that
processes which yield all the time always look cache-hot, so the balancer leaves them be. Every update
waits for several nodes, and so for the slowest core.

`floor` now binds its own processes when the nodes alone crowd the cores: about a third of the cores for
nodes, an eighth for checkers, the rest for gateways.

| | left to the kernel | bound |
| --- | --- | --- |
| `harlow.toml`, updates a second | 0.59M | 1.03M with 12 cores for nodes, 0.77M with 8 |
| `thousand.toml`, p99 | 104 ms | 19 ms |
| `thousand.toml`, entries a second | 0.26M | 1.1M |
| `storm.toml`, updates a second | 284k | 197k, so it is not bound |

Binding has a price. A process that yields loses its core to any neighbour that does not, even one of idle
priority, and a bound one cannot move away. With compilers running on the nodes' cores, the rate fell to
0.11M, against 0.37M unbound.

## Third: the gateways' cache misses

Now the gateways' cores are full: 15 µs an update, against 4.4 µs for the same code with a core to itself.
No function has more than 7%. Twenty-six gateways share 512 KiB of cache, and each update sends 9 to 14
messages, each to a node whose state has gone cold since the last.

We moved a message's state from its node's queues into one recycled object, which halves the lines that a
message touches. At 0.8M updates a second, three runs each, alternately, p99 was 145, 149 and 168 ms against
147, 166 and 352: nothing that we can tell from noise. Huge pages did as little.

## What is left

The machine has 16 µs of processor time for each of 2 million updates, and we use about 23: 15 in gateways,
6 in nodes, 2 in checkers. Closing that takes fewer messages, not cheaper ones. The candidates are entries
in their neighbours' homes (`slots.md`), and an unlink that goes straight to the predecessor that the insert
saw, without reading a leaf.
