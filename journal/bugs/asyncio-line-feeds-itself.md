# One long batch put an asyncio client's calls in line for good

**How it showed.** A tester of the clients made one batch of 65 finds among 400 busy tasks, whose calls failed from then on. And a cancel behind a served batch was refused while the loop packed the next one.

**Cause.** A call that had waited held up later ones until it had ended, so the line fed itself. And its wait was measured when it woke, so the loop's other work counted.

**Fix.** A short call gives its turn up as it begins, since the library keeps the order from there. Only the wait for a batch that was not served counts.

**Cost.** None.

**Tests.** `test_the_calls_behind_a_batch_overlap_*` and `test_a_busy_loop_refuses_no_call_*`, which failed before.
