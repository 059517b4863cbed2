# A fan was reused while another home still served its readers

**How it showed.** At 3f60caa, in stories: a paused walk repeated entries, a cancel said `absent` of an entry that was there,
an insert broke a list's order, and a late lifter unlinked acknowledged entries.

**Cause.** A pointer to a stone has no generation. A fan came free once its own home refused old attempts, but a home whose
minimum era lagged still served them, and a link there could lead to the block's next use.

**Fix.** A fan is free only once the minimum eras of all homes have passed its retirement (S3).
[reclamation.md](../reclamation.md#a-fan-was-reused-while-another-home-lagged) has the alternatives.

**Cost.** A fan comes free one era later, and a claim reads one more word. One lagging home stops the reuse of all fans,
which makes inserts race. A home's header has a new word.

**Test.** `FanReuse.S3_*`. `safeguards.py` takes the fix out, and demands that they fail. `ReuseMonitor` asserts the rule in
every schedule.
