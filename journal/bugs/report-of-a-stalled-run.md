# A stalled `floor` or `replay` overwrote a later run's report

**How it showed.** A tester of the commands held a `replay` up while a second wrote to the same file, and then let it go on.

**Cause.** Reports were written in place, without the dumps' rule Q9.

**Fix.** Reports, pages and parts go through the dumps' `WatchedPath`, which is made first of all. They still follow the caller's own links, and keep the file's permissions. Devices and streams are written as before.
A file that cannot be replaced, as a mount point or in a folder that the caller cannot write, is checked and then written in place. A stall between those two steps is not caught.

**Cost.** Of two runs that overlap, the one that ends later prints only its summary, and exits with 2.

**Test.** `test_a_stalled_replay_leaves_*`, which was an expected failure.
