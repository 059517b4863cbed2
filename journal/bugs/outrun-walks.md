# A walk that others outran never ended

**How it showed.** In the simulator a distant client walked a list to one of whose prices a near one appended. After 20 s it had delivered 37,000 entries, and had neither an error nor the list's end.
`dump` and Python's `to_numpy` have the same loop, and keep all that they read.

**Cause.** Every batch delivered entries and so earned a new deadline. Nothing looked at a walk as a whole.

**Fix.** Rule H7. A client remembers where its unfinished walks stand, and the era in which each began (`list/walk_trails.h`). One that has delivered only newer entries for eight seconds,
and for four deadlines, ends with `unavailable`.

**Cost.** A walk that would have caught up later gets that error too. A caller whose own small `limit` keeps it behind a stream gets none, and holds only what it asks for.

**Tests.** `GrowingPrice.H7_WalkThatCannotPassItEnds` failed without the fix. `Headway.H7_*` shows that a slow walk of older entries goes on.

**A second reading** found that the eight seconds included the caller's own time between batches. So a slow consumer of a list that did not grow, but whose entries were soon renewed,
got `unavailable`. Only the time within batches counts now (`SlowCaller.H7_*`). A walk that itself spends so long among newer entries still cannot be told from one that is outrun.
