# The sweep read a list without an index once for each slot

**What happened.** Fresh seed 1417548194000008491 of f5272b3a reported a leak. It was none: a rush through failovers had abandoned 180 slots, and after a minute the sweep was still retiring them, one each 400 ms.

**Cause.** The list had no index, so every check was put off, and then searched from the head. Such searches read whole homes, for which they take turns.

**Fix.** The checks of one list that were put off now go in key order, and each begins where the last one ended. That start is validated like any hint. The schedule now ends after 32 s, and not after more than 68.
For 100 slots of a list of 200, the janitor's verbs fell from a median of 230,000 (93,000 to 352,000) to 67,000 (51,000 to 114,000), over twelve seeds. `Sweep.ReadsAListWithoutAnIndexOnce*` holds that.
A slot still takes about six round trips, since each check reads the head and its start again.
A list's checks now wait for each other, so some that each last a whole deadline delay the other lists' checks that are put off meanwhile. Passes go on beside them.
