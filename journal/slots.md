# Handing out slots

**Problem.** An insert needs a slot that no other client is using and no traversal can reach. Claiming
one takes a mirrored CAS (E3), which would add two round trips. A client may die holding any number.

## Options

| option | why not |
| --- | --- |
| A free list in each home | A pop is two more dependent round trips, and a crash between them leaks or tears the list. The sweep would be needed anyway. |
| Each client leases blocks of slots | Orders outlive their gateway's lease, so blocks fragment, and leases need a clock. |
| **No list: read a run of claim words, and claim the free ones in a batch** | Kept. The claim word is the only state, so there is nothing to tear. |

These were not built side by side. With memory at most 60% occupied, the scan costs about three reads
a slot, of the 185 verbs of an update. A batch doubles until it lasts 64 round trips and is refilled ahead
of need, so `lone.toml` shows 4.02 round trips an insert.

`full` is said at once only when a complete scan found every slot live. If some await reuse, the
insert [waits](#a-shortage-must-cost-nothing), and its client shortens the era from 50 ms to 5 ms itself. The scan reads eight homes
at a time. On eight full nodes of 32 MiB, over shared memory on a busy machine, that brought the median
`full` from 23.0–24.5 ms to 13.5–15.7 ms in three alternating runs of 20. What is left is the reading of
three words of each slot, which no answer that is sure can do without.

## Where the slots are: not with their neighbours

The starting design puts an entry in its neighbours' home. We take each batch from a random home instead.

A gateway at Harlow's size makes about 12 inserts a second for each node, and a claim is good for 150 ms.
Stock for every home would mostly expire unused, and claiming on demand costs a round trip. Random homes
also balance the load for nothing: in `harlow.toml` the busiest node serves 0.8% of the verbs, and the
busiest list is on all 200.

The price is messages. With 8 nodes they merge anyway: 4.7 to 6.8 an update. With 200 nodes they are 9 to
14, and they are most of what a gateway spends its time on there (`crowded-cores.md`). **We did not build
H3 to compare, and it is the first thing to try for that miss.** On paper it takes an insert and its cancel
from about 21 messages to 15, before the cost of claims.

## Nobody reads the era

A thousand clients reading the era word 40 times a second would be more than one machine can serve
over TCP. But every answer reports the floor that it was checked against, and a floor is raised only to
six less than an era that exists. So a client takes floor + 6 for its era and never asks. It also sees from
this whether the janitors are alive. Only stamps read the word, once for a batch (E1).

If the era word's home is lost, the next home takes over from its own number times 2^32, which is
ahead of every era handed out before.

## An idle cluster sweeps nothing

A sweep reads four words of every slot, which an idle cluster cannot afford. The first step of every swap
also writes the era into its home's header, and the janitor reads that as it raises the floor. It visits
only homes touched since they were last tidy, and searches only for slots that stay loose from one visit
to the next.

## The second design: beside the leaf after all

A new entry now goes into its leaf's home, so that an update talks to two nodes. The objection above still holds: a
client cannot keep claimed slots in every home. The claim has to be made on demand, without a round trip of its own.

| option | why not |
| --- | --- |
| Read six random slots with the leaf, and take one by a CAS on each of its words, on both copies at once (the study's design) | A loser's CAS can hit a word that the winner has not written yet. Making that safe takes a pad that every word is XORed with, and the argument had not been model-checked. It was weighed on paper only. |
| **Remember slots that were free on the last visit, and put the two steps of the ordinary claim into the search's two round trips** | Kept. E3 is unchanged, and a candidate costs nothing if it goes stale. |

The claim's first step goes with the read of the leaf. Its second step, the writing of the entry and a look at six more
claims go with the read of the neighbours. The first visit to a home has no candidate, and pays a round trip.

A home counts as crowded when under a quarter of the claims that a client has seen there were free. The client then takes
its next 256 slots from the emptier of two random homes. A leaf that splits may move too, which is what spreads a deep
list. The stock of the first design remains for when memory is nearly full, since only a complete scan can say `full`.

## A shortage must cost nothing

**The problem.** Overload lengthens the round trip, and the eras with it, until nearly all slots of a small cluster await reuse. Every
client then searched all memory again and again, went on duty, and swept flat out. That lengthened the round trip further. In
`Harlow/Overload`, with 400 gateways and 4,000 slots a home, the rate fell from 44,000 updates/s to 2,200 *after* the overload had ended,
at 43 KB an update, and 406 cancels failed.

**What we chose.** The search and the sweep were the cure for two other things, full memory and leaked slots, and a sample already tells
those from this one.

- A client whose samples show retired slots but no free ones *awaits reuse* until the eras have freed what it saw. Meanwhile it takes six
  short samples every eight round trips. It searches all memory only if it has seen nothing that will come free, or if the era stands
  still. It sweeps flat out only if that search finds nothing of the kind either.
- It hastens the era as before, but that no longer puts it on duty. Every 32nd era is not hastened, so that somebody still gets the duty
  where there is no janitor. There the eras pause for half a second each time.
- At most eight of its inserts wait for a slot. The others wait [to be admitted](admission.md), so cancels go past them.
- An insert that gets no slot in time is `unavailable`. It used to be `full`, whose advice is to add a node.

These are simulated updates/s, from one run each:

| gateways, slots a home | before: best | overloaded | now: best | overloaded | p99 when calm, and 2 s after the overload |
| --- | --- | --- | --- | --- | --- |
| 400, 4,000 | 43,600 | 36,300, and then the collapse | 43,600 | 35,200 | 36 ms, 192 ms |
| 400, 3,200 | | | 47,600 | 32,100 | 38 ms, 614 ms |
| 400, 2,500 | | | 40,800 | 27,100 | 45 ms, 331 ms |
| 400, 1,500 | | | 22,600 | 22,400 | 63 ms, 65 ms |
| 16, 2,500 | | | 39,300 | 35,500 | 58 ms, 57 ms |
| 16, 1,500 | 20,100 | 12,700, and 23,700 wrong errors | 31,900 | 25,200 | 155 ms, 620 ms |

No cancel and no walk failed. The *wrong errors* are those other than `unavailable`. Four rows miss the aim of recovering within 2 s:
they are still working off their backlog, at the rate of reuse. The first is a case of `Harlow/Overload`, which passes since
[clients no longer hoard slots](bugs/hoarded-slots.md). Only that row and
the fourth were measured with the final code. The others still took shorter samples of fans too, which was not meant.

The real program ran with 100 gateways and 16 nodes of 4 MiB, on eight cores that it shared with other work, so only large differences
mean anything. Offered 2M updates/s, it did 0.007M before. Offered 1M in three alternating runs, it did 0.10, 0.15 and 0.08M before, and
0.12, 0.16 and 0.24M now. In a quieter minute it did 0.56M, which was no less than with 64 MiB.

**What else we tried.**

| option | result |
| --- | --- |
| Only wait, and never hasten | The simplest, and as good in the simulator with 4,000 slots. But a fast network's eras last 50 ms and not 5, and the real program did 0.11M updates/s where hastening gave 0.34M. |
| Let 32 inserts wait for a slot, and not 8 | No faster, slower to recover, and four cancels failed. |
| Let the call window grow while inserts are held back | Round trips are short then, so it grew to 2,048. When the slots came free the whole backlog began at once, and the round trip went from 7 to 120 ms. The window now stays near what is used. |
