# The test of one-sided cuts waited for upkeep that nobody did

**How it showed.** CI failed once in `tests/system/test_one_sided_cuts.py`, and its output was not kept. Repeated, one case of the twelve failed in 1 of 80 runs on a quiet
machine and in none of 224 on a crowded one: a client that is cut off, no janitor, two machines. It timed out in its last line, which waits for `homes_without_mirror` to be 0.
No other assertion failed. So it is likely, and not certain, that this is what CI saw.

**Cause.** The test was wrong. It kills the janitors, restarts a node, lets its last trader make 200 more updates, and stops it. A shell that waits for input
is not polled, and [promises.md](../../docs/promises.md) says that without janitors only clients that are being polled do the upkeep. So the test passed only if that trader
had taken over the upkeep, which takes 0.5 to 0.75 s, and had mended every home within its 200 updates. On a quiet machine those can be over sooner.
[roll-call.md](../roll-call.md#mirrors-that-did-not-come-back) has the experiment that showed it.

**Fix.** In the two cases with a client and no janitor, the client trades on until the mirrors are back. Only then is a janitor started, since the shell may go idle in the
middle of a move.

**Is it as strict?** Compared with the test at 3f60caa:

| cases | what changed |
| --- | --- |
| six with a client and janitors | Nothing. The trader stops first, so it cannot hide janitors that do not repair. |
| four with a janitor that is cut off | Nothing. |
| two with a client and no janitor | The client that was cut off must still restore every mirror with no janitor alive, within the same patience. It no longer has to do so in 200 updates, which nothing promises. The last line is now met with a janitor's help, but repeats what was just shown without one. |

No limit, workload or other assertion changed.

**Cost.** None. `Upkeep.ClientThatWasCutOffRestores*` shows the same repair in the simulator.
