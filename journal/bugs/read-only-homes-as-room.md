# `restore` took homes that take no writes for room

**How it showed.** On the last of two machines, `restore` began, stopped at `unavailable`, and advised `--merge`.

**Cause.** Its check of the room counted every slot that was not live.

**Fix.** The census counts apart the unused slots of homes that are recorded with one copy. `restore` leaves those out, and names the cause if the rest is too little.

**Cost.** None that was measured. The census reads nothing more.

**The rest** (K23) was found by reading. A restore that fitted the other homes still stopped if a name belonged in such a home, or if no repairer had recorded the home as alone yet.
It now first asks both copies of every home that is not lost, and refuses unless they answer. That costs a round trip for each 128 homes, and refuses some restores that would have been lucky. `--merge` still tries.
`Restore.DoesNotBeginWhileSomeHomeTakesNoWrites` shows it.

**Test.** `test_homes_that_take_no_writes_are_not_taken_for_room`, which failed before.
