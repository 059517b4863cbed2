# A mass cancel had calls fail without any fault

**How it showed.** A tester cancelled a price level newest first, with 4,000 calls open, on shm with a round trip of 1 ms. 7 to 15 calls ended `unavailable`, against P25. The host was crowded,
but the simulator showed it too, with about 1,800 of 30,000, and now and then one `unknown`.

**Causes.** Inserts that race lose a few hints. The cancel of such an entry needs an unmarked node before it, and so waits for the unlinks of the runs below. Those were too slow.

1. Cancels are held back while many victims await their unlinks, but the eight runs that were being tried did not count. So the next 2,000 marks came too early, and as lower runs they took the older ones' turn.
2. Each unlink's lookup passed all the leaves that the last ones had emptied.
3. Other searches unlink a run's first entries as they pass. The unlinker then asked the index again for the rest, and by then they had unlinked more.
4. When the cancels that were held back ended together, their callers' next calls doubled the queue for a moment. That passed for an overload. So the newest were served first, and the others starved. Those were the 1,800.
5. A long search sent its mark in its last era, and only one copy refused it. That was the `unknown`.

**Fix.** In the same order:

1. Those runs count.
2. For a second a client remembers the stretches that it has emptied, and its lookups skip them (now [run_starts.h](../../src/index/run_starts.h)). That is only a hint.
3. The unlinker goes on from its position, within the same attempt.
4. Calls that only take the place of others which had begun are no growth of the queue.
5. Such a cancel reads its entry again under the present era, as one with a handle does.

| 60,000 cancels, on 32 cores | the host's load | runs with errors | errors in those |
| --- | --- | --- | --- |
| before | about 60 | 4 of 6 | 3 or 4 |
| after | 26 to 55 | 0 of 15 | |
| after | about 150 | 2 of 8 | 1 or 2 |

Those builds also had the fixes for [a crowd in a run](mass-cancel-in-a-run.md) and for [the sweep](mass-cancel-slots-come-late.md), or most of them.

**Cost.** A mass cancel is held back for longer. In the simulator that was made up for by the quicker unlinks: 60,000 took 3.2 to 3.8 s, and had taken 2.9 to 4.0 s with all but the first change.
A lookup in a stretch that was filled again within a second may follow a few links more. A cancel in its last era takes one round trip more.

## What remains

Marked entries without hints are passed one in a round trip, and each of them parts the runs until it is marked. In the simulator, with the hints that 1,024 racing inserts had left, one seed of 96 still had 72 errors.
If half of the hints are missing, thousands of calls failed, until [a later mend](../trains.md#mass-cancels). A client that gets too little of a core misses its deadlines sooner.

A busy level can come to that by itself. Another tester entered orders at one price, with rising times and 64 calls open, and then cancelled them all at once, by key. A walk before the cancels
avoided the errors, and so did handles. With 8,000 orders, at a load of about 70, 13 of 103 rounds had `unavailable` before these fixes, and 12 have it now. The rounds with `unknown` fell from 24 to none.
Without the first change only 4 had `unavailable`, so the longer holding back may cost something there. Why such a level lacks its hints is not established.

**Tests.** `PriceLevel.IsCancelledNewestFirst*` and `Shortcut.CancelAfterALongSearch*`.
