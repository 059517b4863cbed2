# `status` estimates its counts too soon

**Found by** a tester of the core, and a tester of the operator's tools. It is open.

**How it showed.** Counts were promised to be exact up to 2.8 million used slots. Among 3.8 million slots they were estimates at 400,000 entries, and in another cluster even after all lists had been cleared. `counts_estimated` was true each time.

**Cause.** The census pays for every slot of each stripe in which anything was ever claimed. Clients scatter their entries over the stripes, and a note is never taken back.

**Why it is not fixed.** Nothing was tried. A few million entries can touch every stripe of the largest cluster, so the promise needs 1.5 GB of reads where the allowance is 64 MB, or counts in the homes. Paying only for the states that are read would just move the limit, to 5 million slots at most.
docs/monitoring.md now gives the limit in slots of the whole cluster. `--exact` counts them all.

**Test.** `test_entries_that_are_scattered_over_millions_of_slots_are_counted_exactly` is expected to fail.
