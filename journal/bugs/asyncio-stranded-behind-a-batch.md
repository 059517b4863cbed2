# An exception from a signal's handler stranded the calls behind a long batch

**How it showed.** [The fix for other calls](asyncio-close-hangs.md) had left it, as its tester noted.

**Cause.** Such a call waited through `asyncio.wait` and `gather`, whose callbacks are lost if an exception strikes in them. The keys then stayed taken for good.

**Fix.** The calls for a key pass their turns on in steps that can be repeated, and wait on the future that survives a lost waking.

**Cost.** None.

**Test.** `test_no_exception_from_a_signal_strands_*`, which raises at each entry of a function in turn. It failed before.
