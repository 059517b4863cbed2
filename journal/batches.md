# Batches

## The problem

A gateway that died between `cancel` and `insert` lost the order that it was re-pricing, and no call could keep a list by account in step with a book.
Both need several keys to change at one moment, with nothing but 8-byte CASes, and without a lock that a paused client could hold.

A prototype had shown the outline: conditional entries, and one status word. It had these faults:

- Its janitor found a dead owner's members by walking their lists, and settled only the links of entries. A member that was linked behind a head or a stone on one copy could appear at a later failover.
  By then its status was gone, and a member without a status counted as plain. So half a batch appeared.
- A status had room for four lists and one old value, so a batch could have one `replace`.
- Rivals had no order. A member had no first link, so H6 did not protect a distant reader. There was no `resolve`, no order of one client's calls, and no simulation.

[The rules](../docs/rules/batches.md) have what was built.

## How the sweep finds a dead owner's members

Only the first of these was built. The others were rejected by argument.

| option | slots of a move | cost after a death | why not |
| --- | --- | --- | --- |
| **A slip for each key** | 4 | one search for each key | |
| Walk the lists, and settle every link | 3 | the lists' whole length | Four lists at most. Settling the stones of a busy list makes its inserts lose. |
| Pointers to the members, eight to a slot | 3 | one read and one search for each key | Every member needs its slot before the status is written, and old values need another place. |
| A missing status means "aborted" | 3 | as for pointers, and only after a commit | It needs a proof from eras that a status is not a later use of its slot, and the audit can check nothing. |

With slips, a member never outlives its status. That is an invariant which the simulator's audit checks at every retirement, and a member without a status is damage.
The slip also holds the old value, so any number of steps may replace. The price is that lifting has to be acknowledged by both copies, which happens in the background.

A member that is lifted gets a real first link. Any link that it has had while unmarked will do for H6, so the sweep can lift it too.

**An aborted change of a value needs one more slot.** Writing the old value in place looked free. But a reader gets the value before the condition, and could see the new value and then no condition.
In a cluster that is quite full it takes [a spare](spares.md).

**A key's account cannot change in a batch.** Half of it is in the owner word, which others copy when they set the linked bit. Steps may otherwise name one key as often as they like, since `BatchPlan` reduces them to one change of each.

## Waiting

The 12 looks are the prototype's, where a patience of two round trips aborted up to 39% of large batches. A look lasts at least 40 µs, since on shared memory 12 round trips are less than one wait for a core.

Helping an open batch to commit would make plain calls lock-free in the strictest sense, but every slip would have to hold the new value too, and helpers would race to link members.
With aborts, a schedule that always lets the owner's next try come first can starve both. The owner's growing pauses rule that out unless speeds differ without bound.

A junior could wait until its senior is too old to commit, which would be a pure order. A dead senior would then hold up rival batches for 300 ms, so a junior's patience is bounded too.
Ranks go by eras, and by lot within one. In `RivalBatches`, eight clients that all want the same three keys finish 160 batches with 192 aborts, and the unluckiest call takes 505 round trips.

## Passing a dead owner's members

An owner that died just after it had linked 256 members in one gap left them without hints. An insert behind them, `first` and a take then cost up to 320, 320 and 384 round trips.

| option | insert, `first`, take | why not |
| --- | --- | --- |
| **Link every sixteenth first, and wait for their hints (Z11)** | 30, 44, 108 at most, in 120 seeds | |
| Read the slots beside a member, since a stock is adjacent | not built | A copy that was read before the link to it may be a draft. Three kinds of reader would each need a proof. |
| Let the slips name the members | not built | The same, and the chain of slips is itself read one by one. |

Only a batch with over 32 new keys in one gap waits, and meanwhile it holds just the pioneers' keys. A take still pays most, since it marks each member that it fetches.

## A ladder that is re-priced again at once

`RivalBatches.Ladder*` fails with 3 seeds of 401, by 34 to 37 round trips against 32. Each of its batches begins while the one before is still being finished, unlinked and hinted, and its searches have to pass all that.
With 60 seeds the later batches took 13 to 29 round trips, with a median of 20. After a `settle` they took 7 to 18, and 10. An index with sixteen times the room changed nothing.
So the limit cuts a real tail, which is not mended. The client knows the slots of its own members, and could begin its searches there.

## The check of the history

Each key's calls are still put in order by themselves. That leaves a batch a span of time on each key, and `atomicity.cc` demands that those overlap. A batch in doubt that one key needs is demanded of all.
A joint search over all keys would be complete, but the calls of crashed clients stay open for good, and their states multiply.
`Atomicity.*` shows that it convicts a torn history. No mutation is known that only this check convicts.

## What it costs

`bench/batches.py` re-prices 4,096 resting orders, one call at a time. These are single runs on four cores of a busy machine, so only the counts are steady.

| µs for one call | 1 move | 10 moves | 256 moves | 1, at 500 µs | 10 | 256 |
| --- | --- | --- | --- | --- | --- | --- |
| C++, `remove` and `insert` for each | 30 | 309 | 8,200 | 3,480 | 34,800 | 886,000 |
| C++ | 30 | 151 | 4,800 | 2,790 | 3,500 | 18,000 |
| C | 31 | 124 | 5,100 | 2,800 | 3,610 | 18,000 |
| Python | 41 | 176 | 6,600 | 2,820 | 3,570 | 16,500 |
| asyncio | 89 | 472 | 8,300 | 2,970 | 3,930 | 17,100 |
| shell | 46 | 202 | 4,300 | 2,840 | 3,600 | 14,400 |
| round trips, from C++ | 5.2 | 6.1 | 15.9 | 5.4 | 6.7 | 18.5 |

A move takes about 7,600 bytes, with its background work. The worst gap was between a large batch and its five round trips: it waited for four refills of the stock in turn.
`Allocator::prepare` claims all at once, during the search. At 500 µs, 256 moves then took 9.5 round trips and 11.1 ms from C++, 12.0 from C, 14.1 from Python, 14.6 from asyncio and 11.7 from the shell.
On shared memory asyncio pays for a turn of its loop in each round trip, as it does in every call.

## Wrong guesses

- The first schedules reported slips that were "retired before their unlink". The monitor had taken the chain for a list.
- All members were linked at once. When a ladder was re-priced, each new member lost to the mark of its predecessor, and found every other hinted entry marked too. 64 such moves took 575 round trips, and 256 never ended.
  The benchmark's keys were scattered, so it showed nothing. Those members now go in a second wave.
- New members got their hints only after the commit, and a walk read the status again for each member that it came to by a link. Behind 256 members of a dead owner, in a list without an index, `first` took 400 to 510 round trips.
- With two free slots a `move` ended `unavailable`. It held them, the sweep took them away, and it claimed them again. A search of all memory now counts the slots that are not live, and the batch is `full` if they are too few.
- With just enough free slots, some grew old while the others awaited reuse, for ever. If one is old, the try now retires them all.
- The story of a dead owner's 256 members passed because the batch had committed: the owner sent its held commit again. Without hints each member costs a round trip, like any entry.
  A walk also took them for a run of marked entries, and searched from its beginning again and again: 7,035 round trips, and now 259. To read them in bulk, the status would have to name them.
- `accept --last-copy` left members whose slips the copy had missed, and their lists answered `lost` (AC7). Without the lines that finish them, `Accepting.AC7_Stale*` failed with 4 seeds of 4.
  One case is left, which 400 variants did not meet: a paused owner retires the slips of an aborted change of a value, which a stale copy has brought back.
