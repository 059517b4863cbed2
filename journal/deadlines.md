# Deadlines, and slots that looked leaked

## The problem

We promised that a call ends within about its deadline, and no test timed one. A review of 3f60caa did, with a deadline
of 2 s.

| call | took | because |
| --- | --- | --- |
| `first`, or a walk, behind a queue that a faster client keeps | for ever | Passing a marked entry counted as headway. It ended the batch, empty, and the next batch had a new deadline. |
| an insert into full memory | 11 s | It waited for the search of all memory, which has no deadline. It then gave itself one more second, whatever its deadline was. |
| `settle` | 84 s | Every try to free a stuck run of marked entries had a deadline of its own, and there could be nine tries. |
| a cancel that loses every race | no limit | A link's CAS does not pass through `Round::run`, which is where the deadline is noticed. |
| a hint that waits for a split, in the background | 62 s, before the round trip was capped | It slept for a multiple of the measured round trip. |

Reading the code for their siblings found four more. An insert or an unlink can lose for ever just as a cancel can.
`names` gave each of the catalogue's eight parts a deadline, one after another. The guard against a version's wrap could
wait for the directory. And a client's destructor waited for its visit to etcd to end, which takes up to 25 s if the
members are frozen.

The simulator missed all this because it asked only that a call end within a minute.

## What we chose

The deadline was already enforced in the one place that nearly every round trip passes. So we closed the ways round that
place, and added nothing to a call that meets no rival and no fault. Rules D1 to D3 say how.

- **Sleeps** of an operation go through `Memory::pause`, which ends at the deadline.
- **A lost CAS** is followed by a look at the deadline. Interrupting the CAS itself would be more general, but a CAS that
  was sent may have won, and the call could then only say `unknown`. After a loss it is certain that nothing has changed.
- **Shared work** goes on when its caller gives up. A search of all memory that takes longer than any deadline thus still
  ends, and later inserts are told `full`. Its waiters are woken 32 times in a deadline by one task, since the scheduler
  cannot cancel a timer, and a timer for each wait would outlive nearly every wait.
- **A batch** keeps the headway that it has made through marked entries, but in its own next attempt. Giving only `first`
  one deadline would have left the shell, `Client::Walk` and every user's loop around `scan` as they were.
- **`settle`** stops waiting, and the work goes on. Giving the unlinker one deadline for all its tries would have mended
  one source of background work, and left the paver, the index and the allocator to be argued one by one.
- **The directory's thread** is left to end by itself, if its job takes longer than a moment.

A client that is so slow that every entry is cancelled before it can read it gets `unavailable` from `first`. We see no
better answer: it cannot know of any entry that is present, and the list is never empty.

`DeadlineMonitor` now times every call in every schedule, by a clock of its own that stops only while the process is
paused. It allows four timeouts beyond the deadline. Ordinary schedules notice an empty batch, a `settle` without its
limit, and a wait for a repair without one. They do not produce a race that is lost for a whole deadline, nor a memory
that takes as long to read, so those two have only their stories.

## A wait for a slot that ended at the next rousing

The narrow simulator's seed 900013463000014208 later found a `replace` that overstayed a deadline of 86 s by more than four
timeouts. One of two machines had died, so no home took writes, and the call waited for a refill of the stock. A waiter looked
at its deadline only when it was *roused*, that is, woken by the task that does so 32 times in a deadline. It could therefore end
a 32nd of the deadline late. That is 62 ms by default, and hides in the four timeouts, but here it was 2.7 s.

A waiter with less than one such period left now sleeps through `Memory::pause`, as every other operation does, and looks at the stock
after each millisecond or round trip. Rousing more often would only have moved the fault to longer deadlines. An alarm for each
waiter that roused them all would cost the square of their number. Inserts, replaces and the making of a list all wait in this one
place, and no other wait of a call has a period that grows with the deadline.

## Do the slots that floors count as leaked come back?

Yes. Floors on slow networks had counted from 14 to 17,455. We kept the cluster running after such floors, and read
`status` every few seconds. All runs had 8 nodes on one crowded host. In the first four, a machine and four gateways were killed.

| round trip | homes | offered | awaiting reuse, after trading had ended | the floor counted |
| --- | --- | --- | --- | --- |
| 5 ms | 597 | 160k/s | 4,639; 47 after 11 s; none after 22 s | 0 |
| 18 ms | 597 | 320k/s | about 27,000 for 35 s; none after 93 s | 0 |
| 2 ms | 597 | 900k/s, an overload | 193,000; 11,268 after 20 s; none after 28 s | **5,506** |
| the same, with the new count | 597 | 900k/s | 260,000; 14,235 after 20 s; none after 29 s | 0 |
| 3 µs, with the faults of a machine | 4,779 | 400k/s | 3,786; 23 after 4 s; none after 8 s | 0 |

In each, `farlist check` afterwards found nothing leaked. We did not repeat the runs on 32 machines that gave the largest counts.

The time goes to the sweep. It checks a slot at the second visit that finds it unaccounted for, so a slot can wait for up
to three passes. A pass is meant to take 4 s at most, but a visit is some ten round trips in a row, and more if the home has
fans to lift. At 18 ms the passes took 19, 31, 36 and 23 s. Our first guess, that long runs of marked entries made the
checks fail again and again, was wrong: only five visits spent over 1.5 s on their checks.

So the floor looked too early. It allowed a fixed time, and the sweep's work grows with what a run leaves behind. It now
waits for as long as the count keeps reaching new lows, and gives up once it has not for that same time. A slot that never
comes back is still counted. We left the sweep's pace alone, since a faster sweep costs a busy cluster's clients time, and a
client that runs short of slots already sweeps without pauses.

## A claim on the mirror alone

One kind of slot really was overlooked. A claim changes on the mirror first. If its client stopped there, the sweep, which read
claims on the primary, took the home for clean. A later failover kept the mirror, and so made the claim real, long after
everything had drained.

The sweep now compares the claims of both copies, for pages and fans too, and brings the primary up. The first sketch did
so with two round trips for each slot, and also for the claims that live clients were just making. It also had the slot checked,
and perhaps retired, whether or not the primary had followed. Now the old claims of a home share two round trips, and the
slot is checked by later visits like any other. The simulator's audit counts a claim that differs between the copies as
litter, and without the mend the fourth schedule fails.

## Nodes that keep answering

A round trip was given up only when its node fell silent. A walk's round trip can read 32,768 entries, and nodes that were
very slow answered message after message of it, so a batch took 5.25 s with a deadline of 2 s. A narrow link would do the same.

Smaller batches would not have bounded it, since a link can narrow at any time. So the batcher now gives up the chains of a
round whose deadline is a timeout past, as if their messages had been lost, and suspects nobody. We first did that for a walk's
large reads alone, and then for all rounds in flight. Both times 6 or 7 seeds of 16 still overstayed, in those that we traced because
homes had failed over, and the chains were being held for the filler. With those given up too, none does. A link's CAS was still waited for, [until later](bugs/cas-behind-a-queue.md).

That at first included the allocator's scans, each of which reads a whole home in one round trip. On slow nodes every scan was given
up and the next was sent behind it, so a search of all memory never ended: 60 inserts in a row said `unavailable`, where `full`
was due after 7 s. A walk shrinks its next batch, but a scan cannot. So scans have no deadline. Calls of the same client
that queue behind them can still end in `unavailable` while the search lasts.

Its story then failed in 4 timings of 16, and we first halved its latency. That hid a fault: `full` took up to 547 tries, and not 12. We guessed that
one slow reply voided each search, and read a failed home a second time, which left 1 timing in 50 failing. The cause was the search's last step, a read
of the era's word. That still had a deadline, and waited behind the client's own sweep. It has none now, and the story passes 200 timings with its
first latency, with or without the second read. So we took that out again.

## Searches that began again for ever

The [check from outside](outside-check.md) found blocks that really did not come back. Its traders appended on a link of 10 ms, and exited without
`settle`. That leaves long stretches of entries without hints. A log showed that the sweep visited the homes, but that its search for a marked
entry, or for a fan's stones, met the deadline after about 190 round trips. The next visit began at the same place, and failed at the same place.

Our first mend gave the sweep's and the lifter's searches another deadline while they came further, 16 at most (83d4a56). It did nothing for a user's call,
nor for marked nodes or entries within a fan, and one search could hold up the sweep for 32 s. It is gone. What we want is that a search which runs
out of time leaves the next one less to do. There were two reasons why it did not.

**What a search had learnt ended with its attempt.** It restored hints in batches of 64, or at its end. On a slow link an attempt may be over sooner, and
the batch was lost with it. Entries within a fan and fans themselves got no hints at all, and marked nodes were unlinked only just before the key. We wrote ten
stories, for a call and for the sweep behind five kinds of stretch, and without the first mend all ten failed.

A search now leaves a *waymark* every 16 round trips of its operation. It unlinks the marked nodes that it is passing, by one CAS, and stores one hint to
the next unmarked node. We did not hand over the batch when an attempt is interrupted, since the linked bits and the unlinks need an era that is still admitted.
A single hint also needs no limit on batches, is tried again, and takes the place of another if its leaf is full and cannot split. Young nodes get no waymarks,
since their own clients are still at work on them. A usual search never gets so far. A call that is made again and again now gets past 500 nodes of each kind in at most 8 tries.

**A hint in the wrong leaf hid all the others.** With waymarks alone the real workload still left two fans for over 150 s, in two rounds of eight. So we traced
the lifter's search in that cluster. Every entry that it passed *had* a hint: we had been wrong to think them missing. The price was near 2^63, which leaves a prefix
few bits of the time, so the prefixes were tied. The key's leaf held a hint to an entry hundreds of places further down, as a split leaves them when it cannot tell on which
side they belong. That entry lay before the key, so the index proposed it and never looked at the leaves in between. An entry now ends the index's work
only if it lies within the range of the leaf that was read. Otherwise the search goes on to the leaf on the left.

With both mends, twenty rounds of twenty were sound within 29 s. An update costs 0.3% more instructions, and no more round trips.

**Is it safe for any search to unlink?** A hostile reading found no way to lose an entry or to reuse one early. An insert could always unlink
the front of a run, so the unlinker and the lifter already allow for that, and a waymark retires nothing. But the random schedules had hardly tried it:
in 3,000 narrow ones, a waymark's CAS began at a stone 4 times. The narrow simulator now leaves a waymark every 3 round trips.

The reading did find that a lookup could come to depend on the era's home. Once in 2^19 changes a link enters a new segment, and the guard against wrapping (E5)
then reads the era, and may have to advance it. With that word out of reach, a lookup whose own homes all served ended in `unavailable`. A waymark now leaves
such a link alone. The unlinker, the lifter or the sweep takes it across, since each marked node is still theirs to unlink.
