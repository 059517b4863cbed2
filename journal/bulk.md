# Upkeep in bulk

**The problem.** With a round trip of 10 ms, a janitor gave 26 homes a second their standbys. A new cluster of 299 homes was
unprotected for 29 s, and a machine's death left homes with one copy for 3 s and more. We wanted 4 s and 2 s for 597 homes.

All times are from one machine, on which 16 network namespaces were joined by a switch that delays packets: 10 ms for a relayed
round trip, 175 MB/s for each machine, and etcd's log in memory. **Nothing here has run on real machines.**

## Four causes, and what we did

1. **A standby took 13 round trips, 1.5 MB and a write to etcd, four at a time.** Writes and CASes now come in runs, as reads did, so
   blanking a home sends 6 KB. Homes are renewed 64 at a time, and `init` makes up to as many. Proposals, look-ups and reads of a node's
   record share their visits to the directory (rule R10). We bundled the two kinds of read too, and dropped none: they guard against
   wrapped epochs and superseded nodes. A request waits only for a visit that is already under way, so there is no timer.
2. **Filling a home took 33 round trips and 4.7 MB.** It now takes 5, and 2.2 MB.
3. **Janitors took the duty from each other.** An era lasts 16 round trips of the one on duty, which queues behind its own work. The
   other waited for 48 of its own, which are shorter. The era's word now carries the period. With 4,779 homes, 10 MB/s and 20 idle
   seconds, a prototype changed hands 5 and 6 times without that, and once in each of two runs with it. Faster links showed no contest.
4. **A frozen node was suspected late.** A relay gave up after 115 ms, and the direct try then took up to 600 ms. The relay now names the
   silent node, and the try gets eight round trips. The prototype's gateways suspected after 250 to 330 ms instead of 720 to 870.

## Figures

597 homes, on six cores of a machine that was crowded with other work (a load of 70 to 220 on 32 cores, but 24 in the first row).

| | `init` to standbys, s | freeze to two copies, s | to standbys, s | longest wait, ms |
| --- | --- | --- | --- | --- |
| before, in an earlier run | 563 left at 33 | 3.6 | 16.8 | 1,469 |
| runs and bundles (2ad08df) | 3.1 | 4.3 | 4.5 | 848 |
| all four, but with small pieces of filling | 3.1 3.5 2.9 | 3.5 3.5 4.0 | 3.7 3.5 4.2 | 390 602 595 |
| all four (2207d7b), alternating with the row above | 3.2 2.4 2.5 | 1.5 1.4 1.6 | 1.9 1.8 2.0 | 610 406 457 |
| pieces in proportion to the round trip (1fad776) | 3.9 2.3 2.9 | 1.3 1.7 1.5 | 1.7 2.2 1.9 | 532 587 614 |
| a home's regions prepared side by side (a059e51) | 3.5 3.9 1.8 | 1.5 1.5 1.4 | 1.9 1.8 1.8 | 501 653 631 |

So large pieces of filling halve the time with one copy, and did not lengthen the waits. The last step saves two round trips a bundle,
which the noise hides. Over shared memory, with a machine killed and later frozen, old and new both had waits of 7 to 270 ms in those
conditions, so that comparison says nothing.

The node's inner loop, in instructions for a chain, with its check:

| | a read | a run of 8 reads | a CAS | 7 writes |
| --- | --- | --- | --- | --- |
| before | 147 | 146 | 135 | 452 |
| with runs of every kind | 134 | 148 | 143 | 495 |

## Wrong guesses

- *Pieces can be eight times as large once a round trip takes 1 ms.* By our estimate, 64 such pieces for one node take it several
  milliseconds, so the janitor would stay above that threshold by its own work. Pieces are now a small, fixed part of the round trip.
- *Whoever advances the era may announce its period.* In one schedule of 190,000, a client with a clock of 357% was on duty and cut off
  from two machines, and an insert made no progress for a minute. As we read the trace, it made way as it should, but had asked the others
  to wait for longer than it stood back. Only a fit janitor that holds up no reuse announces a period now.

## What else failed, in prototypes

- **One CAS for a stretch of equal words** saves bytes only in memory that was never used. Two copies took 1.1 s without it, in one run, and
  0.9 to 1.3 s with it. We left it out.
- **Gateways that help to fill** gained little (1.0 and 0.8 s), and traded less meanwhile.
- **Suspecting on the relay's word alone** saved about 45 ms, and would let one bad link fail over a healthy node's homes.
- **Filling 32 homes at once, and a higher priority for janitors,** gained nothing. Memory that starts blank was not needed.

## What remains

- On two crowded cores the janitors lack processor time. Two copies took 3.4 to 8.1 s before and 1.9 to 3.7 s with the prototype.
  The first design took 0.9 to 1.9 s, probably because trading stopped while everybody copied.
- Up to 64 homes now stay at once (B8). If a machine dies just then, those that it held need the slow path. If the directory
  falls silent just then, they cannot fail over until it is back. The janitor begins no further renewal after a failed visit; at first it
  went on, and a whole run of up to 256 homes stayed.
- A janitor that dies on a very slow network is replaced after up to 3 s, where it was 1.5 s.
- A dead machine's copies all pass through the janitors, so 600 MB should take two of them about 2 s.
- `Standbys::choose` and `plan_home` count every region of the cluster for each home.
