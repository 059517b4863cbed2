# Exchanging a machine by the manual cost standbys in nearly full memory

**Found by.** A tester who checked a record of calls against the promises.

**How it showed.** Three equal machines were 90% full. A fourth was started, and 3 s later an old one was drained and retired for good. The 14 homes had become 17 or 18, and 6 to 9 stayed without a standby.
After one death 2 to 4 had no mirror, and cancels failed. At 80% all was well.

**Cause.** From seven eighths on janitors make homes in all the room that they see. Nothing tells them that a machine will leave, and homes are never removed.

**What was done.** The manual now puts the drain before the new machine's start. In that order the tester's scene kept its 14 homes and all their standbys, and no cancel failed after a death. That is one run.

**Still open.** The program is unchanged, and the other order is needed if the remaining machines have no room for the drain. A fix would have to give homes back. None was tried.

**Test.** `Capacity.DISABLED_EarlySuccessor*` is expected to fail.
