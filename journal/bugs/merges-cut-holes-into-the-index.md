# The sweep cut holes into the index of a nearly full cluster

**Found by.** A tester of the core's calls.

**How it showed.** In an idle cluster that was 83% full, at a round trip of 20 ms, up to 16 of 960 finds were `unavailable` after 100 round trips.

**Cause.** When pages run out, the sweep merges useful leaves. A merge kept all hints of the right leaf and dropped what did not fit of the left, so repeated merges left long stretches without any.

**Fix.** Both leaves are thinned evenly. In two runs of the same scene, the longest find took 18 and 22 round trips.

**Cost.** A merge that loses hints changes more cells.

**Test.** `IndexOfAFullCluster.HasNoLongStretchWithoutAHint`, whose longest find took 320 round trips before. Its first bound of 30 was a wrong guess: other seeds take up to 53, since a leaf may be thinned several times. The bound is now a deadline at 20 ms.
