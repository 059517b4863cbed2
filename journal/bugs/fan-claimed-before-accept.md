# A fan that was claimed before `accept` could be laid after it

**How it showed.** After a change of timing, a story of `accept --last-copy` ended with a list damaged. 0.3.0 does the same in about one variant of 400.

**Cause.** `accept` lets eras pass until no earlier claim can be used, since an old copy may lack it. But the claim of a fan is dated eight eras ahead. A client that had one in stock wrote and linked
that fan afterwards, in a block which the accepted copy had under an earlier claim.

**Fix.** It lets those eight eras pass too.

**Cost.** Calls are stopped for about 24 round trips more.

**Left.** Of 700 further variants one failed: `FARLIST_VARIANTS=1 command_story_test --gtest_filter='*AC7_Stale*' --gtest_random_seed=7800004` leaves a member without its slip.
Every home is doubtful there, so no era passes, and paused clients are not shut out at all. That is the likely cause, but it was not traced. 1,500 variants of 0.3.0 did not show it.

**Test.** `Accepting.*` now demands that the safe era has passed such a claim. The story that showed it is `Accepting.AC7_StaleCopies*`.
