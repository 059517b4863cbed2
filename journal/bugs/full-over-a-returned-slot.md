# An insert said `full` while its own client gave a slot back

**Found by.** A tester of [the earlier fix](full-beside-a-loss-or-in-a-hurry.md).

**How it showed.** In full memory one entry was cancelled. A lone inserter with a deadline of 8 or 20 ms was now and then told `full` once, between several answers `unavailable` and its `ok` (P92).

**Cause.** A client gives back a slot that it got too late to use. A search could read that slot while it was still held, and so neither marked nor retired.
At its end the search asked only whether retirements were waiting for their flush. One that was on its way, or had been written meanwhile, did not count.

**Fix.** A search does not find memory full if its client gave back any block whose flush had not ended when the search began.

**Cost.** Such a client is told `full` one search later.

**Test.** `LongSearch.DoesNotCountIfItsClientGaveASlotBackMeanwhile` failed with seven of the first eight seeds before.
The tester's script then met no wrong `full` after 1,300 cancels. Before, it met 14 after about 2,900, but only one in 1,200 in its best run, so that is weak evidence.
