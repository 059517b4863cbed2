# A gateway died in a mass cancel, and calls behind its marked entries were unavailable

**How it showed.** A tester of the core killed a gateway halfway through cancelling a price level of 60,000, newest first, with a round trip of 1 ms. Other clients' inserts at that
price were then `unavailable` for 15 to 105 s, and finds of absent keys for 15 s. All nodes and janitors were healthy. No answer was wrong.

**Causes.**

1. The marked entries still had their hints. A search for a key behind them went left through the index for an unmarked entry, at two round trips a leaf, until its attempt was refused for its
   age. It left nothing behind, so the next attempt and the next call did the same. All waited for the sweep.
2. Each such attempt of an insert left a written slot. The sweep searched for that slot's key until its deadline, home after home, and came to [the run](long-marked-run.md) only at the end of its pass.

**Fix.**

- Such a search starts a *clearing* (since replaced by [the trawl](../runs.md)), which outlives the call. It gathers the run's entries by their hints, a thousand in a round trip, and hands them
  to `Unlinker::take_over`, as the sweep does. So one CAS unlinks the run, on the proof that was there already.
- After four leaves a lookup reads a branch's leaves at once. A client remembers for a second how far left its lookups have come, and the next ones go on from there. The clearing alone was not
  enough: it leaves hundreds of empty leaves, whose merges defeat each other. A distant client was still passing those three deadlines later.
- No search holds up the sweep's pass for more than 32 round trips. A slot that needs more is checked beside the next passes.

Erasing the run's hints on the way would have left its entries to be passed one in a round trip, which is 30 s for this run.

With the tester's script, the first answer now came after 1.6 s, and in a second run after 2.2 s and one `unavailable`, where we had seen none in 72 s. In its other settings it came after 0.5 to 1.8 s, and once after 2.6 s and one `unavailable`.

**Cost.** None for a search that finds a start within four leaves. Each client that is
held up reads the run for itself, and keeps some tens of MB at most meanwhile. For a second, a lookup may miss a start in a stretch that it has passed, and then follows more links.

**What remains.** Somebody has to read the whole run before a key behind it can be linked, and that may take more than a deadline. In the simulator, with 40,000 entries and a round trip of 8 ms,
the fifth or sixth call was the first to succeed. On the last machine nobody can unlink, so each search must pass all of the run within one call. That client got past 8,000 entries there, but never past 40,000.
The two `VeryLongRun*.DISABLED_*` show both.

**Tests.** `HintedRun.Call*`, `VeryLongRun.InsertThatIsMadeAgainGetsPastIt` and `SlowCheck.*`.

**A tester of the fix** found no wrong answer, bad free or leak, and twelve clients behind one run had no error where they used to have 576. But one that cancelled all 30,000 keys in random order, with 512 calls open,
still had 67 to 1,415 of them end `unavailable` in 12 of 15 runs, as it did before. That was [a bug of its own](mass-cancel-in-a-run.md). And `settle` does not wait for a clearing, so a short-lived client may leave that to the sweep.
