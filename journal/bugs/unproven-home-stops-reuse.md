# One unproven home in time stopped inserts into every list

**How it showed.** Two machines died that held a copy and the standby of one home, which then waited for `farlist accept`. The safe
era stood still from then on. So no fan and no parked block was reused in any home, and every slot is parked sooner or later. If
that home had the era, nothing was reused at all.

**Cause.** A minimum era is raised, and the era is advanced, on both copies of a home. An unproven home has no pair that serves.

**Fix.** Rule B12. A repairer records in the directory that the home is unproven. Its last copy then keeps the eras by itself, under
a fence key that admits nothing else. The record comes first, or a delayed repair could name other copies with older eras. The era's
word leaps at that point, and no longer when the copy is accepted. Passing the era on to the next home would have been simpler, but
for good, and when two machines of three die no home would be left to take it.

**Cost.** One more epoch for such a home, and a word in its record. Its error is logged once, by the client that records it.

**What remains.** While the two machines are only silent, reuse still stops. They could be serving somebody, so their minimum eras
cannot be counted. The same held after [an interrupted `accept --loss`](interrupted-accept-stops-reuse.md).

**Test.** `BesideAnUnprovenHome.B12_*` in `sim/unproven_test.cc` demand that the safe era rises, and fail if no repair records
the home as unproven. They do not run until inserts fail.

**A second reading** looked for a way in which the safe era passes a reader: late repairs, rival verdicts, clients with old routes, and a recall
beside such a home. It found none for a copy that is current. A stale copy that is accepted before any janitor has raised its minimum era
admits old attempts until one does, as it did before.

## Why reuse still stops beside two silent machines

Any two of a home's three regions can be a pair that serves: the two copies, or either with the standby. So two silent ones may be serving an old attempt of a client that is cut off with them,
and nothing that the others do to the third region shuts it out. The safe era says that no home serves such an attempt, and so it cannot rise.

| attempt | outcome |
| --- | --- |
| Leave the silent copies out of the safe era | Built. The simulator refuses it in the first schedule: "some home has not reached the safe era". |
| Reuse fans and parked blocks, or sweep, without the safe era | These are three removals in `safeguards.py`, which the simulator must notice. |
| Wait for a missed roll call, or for a lease | The machines may only be cut off, and a node has no clock by which to stop. |
| Fence the home late: an attempt uses no home whose minimum era is far behind its own, until it has raised that | On paper only. |

The last may be sound. An old attempt does harm only if a newer one has first used the silent home, by linking a reused block there or by a search of the sweep, and that one would have shut it out.
But it checks every reply of the data path, makes a janitor's trouble with one home stop calls there, and needs a new layout version. It replaces S3, E4 and E6 by weaker rules, so the monitors
that assert those would have to be rewritten, and could not vouch for the change. And it does nothing if the silent home has the era.

The harm is slow to come, unless that home has the era. Without fans a hot spot is only slower, and a slot is parked once in 512 uses.
