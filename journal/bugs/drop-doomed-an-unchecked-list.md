# A drop doomed a list that it could not check

**Found by.** A tester of the calls.

**How it showed.** Two machines died, and a list with entries on both was dropped before the loss was declared. The drop ended `unknown`, and left the list doomed.

**Cause.** A check that ended `unavailable` stopped the drop only if some home was known to be lost or some node to have ended. That was meant for inserts that outrun the check's walk, but a part that is out of reach gives the same error.

**Fix.** `Emptier::check_whole` tells the two apart. Any other failure ends the drop before it has changed anything.

**Cost.** While a part is out of reach a drop is `unavailable`, and has to be repeated. What lies beyond inserts that outrun the walk is still not checked, so X7 applies to a loss there.

**Test.** `PartOutOfReach.DropLeavesTheListAsItIs`.
