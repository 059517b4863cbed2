# `settle` overstayed in a loop that seldom polls

**How it showed.** A second tester of the clients polled every 500 ms, and it took 16 s with a deadline of 2 s.

**Cause.** It was no open call to `PollPace`, so [the times between polls](rare-polls.md) passed for pauses.

**Fix.** It counts as one.

**Cost.** Such a loop's polls also stay while it settles.

**Test.** `test_the_time_between_rare_polls_counts_towards_the_end_of_settle`.
