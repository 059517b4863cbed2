# On Python 3.14, sets did not find walked entries

**Found by** a tester of the clients, who had pip compile the package for Python 3.14.

**How it showed.** Every walked `Entry` had the hash 0, so all of 1,000 resting orders seemed to be missing from `set(asks)`.

**Cause.** The module allocated its tuples itself. Since 3.14 a tuple keeps its hash, and a zeroed field counts as one.

**Fix.** The tuple's own constructor makes them.

**Cost.** On a shared host, `list(book)` gave 2.25, 2.22 and 3.14 million entries a second, against 2.67, 2.55 and 2.77.

**Test.** `test_a_walked_entry_has_the_hash_*`. It can fail only on 3.14, and CI has 3.11. We ran the tester's program on 3.14, where it failed before and passes now.
