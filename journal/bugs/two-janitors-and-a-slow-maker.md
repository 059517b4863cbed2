# Two janitors took both regions of a new home

**How it showed.** It has not been seen in a cluster. A tester of the core suspected it by reading, and a story confirmed it.

**Cause.** While a copy waits for room, a janitor takes back one of the two regions that a silent maker has reserved for a new home. Only that janitor remembered having done so.
The next took the other region. If the maker's proposal then reached the directory, the home was born lost, though nothing had crashed.

**Fix.** The janitors agree on the region through the directory, where the first to ask wins (R3). The two regions have the same fence key, and the one that is freed keeps no trace, so memory alone cannot tell.

**Cost.** A visit to the directory, and a key under `revoked/` that stays, for each reservation that is taken back.

**Test.** `Upkeep.R3_TwoJanitorsTakeOnlyOneRegionFromASlowMaker`, and `DirectoryTest.R3_OnlyOneRegion*` on both stores.
