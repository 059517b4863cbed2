# `check` passed a list that was broken for good, while other lists traded

**How it showed.** After `accept --last-copy` of a stale copy, a link led to a freed slot, and `walk` answered `lost`. While gateways used other lists,
one `check` in three said "Sound". A tester of the operator's tools found it.

**Cause.** `check` keeps the flaws whose text is in every image. The text of a flawed link says what its target holds: "not in use", "reused", "reached before".
Other lists took that slot and freed it, so the text changed, and the flaw passed for work in progress. [The earlier fix](check-passes.md) had missed this case.

**Fix.** A flawed link is identified by its own slot, claim and link alone. What its target holds is only part of the wording.

**Cost.** None. A sound link cannot stay unchanged, and be reached, while its target is freed.

**Test.** `AuditTest.ALinkToAFreedSlotStaysAFlawWhateverBecomesOfThatSlot`.
