# Under asyncio a cancel overtook the batch that inserts its order

**How it showed.** `gather(book.insert_many(1,000 entries), book.cancel(the last key))`: in 20 of 20 tries the cancel raised `Absent`, and the order stayed in the book.

**Cause.** O1 orders a key's calls as they begin, and a batch begins only 64 at a time. Only under asyncio can one caller make a further call while a batch is open.

**Fix.** `aio.Client` notes the keys of a longer batch. A later call for one of them waits until the batch has ended, and is noted in its turn.
Making every call wait for all earlier batches would be simpler, but an urgent cancel would then wait for a load of other orders.

**Cost.** A set of its keys for each long batch. Such a call waits for the whole batch, and its deadline counts only from then. Other calls do not wait.

**Test.** `test_calls_for_a_key_do_not_overtake_a_long_batch`.
