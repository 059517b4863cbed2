# Under overload a cancel was refused behind one racing call

**How it showed.** In `Harlow/Overload.*/FourHundredBusyGateways` six cancels ended `unavailable` after 1.5 s, without a round trip. 5597d8c1 fails so with one seed of four, and a change of timings brought it to the seed that CI runs.

**Cause.** Overload narrows a client's window to one or two calls. One that races on a hot list can then hold it until its deadline. Cancels go first in the queue, but nothing left the queue.

**Fix.** Four places beyond the window are kept for calls other than inserts that have waited for half of their deadline. `limit_begun_calls` still binds them.

**Cost.** None until a call has waited that long. The overloaded rate of that story was 26,255 a second, and is 26,743.

**Test.** That story, which is unchanged.
