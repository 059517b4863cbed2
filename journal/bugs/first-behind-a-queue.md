# `first` never ended behind a queue that a faster client kept

**How it showed.** At 3f60caa, in stories and in some runs with real processes.

**Cause.** Passing a marked entry counted as headway. It ended the batch, empty, and the next batch had a new deadline.

**Fix.** Only the last batch of a walk may be empty (D2). See [deadlines.md](../deadlines.md).

**Cost.** A client that is too slow to read any entry before it is cancelled gets `unavailable`. So can one that is as quick as the others, [behind a long run of cancelled orders](first-behind-cancels.md).

**Test.** `Deadline.D2_*`. `safeguards.py` takes the fix out, and demands that they fail. The first reproduction was run
again at 0020fc8: the slowest of five calls took 0.06 s.
