# Relaying only when packets run short

**Problem.** Every client with a node on its machine relayed, whatever its load. [The relay](many-machines.md) saves
packets and pays in time: two more processes on the way, a second hop beyond 8 machines, and a wait for each tick. A
client that sends little has no packets to save. With 4 machines an insert had been reported to take 4 times as
long as without relays. On our machines, whose direct round trip is about 1 ms, it took 1.3 to 1.6 times as long with 4, and 3
times with 31.

## What decides

| option | why |
| --- | --- |
| The size of the cluster | A busy client needs the relays from 8 machines on, and a quiet one needs them at no size. |
| A client's own rate | A hundred quiet clients on one machine use up its packets too. And on a fast network one call at a time is 100,000 messages a second. |
| Take whichever way is quicker | Both ways wait in the same full queue, so going directly would always look better. |
| A relay that sends at once while it has packets to spare | It saves the ticks, and not the hops or the wake-ups. |
| **The messages of all the machine's clients, against a budget** | Kept. |

Only the last was built. Each client reports its count of messages to its *entry*, the node on its machine, every 50 ms while it sends, and
is told the machine's *load* (`src/fabric/relay/load.h`). The load counts messages whichever way they went, so it hardly changes when the way does.

- **The budget** is 20,000 messages a second, or six in each direct round trip if that is more. The first figure is
  where the two ways cross below. The second keeps a client that makes one call at a time direct on any network, and lets a fast
  network carry more. We had no fast network, so that figure is reasoned.
- **Relaying ends** after a second below half the budget.
- **A sudden flood** would fill the network's queues before the next report. So a client that is 512 messages over the
  budget by itself relays at once.

## Changing the way

The batcher relies on one thing: a node answers a client's messages in the order sent, so that a reply shows the earlier ones to be
answered or lost. A path therefore holds new messages back until the old way has answered all of its own. That costs a round
trip, once. Nothing is given up, so a change never makes an update `unknown`.

A client starts on the relays, and leaves them for one node at a time, after that node has answered a ping on the direct
connection. So no call waits for a handshake, and the clients of a busy cluster open no direct connections at all.

Timeouts follow the measured round trip, which triples when a client goes over to the relays. Silence therefore does not count for
the first 100 ms on the new way.

## The figures

From `bench/machines.sh`, on virtual machines of 4 cores whose network is a tunnel on those same cores. Processors differ by up to a
factor of two between machines. Checkers read five entries for each update. Each cell is the median insert and then the p99 of
all updates, in ms, and lists all runs. No run had an error or a wrong answer.

**4 machines**, 500 instruments, runs of 4 s. The budget was still 10,000.

| updates/s a machine | on demand | always relaying | never |
| --- | --- | --- | --- |
| 100 | 3.6, 3.8, 3.9; 8.5, 8.8, 8.9 | 5.8, 5.0; 18, 12 | 3.7, 3.9; 8.7, 10 |
| 1,000 | 4.8, 4.8; 11, 11 | 5.2, 5.1; 12, 12 | 3.7, 3.9; 8.8, 25 |
| 2,500 | 5.9, 5.5; 16, 14 | 5.4, 5.3; 15, 16 | 3.8, 4.1; 11, 10 |
| 10,000 | 6.3, 5.8; 33, 24 | 6.4, 6.2; 31, 29 | 6.6, 7.0; 31, 43 |

So 10,000 was too low: at 2,500 updates, which are about 12,000 messages, going directly was still better.

**31 machines**, 1,000 equally busy instruments, one run of 4 s each, with the budget of 20,000.

| updates/s a machine | the gateways' messages/s | on demand | always relaying | never |
| --- | --- | --- | --- | --- |
| 100 | 800 | 5.2; 13 | 14.9; 33 | 4.9; 12 |
| 1,000 | 6,000 | 5.6; 14 | 14.0; 34 | 5.6; 15 |
| 2,000 | 10,000 | 7.5; 24 | 15.1; 37 | 8.4; 25 |
| 4,000 | 18,000 | 18.4; 59 | 17.0; 47 | 24.1; 79 |
| 10,000, of harlow.toml, in lanes, 8 s | 45,000 | 23, 22, 23; 90, 103, 86 | 22, 24, 26; 70, 98, 93 | |

In the last row `floor` chose its lanes by the round trip that it found, so the two columns need not have had the same number.

## What it costs

A client that goes directly measures a short round trip and has a short timeout, and no relay to blame first. So it suspects
nodes during a stall of the network that a relaying client sits out. Two of the four short runs on demand at 31 machines had 41 and 12
suspicions, with longest waits of 140 and 220 ms. The other runs had none, including those that never relayed. A wrong
suspicion costs a needless repair. `init --relay-always` gives the old behaviour.

Not measured: 200 machines, a real network, and machines with several nodes, whose clients report to different entries and so see
only a part of the load.
