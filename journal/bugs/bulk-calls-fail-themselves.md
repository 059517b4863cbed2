# Calls in bulk, and large batches, failed without any fault

**Found by** a tester of the clients.

**How it showed.** In three ways, each with one client on a healthy cluster:

1. `replace_many` counted one order down 150 times at a round trip of 10 ms. About 26 succeeded, and the rest were `Unavailable` or `Differs`.
2. Beside a thread that kept the GIL for a second at a time, `insert_many` failed 2,960 of 3,000 inserts.
3. Of 200 batches of 256 inserts that were made at once, 75 to 188 were `unavailable`.

**Cause.** 1: all 64 open calls stood in one key's convoy, while their deadlines ran. 2: Python took the GIL every 10 ms to look for signals, and nobody polled meanwhile. 3: admission counted a batch as one call, so tens of thousands of keys began together, and all attempts outlived their eras.

**Fix.** 1: a call in bulk is made only once the earlier ones for its keys are answered. 2: calls that outlast their first turn are polled by a thread that never needs the GIL. 3: batches of over four keys begin only while they have 2,048 keys in all. The shell and calls in bulk hold further ones back, so that their deadlines do not run.

**Cost.** A look-up for each call in bulk, and a thread for each that takes over 10 ms. Eight of the largest batches that wait for a silent node hold up further large ones, but no other call.

**Test.** In `test_python_batches.py`: `test_calls_for_one_key_*`, `test_a_batch_goes_on_while_*` and `test_only_a_few_large_batches_*`, which failed before. The same tester's chain of moves in the shell was mended by [its locks](shell-guesses-lists.md), and has `test_a_chain_of_moves_*`.
