# An unused home waited for ever for regions that were reserved for it

**How it showed.** A fresh narrow schedule ended with "home 10 lacks a copy". Both copies of a home that had never been used were gone.

**Cause.** Failed tries to repair and renew it had reserved every spare region for its next epoch. Those come free only when that epoch comes, and making the home anew (R25) needed a spare one.

**Fix.** It takes such a region, as a filling home does (R15). It first reads the record again, since copies also look gone when their home has moved on.

**Test.** `UnusedHome.R25_TakesARegion*`, which has a mutation.
