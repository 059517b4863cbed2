# With a long deadline, a walk on a busy core all but hung

**How it showed.** In the simulator, a walker with a deadline of a day, on a core that other work kept busy, finished one walk in 20 s. It had the time for about 500.

**Cause.** Before a batch, a walker waits for a free core, for up to a quarter of its deadline. It learns that the core will never be free only once such waits have run out.

**Fix.** It waits for 0.5 s at most, which is a quarter of the default deadline.

**Cost.** A longer deadline no longer gives a crowd of walkers more time to thin. That was not measured.

**Test.** `StarvedWalks.WalkerWithALongDeadline*`, which failed without the fix.
