# `--in-flight` no longer overlapped ranges

**How it showed.** A tester of the calls sent 300 ranges of one list at 10 ms, each for another price. They ran one by one.

**Cause.** [All reads of a whole list were put in turn](shell-overlaps.md), so that none shows an older state than the one before.

**Fix.** Ranges and finds overlap if they share no price.

**Cost.** Walks, counts, depths, `first`, `locate` and ranges that share a price still run in turn, at a round trip or more each. The order of answers needs that.

**Test.** `test_the_shell_overlaps_ranges_that_share_no_price`.
