# The era of an unproven copy could miss its leap

**Found by** reading, and staged under gdb by a tester of the argued losses. No answer was wrong, since `Eras::read` made up for it.

**Cause.** `recover` had a copy of the repairer's code, which changed the era word and the fence key in one chain, and did not look at the first CAS. That is right for a sealed copy.
`recover`'s may be open, so a janitor's late CAS could come between the read and the leap.

**Fix.** Both use `Regions::keep_eras`, which changes the key only once the leap has landed.

**Cost.** One more round trip for each unproven home.

**Test.** `Recover.E7_EraOfAnUnprovenCopyLeapsThoughAJanitorAdvancesItMeanwhile`.
