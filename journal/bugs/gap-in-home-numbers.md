# A maker of homes left a gap in an old etcd, and no new client could connect

**How it showed.** A tester of [R21](two-placements-of-an-epoch.md) paused a janitor as it proposed homes 28 to 31. A rival made those and more, and etcd went back in time. When the first went on, etcd got homes 28 to 31, and 35 or 36.
Every new client then failed with "the directory has lost the record of home 32", in 3 runs of 8. No answer was wrong.

**Cause.** The maker asks whether the directory is current only before its first bundle. Its look for rivals then taught it the rival's later homes from their fence keys, and it numbered the next bundle after those.

**Fix.** Each bundle needs the directory's own record of the home before it.

**Cost.** One more visit to the directory, if the maker knows that home only by a fence key.

**Test.** `Epochs.R20_MakerLeavesNoGap*`, which failed before.
