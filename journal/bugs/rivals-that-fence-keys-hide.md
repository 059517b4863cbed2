# Three kinds of rival placement passed for the recorded one

**The [witnesses](../witnesses.md) have since closed this, and replaced the fix below.** Where this page says that nobody can tell, it was wrong.

**How it showed.** Testers of [R21](two-placements-of-an-epoch.md) read three ways in which a second placement of an epoch leaves no trace in the fence keys. Each takes an etcd that goes back in time beside a paused repairer.
Stories then showed all three. They were not staged on real processes.

- A sealed copy of the placement in use answered beside an opened copy of the stale one. The null repair made a pair of the two.
- Two renewals differed only in their standby, and each opened one copy. Each copy could then fail over to a standby of its own, and one entry was cancelled twice.
- Two placements of one copy each named the other's as their fallback, and both were opened.

**Cause.** The note in a copy's header was compared only when a copy was opened beside a sealed one. And any site that the record names counted as the record's own.

**Fix.** The note is compared whenever a copy is opened beside another, and before a null repair keeps a sealed one. A fallback that is open in the recorded epoch counts as a rival's copy.

**Cost.** One more round trip for whoever finishes an opening, and one for each sealed copy in a null repair. No format changes.

**Tests.** `TwoPlacementsOfAnEpoch.R21_NullRepair*`, `RenewalAndRepairOfAnEpoch.R21_CopiesAreNotTold*` and `TwoPlacementsOfAnEpoch.R21_CopyDoesNotServeAlone*`, in that order. Each failed before.
