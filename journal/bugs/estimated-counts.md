# `status` estimated 300 entries as 254

**Found by** a tester of the directory.

**How it showed.** In a cluster of five million slots, counts were estimates once a node had been drained.

**Cause.** A home that has had new copies may have lost its notes of changed stripes. All its slots were then charged to the allowance, as if they were in use.

**Fix.** The claims of such a home are read outside the allowance, and stand in for its notes. Only the stripes in use are charged.

**Cost.** Without `--exact`, `status` now reads 12 bytes for each block of such a home, and so up to about 1.5 GB at the limit of 125 million slots. The metrics sample as before.
Carrying the notes over to new copies would save that, and was not tried.

**Test.** `test_a_few_entries_among_millions_of_slots_are_counted_after_their_homes_have_moved` in `tests/system/test_true_reports.py`.
