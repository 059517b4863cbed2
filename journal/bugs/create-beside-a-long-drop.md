# `create` is `unavailable` while a long list of that name is being dropped

This bug is open.

**Found by.** A tester of the core.

**How it showed.** At a round trip of 4 ms, one shell dropped a list of 50,000 entries. Another's creates of that name failed three times in a row, over 7 s, whether the dropper lived or was killed.

**Cause.** The name stays until the list has ended (I2 in `dropper.h`). So `Dropper::help_if_dropped` waits for the whole drop, which can outlast any deadline.

**Why it is not fixed.** `exists` would be wrong, since the list already answers `no_such_list`. The name could go early, as an abandoned list's does (X7). But that first waits 16 eras for all sightings to lapse, which on a slow link
can itself outlast a deadline. And `Dropper::advance` takes a doomed list without its name for abandoned. This was argued, and not tried.

**Test.** `FromAfar.DISABLED_CreateSucceedsBesideALongDropOfItsName`.
