# Asyncio calls took effect long after their deadline

**How it showed.** A tester of the clients cut a gateway off for 20 s, behind a batch of 65 keys. Updates with a deadline of 2 s took effect 19 s late.

**Cause.** [Calls that wait behind a long batch](cancel-overtakes-batch.md) did so without a limit, and each then got a whole deadline in turn.

**Fix.** One that cannot begin within three quarters of its deadline is `Unavailable`, as in the library.

**Cost.** That also befalls a call behind a healthy batch that takes so long. One that begins late still has a whole deadline, so it may take 1.75 in all.

**Test.** `test_the_wait_behind_a_batch_counts_towards_a_deadline`.
