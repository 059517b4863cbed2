# On shm, a client whose clock was behind the host's went deaf

**How it showed.** In a time namespace that was a minute behind, `dump` of 60,000 entries ended `unavailable` on a sound cluster.

**Cause.** A client that runs short of blocks copies replies out, and parks them until they are due. It took that time from the
block, where it is on the host's clock, and compared it with its own. The reply was then held for a minute, and every later one
of that node behind it. The test of time namespaces had only moved clocks forward.

**Fix.** The client reads that time in one place, `due_of`, which converts it. The field is now called `due_on_host`.

**Cost.** None.

**Test.** `ShmLatency.IsTheSameForAClientWhoseClockIsBehind` failed without the fix. It needs root.
