# A task that kept making a failing call never let `poll` return

**How it showed.** At 3f60caa, a task that read a list again and again hung `poll` once that list was lost. No other task got its replies, and the process grew without bound.
The admission of calls has since ended that by the way, as it begins only so many in a turn. Two kinds of call do not pass through it, and could still do the same: `names`, and
calls that are refused as malformed.

**Cause.** A chain for a home that is known to be lost fails at once, and so does a bad name. The task was ready again in the same turn, and a turn lasts until no task is ready.

**Fix.** Rule D4: such a call ends in a later turn. For lost homes that is done in `Memory::recover`, through which every retried operation passes.

**Cost.** Those errors come one `poll` later.

**Tests.** `Turn.D4_*`.
