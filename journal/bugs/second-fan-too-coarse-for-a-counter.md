# A paver's second fan was too coarse for a counter

**Found by.** `KeyShapes*CounterInTheId`, with seed 12.

**How it showed.** With 6 of the first 400 seeds, an insert took 9 to 12 round trips on average instead of about 3.

**Cause.** All six traces were alike. A counter advances several times faster once its inserts have fans, so the crowd ran off the first paver's last fan. Another client took over with slices of 4 keys. Its second fan was due when it had seen only a handful of inserts, too few to judge by, so it widened the slices to 16 keys, although nearly every stone so far had been used. Sixteen rivals then raced in each slice. A slice of fewer keys than a fan has stones cannot get a fan of its own, so that went on for all 1,920 keys.

**Fix.** Slices that are too narrow for a rib grow no more than the few inserts seen suggest, and shrink if those were crowded (`Traffic::guess_width`). None of the 400 seeds fails now. Wider slices, and so all that are cut by time, are planned as before. A crowd can still outrun its first paver.

**Cost.** If a sparse level's first inserts happen to be adjacent, it gets finer fans than it needs until twelve have been seen.

**Test.** The story, and `Traffic.SlicesTooNarrowForARibGrowOnlyIfTheirFirstInsertsWereSparse`, which depends on no seed.
