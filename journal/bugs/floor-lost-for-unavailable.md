# `floor` reported `lost` for a list that was only out of reach

**How it showed.** In a tester's overloaded runs, a final reading was `unavailable` three times (K15).

**Cause.** The ledger had one kind of line for every reading that failed. And failures added up over a whole list, though each might have brought entries.

**Fix.** Such a list is a violation of the new kind `unavailable`. It still is one, since its contents are unchecked. Only failures that bring no entry count towards the three.

**Cost.** None.

**Test.** `test_a_list_that_is_only_out_of_reach_*`, which failed before.
