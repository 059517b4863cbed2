# A walk could not pass a price that was being appended to

**How it showed.** A near client appended 2,500 orders a second to one price, which is too few for fans. A client with round trips of 8 ms or more never got to the prices behind it.

**Cause.** A walk leaves a price only by reading its last entry while that is still the last. A hint to a later entry does not prove that nothing lies before it.

**Fix.** Rule H6. An entry keeps its first link in its spare word. If that entry was linked during the walk's attempt, then at that moment nothing lay between it and that target,
so the walk may go there. It knows so from the entry's claim, which is newer than an era that the attempt has read in the background. Only a walk whose last batch ended at an entry as new as itself
reads the era, so other walks follow no first link and send nothing more.

**Cost.** The layout's version is 9. An insert writes no more bytes than before. An index has at most 15 levels and not 16, since the last value tags a first link. The walk needs hints near the
end of the price, and an attempt of about a dozen round trips. Without those it ends with an error ([H7](outrun-walks.md)).

**Tests.** `GrowingPrice.H6_WalkPassesIt` failed without the fix. `FirstLinks.H6_*` has a story for each condition of the rule, and `Chases.H6_*` checks every batch of slow walkers under churn and faults.

**A second reading** found no fault. It went through replaces, rewritten links, slots from the stock, stones, the reuse of a first link's target, leaps of the era, and all that reads or writes a root.
