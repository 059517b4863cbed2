# An insert said `full` after acknowledged cancels

**Found by.** A tester who checked a record of calls against the promises.

**How it showed.** In full memory a blocking client cancelled 20 orders and rested. Another client's next insert was told `full`, while `status` showed 20 slots awaiting reuse.

**Cause.** A search of all memory counted only retired slots as coming free. These were still only marked.

**Fix.** Marked slots count too, so the insert waits for them or is `unavailable` (P92).

**Cost.** None.

**What remained.** While a home was lost they did not count, and a short call went by a search from before the cancels. Both were [mended later](full-beside-a-loss-or-in-a-hurry.md).

**Test.** `LastSlots.MemoryIsNotFullWhileACancelledSlotAwaitsItsRetirement`.
