# Asyncio refused cancels behind a healthy batch

**How it showed.** A tester of the calls cancelled orders while a batch of 20,000 was inserting some of them. The cancels were `Unavailable`.

**Cause.** [The limit on that wait](asyncio-late-calls.md) held whether or not the batch was being served.

**Fix.** A call waits for those ahead, and is then refused if it is late. That counts from the end of the last long batch ahead whose last call was answered. On a silent cluster those ahead end within a deadline by themselves.

**Cost.** Behind a batch that is being served, a call takes as long as that does. On a silent cluster a refusal may come after 1.75 deadlines instead of 0.75.

**Test.** `test_calls_wait_out_a_batch_that_is_being_served`.
