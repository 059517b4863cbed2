# Which lists have changed

## The problem

A publisher of 10,000 books read 150 MB to learn that nothing had changed. It must be told of every list that may differ from its copy, even if the writer died half way. Plain inserts and cancels may pay 5% for that, and no round trip.

## Two designs

- **Stamps.** Each list has a word beside its head. A writer sends its era there in its first round trip, and then relies on that for some eras. [stamps.patch](patches/stamps.patch) sends them, but lets no CAS wait and has no reader, so its figures are a least cost.
- **Footprints.** The chain that has the CAS first writes the era to a table in the same home. [The rules](../docs/rules/changes.md) have the rest.

`bench/cost.py`, with four gateways on three nodes, as means of three seeds:

| for one update | instructions | round trips, with background work | chains | bytes |
| --- | --- | --- | --- | --- |
| neither | 9,705 | 3.815 | 11.30 | 1,775 |
| stamps, good for 1 era | +2.6% | +4.6% | +3.0% | +0.9% |
| stamps, good for 16 eras | +0.8% | +0.5% | +0.3% | +0.4% |
| **footprints** | +0.5% | 0 | 0 | +1.4% |

The tunnel, with a quarter of harlow.toml at 2 ms, for one second and one seed:

| for one update | messages | bytes | p99, ms |
| --- | --- | --- | --- |
| neither | 4.43 | 2,339 | 30.4 |
| stamps, good for 1 era | +5.6% | +2.2% | 29.9 |
| stamps, good for 16 eras | +2.2% | +0.2% | 29.6 |
| **footprints** | +0.1% | +1.4% | 29.9 |

So long stamps would have kept the 5% too, and would name a list for over a second. What they cost grows with the gateways and the lists, and what footprints cost does not.

Flat out on shared memory, four runs each by turns, the build before did 3.78, 3.73, 3.56 and 3.61 million updates a second, and the one with footprints 4.03, 3.56, 3.64 and 3.50. That shows no difference, and would not show one of 5%.

Footprints were chosen for what they cannot do. They add no message, and make no update wait for another home, which may be slow or lost. They need no state in the writer, and no proof that a late stamp cannot undo a lease.
Their price is paid by the reader, who reads the tables of all homes that have changed, and by precision.

Two more were rejected by argument:

- **The sweep's notes, and the owners of the slots that they point to.** That would cost updates nothing. But a cancelled entry's slot is reused after six eras, and the evidence with it.
- **Stamps only once somebody has asked.** Every writer would need a lease on that switch, and the first token would be useless for a second.

## Precision

A blind write can only say "some list of this cell". With one cell for each list and 512 in a home, one change among 10,000 lists would name 20. So the table has two halves.
Most small lists live in the home of their head, where they share a cell only with the hundred other heads there. Elsewhere a list has two cells, and is named only if both are recent.

The table and [the spares](spares.md) take 4.5% of the index's pages, so that no slot is lost.

## What the calls cost

`bench/exchange_calls.py --transport tcp`, among 10,000 lists on three nodes of 64 MiB. These are medians of four runs on an idle machine, in µs.

| | 3 changed | 100 | 1,000 | the token 0 | `post` |
| --- | --- | --- | --- | --- | --- |
| C++ | 490 | 580 | 860 | 290 | 280 |
| C | 530 | 660 | 800 | 350 | 260 |
| Python | 640 | 700 | 1,310 | 3,430 | 300 |
| asyncio | 820 | 820 | 1,280 | 2,890 | 460 |
| shell | 610 | 650 | 1,050 | 2,170 | 330 |
| lists named | 4 to 8 | 129 to 146 | 1,313 to 1,338 | all | |
| kB | 350 | 470 | 470 | 5 | 4 |

The worst gap was Python's making of 10,000 names, one by one. One `translate` and one `split` take 0.9 ms for them, and not 3.1.
Three changes read three quarters of the tables here, since a home's note of its last change also counts the retirements that follow a load. A note of its own would cost each cancel another verb, and gain nothing in a busy cluster.

## Wrong guesses

- **A failover does not raise the epoch,** only the renewal does. The token summed epochs, and so 11 of 60 lists went unnamed after one kill, until the renewal. The stories had a directory that renewed at once, and 4,000 schedules missed it. A check from outside found it. It now sums the routes' serials.
- The members of a batch leave footprints, so the commit seemed to need none. But a slower writer may put an older era over them before a token is given (CH4).
- **A dropped list cannot always be named,** since its name is gone. A client remembers the names that it has seen. Under storms of creates and drops, 16 calls of 2,350 missed a list that had come and gone between two of them. P141 therefore speaks of lists that exist.
  A footprint of the dropped name would mend only those, and in a busy home would name thousands of old ones with each create.
- "Acknowledged since the token" cannot be kept to the letter by any design: a writer can be paused between its last message and its answer. Its list has been named by then.

## The check

In a sixth of the random schedules a publisher keeps copies of the lists. Each copy that `changed` does not name enters the history as a walk during that call. Its token passes on when it crashes.
