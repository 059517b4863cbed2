# One client's finds of one key went back in time

**Found by.** A tester of the clients' record.

**How it showed.** While another client kept raising a value, a later find gave 924 after an earlier one had given 925.

**Cause.** O1 let adjacent finds run side by side, which P89 forbids. The earlier one may need more round trips, and then reads later.

**Fix.** Every call waits for the one before it. The finds that are waiting when a search begins all get its answer, so any number of them take two searches.

**Cost.** A find that is made just after another of its key has begun takes up to twice as long.

**Test.** `InOrder.O1_Find*`. `KeyOrder.O1_*` demanded that finds are not held, and now demands that they are.
