# `restore` took homes that take no writes for room

**How it showed.** On the last of two machines, `restore` began, stopped at `unavailable`, and advised `--merge`.

**Cause.** Its check of the room counted every slot that was not live.

**Fix.** The census counts apart the unused slots of homes that are recorded with one copy. `restore` leaves those out, and names the cause if the rest is too little.

**Cost.** None that was measured. The census reads nothing more.

**What remains.** A home counts as room until a repairer has recorded that it is alone. A restore that fits the other homes still stops if a name belongs in such a home.

**Test.** `test_homes_that_take_no_writes_are_not_taken_for_room`, which failed before.
