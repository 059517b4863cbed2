# A child that was forked beside a line of the log hung

**Found by** a tester of the clients.

**How it showed.** A program without threads forked workers just after a call had failed. Now and then one hung at its first line of log.

**Cause.** The library's own thread hands its lines to `logging`. A fork in the midst of one left the child with the file's lock held.

**Fix.** `os.fork` waits until that line is written.

**Cost.** A fork can wait for up to a second. After that it goes ahead, since the handler may be stuck.

**Test.** `test_a_child_inherits_no_lock_*`, which failed before.
