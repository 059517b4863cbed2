# A suspended `down --save` closed the cluster again after an `--undo`

**Found by** reading (K38), and then by a story that stalls the closure at each step.

**How it showed.** The run woke, closed every home, and failed. Calls were `unavailable` until another `--undo`. So they were if a fallback had slept through the `--undo`, and was recalled.

**Cause.** Only a closed home bore a tag. One that had been reopened looked as if no run had come by, so a late CAS matched.

**Fix.** An `--undo` leaves its tag too, and a run checks that it is still the latest before each pass (Q6). A recall opens its copy, which Q7 makes safe.
To let the late run reopen what it had closed would still have stopped calls for a while, and for good if it was killed.

**Cost.** One AND in the access check.

**Tests.** `Closure.Q6_SaveThatWakesAfterAnUndoClosesNothing` and `Closure.FallbackThatSleptThroughTheUndo*`. Both failed before.
