# Without a stock of slots, `--in-flight` made every update in turn

**How it showed.** A tester of the clients found two regressions of [the rule for the last slots](shell-races-for-the-last-slots.md). While no home took writes, 40 inserts took 40 deadlines. In full memory, 2,000 cancels took 18.7 s and not 0.6, at a round trip of 4 ms.

**Cause.** Every update waited for a stock of slots, whatever had emptied it, and even if the update could not be `full`.

**Fix.** The stock counts only while a create, insert, replace or take is involved. Once one of those has ended `unavailable` or `unknown`, it does not count until one is `ok` or `full`.

**Cost.** The first failure still takes a deadline of its own. If an outage ends in nearly full memory, the updates that are then in flight race for the last slots. By then their answers depend on timing anyway.

**Test.** `test_inserts_that_no_home_takes_fail_together` and `test_cancels_overlap_in_full_memory`.
