# Placing homes: one planner, one commit

## The problem

Four functions chose nodes, each greedily, and three more patched what they left: one made room for a repair, one for a drain and one for a standby.
Each was found by a failure, and none could be tested without a simulated cluster. Four functions wrote placements, and the founder's lacked the guard against a directory that has gone back.
Four known issues were put down to this. Only the first turned out to be about choosing.

## The planner

`src/placement` takes counts and gives steps. It ranks the needs, and has one way to free a region for any of them. That one step is always enough was [known](standby.md#homes-that-were-left-unprotected).
The janitors, the founder and `grow` all use it. `mirror/commit.h` is the only writer of placements, but for `recover`, which writes a whole directory.

A repairer still picks its own spare region, among four nodes that it samples. Calls wait for it, so it cannot look at the whole cluster. The planner only keeps a region spare for each home that is alone.
Before, every full node gave up one standby in each run, whether or not that helped.

The source was meant to shrink, and grew by 500 lines. Keeping the planner pure takes a model, and code that fills it and reads it back. The four fixes below are new code too.

**New homes are planned to the end.** They are placed greedily, and the planner's steps are then applied on paper until it has none. So janitors find nothing to do in a new cluster.

**Tests.** `tests/placement` draws clusters of 2 to 9 machines with unequal nodes, lets them join, drain, die, return and grow, and drops steps at random. It compares the end with a count that knows nothing
of the planner. 30,000 lives and 75,000 foundings passed. They found no fault, and nor did the first 4,000 schedules.

One core's time in ms, with `-O2`, one run each:

| machines × nodes × regions | homes | planning all homes | a plan at rest | the slowest plan of a machine's drain |
| --- | --- | --- | --- | --- |
| 200 × 1 × 32 | 1,867 | 6 | 0.06 | 0.13 |
| 200 × 1 × 280 | 16,333 | 49 | 0.3 | 0.4 |
| 200 × 5 × 56 | 16,333 | 222 | 0.5 | 0.8 |
| 3 × 333 × 56 | 16,317 | 166 | 0.5 | 17 |

## When homes are made

A home cannot be removed, since links lead into it. So [a machine that was added before the old one was drained](bugs/exchanged-machine.md) left too many.

| option | |
| --- | --- |
| At once, but only as many as would fit without the largest machine | Fails if two are added before the first goes. Not built. |
| After a waiting time | Fails an operator who takes longer. Not built. |
| Only on command | Inserts would be `full` beside empty machines, for those who follow the old documents. |
| **Once seven eighths of the slots are in use, or on command** | Kept. |

The objection to the last was that capacity would come late, and at the janitors' pace. So `status` counts the room as free slots, and an insert that finds none waits for the new homes, and is not told `full`.
While there is such room, each run of the balancer reads about 4,000 claims, from every home. A sample of a few homes would not do: entries crowd together, and in time some sample would look full.

**What it costs.** `homes` no longer rises when a machine joins. A cluster that has become many times larger has few homes for each node until `farlist grow` is run.
If the lists do fill the added machine, the old one cannot go without leaving homes short of standbys.

## The other three

- [A home that was born lost](bugs/born-lost.md) is made anew (R25).
- [A drained copy whose receiver falls silent](bugs/receiver-of-a-drain.md) is taken back (R24).
- [A janitor rests](bugs/janitor-busy-without-room.md) while there is no room for a mirror.
