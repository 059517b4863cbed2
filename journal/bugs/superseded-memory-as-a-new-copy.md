# A client opened a superseded process's memory as a home's new copy

**How it showed.** At 3f60caa a node's id was taken while its old process lived on. A client's insert was then acknowledged
and missing from later walks, and walks and `dump` aborted.

**Cause.** A new copy could be put at the very site that the home's previous epoch had named. The old process still answered
there with the old copy, which passed for one that awaits its opening.

**Fix.** A new copy is never put at a site that the epoch before names (R8).
[simulator.md](../simulator.md#what-it-missed-about-failover) says why no schedule had found it.

**Cost.** One spare region is out of bounds to each repair. Nothing was measured.

**Test.** `Repair.R8_*`. `safeguards.py` takes the fix out, and demands that it fails. The first reproduction, with real
processes, was run again at 0020fc8: in its five scenes no home landed in its old region.
