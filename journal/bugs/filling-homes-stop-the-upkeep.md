# Seventeen filling homes stopped all standbys, drains and relief

**How it showed.** On 200 machines, 1,261 homes had no standby for as long as the load lasted. A tester then showed it on one host: beside a hung machine and a dead one,
over 400 sound homes got no standby, and a drain moved nothing, until the hung machine woke. A review found that eight fills could also stop all others behind etcd.

**Cause.** Each of these let a home that could make no progress hold up the rest:

- While over 16 homes were filling, the planner saw only to repairs.
- Any filling home stopped moves for balance and relief, since it might be waiting for the directory (B15).
- A home with two silent regions, which waits for a machine, counted as one that waits for room, which stops such moves too.
- A janitor took a list of homes, and looked for new ones only when the last had been recorded. Its eight workers retried their records for ever, and slow fills could take all eight.
- The sweep gave way while 32 homes were due, even if none could be filled.

**Fix.** The first gate is gone, with `Scope::kRepairs`. A move waits only for a renewal that the directory has really failed. Relief no longer waits for homes that are about to fail over.
`FillQueue` takes up homes as they come, prefers the least busy nodes, gives none more than half of its places, and records full homes apart (U4). The sweep gives way only while all places are taken.

**A fault of this fix,** which the simulator found within 135 fresh schedules, after 8,000 fixed ones had passed. A client remembered the *epoch* in which it had filled a home. Now that a fill ends before
the home is recorded, its own move could begin in between, take a rival's failover the other way for its own, skip the fill and record the dropped copy. That lost updates. It now remembers the pair.
`ManyFills.B9_MoveIsNotRecordedOnTheStrengthOfARivalsFill` tells that story.

**Cost.** Standbys are now made while other homes still fill, and share the janitor with them. With only two nodes at work, a janitor has four fills running and not eight. The log's line for a filled home no longer has a duration.

**Left.** Janitors that are off duty still help only if they see four filling regions on one node, since they cannot tell a failover from a move. A home can still fail over onto a slow machine.

**Tests.** `StuckFills.U4_*` and `ManyFills.U4_NoFillWaitsForTheDirectory`.
