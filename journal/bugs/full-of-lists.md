# A cluster that was full of lists was called healthy

**Found by** a tester of stress and the transports.

**How it showed.** Empty lists took 98% of the slots, and there was no `memory_low`.

**Cause.** The lists' heads and names were left out of both the slots in use and the total.

**Fix.** The judgement counts them in both. The figures of `status` are as before.

**Cost.** None.

**Test.** `test_memory_that_is_full_of_empty_lists_is_low` in `tests/system/test_true_reports.py`.
