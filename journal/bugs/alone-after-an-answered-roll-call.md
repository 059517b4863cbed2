# A home went on alone after its other node had answered the roll call

**Found by** reading, and staged by a tester of the argued losses.

**How it showed.** The writes that let homes go on without B were delayed until long after B had answered. A reader walked, and etcd and A were lost. `recover` took B's copies for current, and up to 96 entries that the walk had shown were gone.

**Cause.** A repairer checked the absence, and committed without that condition. The nodes forget a roll call once they have read the homes after its answer, so nothing told `recover` that A might have served alone.

**Fix.** The proposal names the revision of the absent node's record, and that record guards the transaction. The barrier would not do: a node that paused between its answer and the raising would leave the same gap.

**Cost.** A proposal is made again if the record has changed for another reason.

A roll call that no node has seen was [mended later](unseen-roll-call.md).

**Tests.** `DirectoryTest.R6_NoHomeGoesOnWithoutANodeThatAnswersTheRollCallJustBeforeThePut` and `Recover.R6_PausedRepairerDoesNotGoOnWithoutANodeThatHasAnsweredSince`.
