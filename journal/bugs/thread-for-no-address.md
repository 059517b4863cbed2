# A thread that looked up no address failed a test under the thread sanitizer

**How it showed.** In one run of CI on a crowded machine, `TransportTest.ANodeCanJoinLater/Tcp` ended with "starting new threads after
multi-threaded fork is not supported".

**Cause.** The test calls a node that is not known yet, and then forks that node. The transport started a thread to resolve the empty endpoint.
That is the only thread that the test starts, and it can outlive its answer for a moment.

**Fix.** What is no address at all is refused without a thread. Other tests do resolve names, so under that sanitizer the rig also waits
for such threads to end before it forks.

**Cost.** None.

**Test.** `RefusedThread.WhatIsNoAddressNeedsNoThread`.
