# Threads that shared a client leaked memory

**How it showed.** One thread began calls and another polled. 200,000 lookups added 217 MiB to the process, and 100,000 orders from Python 80.

**Cause.** Each thread keeps the frames of finished tasks for reuse, and kept any number. A thread that ends what others begin only ever gains frames.
Also, frames that were given back after a thread had emptied its pool, as by a client that is `thread_local`, were never freed.

**Fix.** A pool keeps at most 2 MiB of each size, and nothing once it has been emptied. After a warm-up, the lookups now add
nothing to the process, and the orders 8 MiB.

**Cost.** A counter, which is 0.7% more instructions for an update (10,182 against 10,111). A client whose open calls swing by more than the pool
holds allocates the rest, which was not measured.

**Tests.** Both of `library/task_test.cc` failed without the fix. They see nothing under a sanitizer.
