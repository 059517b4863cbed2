# The last machine never got past a long run of deleted entries or fans

**Found by.** A tester of the core. It is what [an earlier fix](last-machine-and-a-mass-cancel.md) left open.

**How it showed.** Finds and walks behind 40,000 marked entries, or 500 marked fans, ended `unavailable` however often they were repeated. If some homes still took writes, no deadline was long enough.

**Cause.** A reader gets past a long run in several tries because each unlinks a part of it. A home's last copy takes no writes, so each call began anew. Where eras passed, so did each attempt.

**Fix.** A client remembers how far it has come in such a run (H13). That holds in any era, since the run cannot change while a link leads to its first node.
It also remembers the node before the run, and the leaves that a lookup has passed one by one. In such a run a lookup tries only one leaf of each branch. A walk that has long met no entry there goes on by such a search.

**Cost.** Up to 256 runs for each client, of about 120 bytes each. The first calls of each new client can still fail.

**What remains.** `dump` takes its longer deadline only if no home has a mirror, so it can still fail if some have. `VeryLongRunOnTheLastMachine.DISABLED_*` shows the batch at which it would give up.
A real dump did not fail in 39 runs, with half of 8,000 to 60,000 entries cancelled, round trips of 1 to 15 ms and a janitor. A third of them lacked the fix below, and a third had the longer deadline whenever one home lacked a mirror.
That deadline was left out, since no run needed it, and it makes a hopeless dump take minutes.

**Test.** `VeryLongRunOnTheLastMachine.H13_*` and `WaymarksOnTheLastMachine.H13_*`. All but the walk of the former were expected to fail.

## If the node before the run takes writes

**How it showed.** `H13_WalkGetsPastItOnce*` failed with seed 24, with which that node's home got a mirror. Ten calls passed 460 of 40,000 entries.

**Cause.** The walk searched through the whole run only if it stood in a home without a mirror, and the search trawled and remembered only if the node before the run was in one. So the walk crawled, by a dozen entries in each attempt.

**Fix.** A walk that has long met no entry does all three whenever some living home takes no writes.

**Cost.** Such a walk may then read whole homes, though its own list has all its mirrors. It looks at every home's route in each further step.

**Test.** That story, in its first and wider scene, passes with seeds 1 to 48.
