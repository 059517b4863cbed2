# An `accept` that another had overtaken blamed a silent node

**Found by** a tester of earlier fixes.

**How it showed.** Of two `accept --last-copy` at once, one exited with 2 and said that homes were still unproven, though none was.

**Cause.** A verdict fails if the home is no longer unproven. The command took every failure for a home that was left, by its first look at the cluster.

**Fix.** After each pass it looks again, for up to a second, and drops the homes that are lost or have a copy that is no longer unproven. It repeats the pass for as long as the rest gets smaller.

That takes the place of a single second pass. This had been added because one home of twelve was once left on a crowded host, probably after waiting in vain for the era, which a later verdict can bring into reach.
No test shows that case.

**Cost.** An `accept` that fails takes a second longer.

**Test.** `test_an_accept_that_another_overtakes_*`, which failed before with either verdict.
