# Checking the floor's answers without slowing it

## The problem

The floor is both the benchmark and the witness, so one run has to do both. Harlow's is 46 million
updates and 230 million walked entries. Recording all of that would take 2.2 GB for the updates (48
bytes each) and 1.8 GB for the walks (IDs alone), and a general linearizability checker searches, at
a cost that grows exponentially with the operations open at once, of which there can be 25,600.
Processes are also killed at any instruction, and must not take their evidence with them.

## Three checks, each as wide as it can afford to be

| check | covers | costs |
| --- | --- | --- |
| order and garbage (`checked_walk.cc`) | every walk | a comparison and a checksum for each entry, on the spot |
| the ledger (`check_ledger.cc`) | every order of every list | nothing for an order that its own gateway cancels |
| the history (`check_history.cc`) | the lists of ranks 1, 2, 4, 8..., 100 spread evenly over all ranks, and each that becomes the busiest | 48 bytes an operation |

**No search.** Every order has a key of its own, so it enters its list once and leaves at most once.
Each answer is then a bound on one of two moments (`presence.h`), and the check is a sort and one sweep
through time. The exception is an insert that ended `unknown` and was repeated while a cancel of the
same order was about: it may have lived twice, and is held only to its number of cancels.

**Walks as differences.** A checker records how a walk differs from its own previous one of that list.
A `first` is checked as a walk of one entry.

**Replaces.** An order's value is a checksum of its key plus its revision, the number of replaces so far. Only its
own gateway replaces it, so each revision is one more moment to bound (`revisions.h`), and a reader must show a
revision that was current at some time during its walk. The ledger compares each order's last acknowledged
revision with the final read. The revision fits in spare bits of the existing records. Replaces are drawn as
follow-ups of inserts, not as arrivals of their own: in Harlow's shallow lists a gateway usually has no order
to replace.

**The ledger.** Most orders are inserted and then cancelled by the same gateway, both
acknowledged. Such an order needs no record: if it turns up in a fill or in the last walk, it has no
line, and that is the violation. Only the others are written down, so the ledger's size follows the
resting orders and the fills. Options that were weighed and not built:

- A sum of hashes for each list costs less still, but each operation in doubt doubles the sums that
  would be right, and one killed gateway leaves up to 64.
- An invertible Bloom table would name the odd orders, but only up to a capacity that repeated kills
  exceed, and its three updates for each order are not atomic under SIGKILL.

**Kills.** Records are in shared memory, written before the call as in doubt, and completed by one
store. A killed gateway so leaves the truth behind, and its next incarnation takes over its resting orders.

**Clocks.** Every comparison is of one span's end with another's start, so a clock error is allowed
for by moving each end later by that much. On one machine it is zero. Parts bound their offsets through
the directory, from its linearizability alone (`rendezvous.cc`). With all parts on one machine, where
the true offset is zero, the bound between two parts came to 4.1 ms with 8 parts and 4.7 ms with 40.

## Figures

All on a shared 32-core machine.

| run | operations | walks against the history | time to check |
| --- | --- | --- | --- |
| packed.toml, 2M updates/s | 2.79M | 494 | 1.9 s |
| one list of 50,000, 2.8M updates/s | 12.6M | 161 | 4.5 s |
| storm.toml, 4 s | 778k | 13.9k | 0.2 s |

- One part of eight, with Harlow's share and books for 10 s, leaves a file of 316 to 331 KB.
- The harness costs a gateway about 0.35 µs an update, apart from reading the clock, where the client
  took about 6 µs. The aim was well under 0.3. The profile shows cache misses, since the client's own
  work evicts the harness's tables. Prefetching took it from 356, 398 and 386 ns to 369, 338 and 346.

## A sample of 100 lists

The first sample had 7 of Harlow's lists, with 7% of the traffic. The check costs in proportion to the traffic
that it covers. By calculation, 128 lists spaced geometrically over the ranks would have 27%, because they
include each of the 50 busiest instruments. Ranks 1, 2, 4, 8... and 100 lists spread evenly make 113 lists with
under 12.5%, and every depth is within a factor of two of a sampled one.

On an overloaded machine, one run each of packed.toml took 0.8 s to check with the old sample (731k operations)
and 1.6 s with the new one and replaces (1.11M). A run with Harlow's books and its 230 million walked entries,
but only 2.1M sampled operations of the 5.5M expected at full rate, took 9.6 s.

## The gateway's own cost

With 160 gateways on 12 shared cores, every table of the harness is cold when an update starts. The largest
items in the profile were the two dependent misses of a book's vector of orders, the loop's look at the top of
its heap, the coroutine frame between the gateway and the library, and a copy of the client's `Stats` every
millisecond. Now a book's first six orders are in its entry, an order's record is one cache line and holds the
free list, the gateway awaits the library's task itself, and `Stats` is copied every 20 ms and at the two ends
of the measured seconds.

The floor's own functions went from 9.7, 10.4, 10.0, 8.2 and 9.0% of the gateways' user time to 6.9, 6.5 and
7.1%, with the larger sample and before replaces. One more new run was dropped, because its profile had only 821
samples. Other work overloaded the machine, so only these shares mean anything, and the waits do not. What is
left is spread over the gateway's loop, the histograms and the draw of a book. Collecting the histogram updates
in batches was not tried: they are under 1% of all time.

## Can it fail?

The unit tests give it a bad history of each kind, most beside a good twin that differs in one time.
To try the recording too, three faults were put into a scratch copy of the client, under demo.toml:

| fault | found |
| --- | --- |
| one insert in 20,000 acknowledged and not made | 3 lost, all by the ledger |
| one cancel in 20,000 likewise | 297 ghosts, by the ledger and in walks |
| an entry dropped from one large batch in 300 | 12 skipped |
| later, in the gateway: the replaces of one order in 50 acknowledged and not made | 258 lost |

## An entry that is hinted and never linked

A review planted a further fault: an insert that writes its entry, leaves out the CAS, and then goes on as if it had won. A wrong unlink leaves the same
state. Most runs passed. The entry has its hint and its linked bit, so `find`, `replace` and `cancel` all answer correctly, and only a walk can miss it. But
most orders live for 20 ms, in which no checker comes by, and the ledger leaves out an order that its own gateway cancels. So the checks were right
about the history that they were given. What was lacking was a look.

| option | why not, or why |
| --- | --- |
| Compare every walk with the gateways' records, and not only those of the sample | The walks are too rare, whichever lists they are of. |
| Count links and unlinks, and compare the sums | Any client may unlink any entry, and one that is killed takes its counts with it. |
| Let the gateway walk to its order before it cancels | It would nearly double the round trips of what is being measured. |
| Let another process walk to new orders | Chosen. It costs a gateway two stores for each insert, which tell that process where to look. |

A *spot check* is a walk of one entry from the order's key, which begins at an entry before it. If it misses an order whose gateway has not begun to cancel it
by the end of the walk, only a fill can be the excuse. The ledger knows every fill, so this needs no clock and no history, and covers all lists.

Under demo.toml, with one insert in 60,000 planted, on an overloaded machine, counting the runs that had a planted entry:

| | runs | exit 1 | exit 0 | exit 2, as the final reading aborted |
| --- | --- | --- | --- | --- |
| b2a9522 | 8 | 0 | 7 | 1 |
| with spot checks | 9 | 8 | 1 | 0 |

Those runs made 58,000 to 83,000 spot checks for about 88,000 inserts. The first version always ran at the idle priority, and on that machine made as few as 1,100.
Now it does so only if the floor has more inserts than `checkers.spot_checks`, where it takes a sample anyway and the cores may be needed.

## What it cannot see

- An entry that is never linked, if it is cancelled before its spot check, or is not among those that get one.
- A skip or a late sighting in a list outside the sample, if the list ends right.
- Anything but order, garbage and the ledger after 40 million operations, when the history is cut. The
  report says so. Only one list at millions of updates a second gets there.
- A checker's walks once its share of 128 million differences is used up.
- `find`, two gateways that replace one order, and two lives of one key, none of which the floor uses. The simulator and the
  system tests do.

## Wrong guesses

- That a checker which fell behind should catch up. In storm.toml its arrears from the warm-up made
  294,000 entries/s out of the 200,000 asked for. They are now forgiven when measuring starts.
- That an entry which the last walk missed is a leak. The sweep may complete a dead gateway's insert
  later still. Merely counting the lists again then excused any late entry, even a cancelled one; now
  the second reading goes into the ledger like the first.
- That remembering a gateway's latest fault is enough. A 30 ms kill just after a 2.3 s partition
  replaced that one's hold, and thousands of the gateway's own late updates were counted as others'
  errors.
