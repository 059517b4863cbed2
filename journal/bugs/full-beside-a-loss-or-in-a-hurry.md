# An insert said `full` after a cancel, beside a lost home or with a short deadline

**Found by.** The author of [an earlier fix](full-after-acknowledged-cancels.md), by reading. Two stories then showed it.

**How it showed.** In full memory one slot was cancelled or given back. The next insert was told `full`, and not `unavailable` (P92).

**Cause.** While a home was lost no marked slot counted as coming free, since it might be stranded (H8). And a call that was shorter than a search went by one that had begun before the cancel.

**Fix.** Beside a loss, marked slots count as coming free until the inserter's own sweep has tried them all, its clearer has finished, and no home has changed since well before that pass.

A search first reads every home's note of its last change. A later call goes by that search only if the notes, read again after the call began, are the same (A1).
A note had only an era, so it now has a hash of the change in its 18 free bits.

**What failed.** The first attempt went by eras alone. It called a mark stranded after 16 quiet eras, which in a shortage last 80 ms, whether or not any sweep had come to it.
And it let a call go by an earlier search only after 8 quiet eras, so that `Deadline.D1_SearchOfAllMemory*` failed with 15 of 16 seeds.
Reading the notes only before a client's second search made that story fail with 4 of 64 seeds. It now fails with 1 of 64, as it did before any of this. CI runs neither of those two seeds.

**Cost.** The layout of a region changes. Each noted CAS computes a hash, and each search of all memory takes one more round trip.
A call whose deadline is too short for a search of its own is `unavailable` instead of `full` for as long as others cancel or amend. So is any insert beside a stranded slot, until its client has swept.

**What remains.** Two changes of one home in one era have the same hash once in 262,144 times. If a search falls between them, the old fault is possible for that search. [The hash is gone now](full-on-a-hash.md).

**Tests.** `LostList.MemoryIsNotFullAfterACancel` and `LongSearch.A1_NoLongerCountsOnceASlotIsGivenBack` were expected to fail before. `LongSearch.A1_*SameEra` fails without the hash.
`LostList.MemoryIsFullThoughStrandedSlotsStayMarked` and `LongSearch.A1_CountsInLaterErasIfNoHomeHasChanged` hold the other side.
The second reading is another defence in five older stories of A1, so their mutations now remove it too.
