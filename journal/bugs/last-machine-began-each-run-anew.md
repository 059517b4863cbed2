# The last machine never got past a long run of deleted entries or fans

**Found by.** A tester of the core. It is what [an earlier fix](last-machine-and-a-mass-cancel.md) left open.

**How it showed.** Finds and walks behind 40,000 marked entries, or 500 marked fans, ended `unavailable` however often they were repeated. If some homes still took writes, no deadline was long enough.

**Cause.** A reader gets past a long run in several tries because each unlinks a part of it. A home's last copy takes no writes, so each call began anew. Where eras passed, so did each attempt.

**Fix.** A client remembers how far it has come in such a run (H13). That holds in any era, since the run cannot change while a link leads to its first node.
It also remembers the node before the run, and the leaves that a lookup has passed one by one. In such a run a lookup tries only one leaf of each branch. A walk that has long met no entry there goes on by such a search.

**Cost.** Up to 256 runs for each client, of about 120 bytes each. The first calls of each new client can still fail.

**What remains.** `dump` takes its longer deadline only if no home has a mirror, so it can still fail if some have. If the node before the run takes writes, readers unlink the run
as they do anywhere, which without hints is only a few hundred entries in each call.

**Test.** `VeryLongRunOnTheLastMachine.H13_*` and `WaymarksOnTheLastMachine.H13_*`. All but the walk of the former were expected to fail.
