# A node that a system test had frozen could still answer

**How it showed.** `test_memory_out_of_reach_is_an_error_and_never_a_wrong_answer` got `ok 4` from nodes that it had just
frozen, in 2 of 60 runs of a review on a crowded machine.

**Cause.** The test was wrong. `kill` only leaves a signal for one thread, and until that thread gets a processor the others
go on serving. Likewise a killed process shows as a zombie as soon as its first thread has ended.

**Fix.** `harness.send` waits until every thread has stopped or ended. No assertion, limit or workload changed.

**Cost.** None in the program.

**Test.** `system/test_harness.py`. With the old `send`, its case `frozen` failed in two runs of three. The case `killed` was
not seen to fail.
