# A home whose merge was interrupted got no room for its second copy

**How it showed.** The standing campaign found a walk that was stuck for good, with seed 2033627916000064991 at ae48bb3. No answer was wrong.

**Cause.** The home had failed over. A repairer sealed its standby, to merge that with the copy which it had replaced, and that copy's machine then froze. So the copy that was kept needed a new region, and standbys held them all.
The janitor did not know that a copy was waiting, since both nodes of the filling pair answered. [The like bug](sealed-failover-gets-no-room.md) had been mended only for a silent partner.

**Fix.** A sealed standby whose replaced copy is silent also counts as a copy that waits for room.

**Cost.** None that we know of.

**Test.** `Upkeep.StandbysMakeRoomForAHomeWhoseMerge*` failed before, and the seed now passes. A tester of the fix could not break it. The same tester read that
the copy also counts as waiting if its own node has been started again empty, so that standbys give way needlessly.
