# `first` and `depth` fail behind cancels that outrun their unlinks

**Found by** a tester of the core.

**How it shows.** Four gateways enter 2,000 orders a second at one price, and cancel each after 4 s. At a round trip of 10 ms, 16 of 68 `first` and 4 of 76 `depth 3` were `unavailable`.
At 4 ms and 4,000 a second, 4 of 68 `first` were. With the cancels in random order none was. No insert, cancel or `count` failed, and no answer was wrong.

**Cause.** The cancelled orders are unlinked more slowly than they are marked, so a run of marked entries grows at the head. Traces of the walks show that.
With real processes, the head moved on by 9 s of orders in about 20 s. In the story it moved by 3.7 s in 9, and the first live order then lay over 10,000 entries behind it.
The gateways' orders alternate, so probably none can join its own victims into runs. Cancels still took two round trips, so `Unlinker::hold_back` did not slow them.

A walk has to read the whole run. A short one gets there by five ever wider windows, and more once the run outgrows 4,096 entries. An attempt that expires meanwhile begins again with the narrowest.
Parts of the run also lack hints, and are read at one entry a round trip. One had over 80. `count` begins with a wide window, but in the story it too came to take 50 to 105 round trips, of the 200 that its deadline allows.

**What was tried,** in the story, with seeds 0 to 3 and 30 calls each:

| change | calls that failed |
| --- | --- |
| None (seed 0 only). | 5 of 30 |
| A walk that has read 256 marked entries, and has none to give, takes a long walk's window and keeps it in a new era. | 19 of 120 |
| It also trawls the homes of entries that have no hints. | 3 of 120 |

Neither is in the product. With both, late calls still took 130 to 200 round trips. They only put the failures off, since the run keeps growing. The second is in `patches/wide-window-in-a-run.patch`.

**Fix.** The run must not grow. A walk that is slowed by it hands over to a search, which [reads it in bulk and unlinks it](../runs.md) (H14). The walk could not do that itself, since it follows links that need not be decided (H10).

**Test.** `CancelledFront.FirstSucceeds*`.
