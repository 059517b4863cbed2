# A loop with ticks of 25 to 50 ms could not create lists

**How it showed.** A tester of the clients polled once in each tick of a steady timer, on a healthy cluster. At 33 ms no `create` succeeded, and a few cancels ended `unknown`. At 20 ms and at 60 ms all was well.

**Cause.** Only a caller that stayed away for 50 ms [got longer turns](rare-polls.md). Below that a poll was one round trip, so an attempt had 6 to 12 of them, and a `create` needs up to 14.

**Fix.** The longer turns begin at 15 ms (D5).

**Cost.** While calls are open, the polls of such a loop are busy for up to a tenth of its tick.

**Test.** `PollPaceTest.ALoopOfThirtyTicksASecond*` failed without the fix. In the tester's case, at 25, 33, 40 and 50 ms, all 423 creates and all other calls then succeeded.
