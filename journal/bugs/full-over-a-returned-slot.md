# An insert said `full` while its own client gave a slot back

**Found by.** A tester of [the earlier fix](full-beside-a-loss-or-in-a-hurry.md).

**How it showed.** In full memory one entry was cancelled. A lone inserter with a deadline of 8 or 20 ms was now and then told `full` once, between several answers `unavailable` and its `ok` (P92).

**Cause.** A client gives back a slot that it got too late to use. A search could read that slot while it was still held, and so neither marked nor retired.
At its end the search asked only whether retirements were waiting for their flush. One that was on its way, or had been written meanwhile, did not count.

**Fix.** None yet.

**Test.** `LongSearch.DISABLED_DoesNotCountIfItsClientGaveASlotBackMeanwhile` fails with seven of the first eight seeds.
