# Closing a Python client lost the outcome of another thread's batch

**How it showed.** A tester of the clients got `ValueError` from a batch of which a part had taken effect.

**Cause.** `close` got its turn between two of the batch's, and destroyed the client.

**Fix.** `close` stops each batch and lets its open calls end. The batch then raises `Incomplete`.

**Cost.** `close` may take one more deadline.

**Test.** `test_a_batch_whose_client_is_closed_tells_what_took_effect`.
