# A home whose filling pair was sealed got no room for its second copy

**How it showed.** CI's seed 2422041126000231112, at 6fc8c2f, ended with "slot 0:3 has leaked". The safe era had stood still for a minute, since home 2 was out of service for good. No answer was wrong.

**Cause.** That home had failed over, its standby's machine froze, and a repairer sealed the copy that was left. Standbys held all other regions. They give way if the janitor knows of a home with one copy.
But this janitor was new, and a sealed key teaches no route. So its route named the two recorded copies, whose nodes both answered.

**Fix.** The janitor also looks among the fence keys for a sealed half of a filling pair whose partner is silent.

**Cost.** One more pass over keys that it has read anyway.

**Test.** `Upkeep.StandbysMakeRoomForAHomeWhoseFailover*` failed before, and the seed now passes. A tester's 63 runs of paired faults all regained their mirrors, though none is known to have needed the fix.
