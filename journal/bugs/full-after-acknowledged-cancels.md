# An insert said `full` after acknowledged cancels

**Found by.** A tester who checked a record of calls against the promises.

**How it showed.** In full memory a blocking client cancelled 20 orders and rested. Another client's next insert was told `full`, while `status` showed 20 slots awaiting reuse.

**Cause.** A search of all memory counted only retired slots as coming free. These were still only marked.

**Fix.** Marked slots count too, so the insert waits for them or is `unavailable` (P92).

**Cost.** None.

**What remains.** While a home is lost they do not count, since they may be stranded for good. A call that is shorter than a search may go by one that ended up to six eras before the cancels.
`LostList.DISABLED_MemoryIsNotFull*` and `LongSearch.DISABLED_NoLongerCounts*` show these. No fix has been tried. The plain ones would never say `full` beside a stranded slot, or to a short call.

**Test.** `LastSlots.MemoryIsNotFullWhileACancelledSlotAwaitsItsRetirement`.
