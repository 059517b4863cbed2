# `full` rested on a hash, and overlooked a slot that its own client had given back

**Found by** reading: [an earlier fix](full-beside-a-loss-or-in-a-hurry.md) left the first, and the second was a lead. Stories then showed both.

**How it showed.** A call that is shorter than a search of all memory goes by an earlier search. It was told `full` (P92)

- after a cancel whose note had the same era and the same 18 bits of hash as the change before it, and
- for up to 40 ms after its own client had given a slot back, while that retirement waited for its batch and so was noted nowhere.

**Fix.** A note is only an era again. The reading before a search also keeps the least minimum era. A home admits no older chain from then on, so every later change notes at least that era.
If a reading after the call began finds all notes older, and no home has moved, nothing has changed (A1). That is a proof, with no chance in it.

Whether some slot will come free is now asked whenever a search is used, and not once at its end. That also covers a search that saw retired slots while the era stood still, if it then moves again.

**The other option** was to let no call go by an earlier search. It deletes 40 more lines. But a cluster whose search takes over a third of a deadline would then never say `full`, and its operator would look for an outage.

**Cost.** For seven eras after the last change, about 0.35 s, a call that is shorter than a search is `unavailable` and not `full`. So it is for as long as no era passes. Each noted CAS saves a hash. The layout's version rises.

**Tests.** `LongSearch.A1_*SameEra` now makes the two notes alike, and `LongSearch.A1_*GivesASlotBack` is new. Both failed before.
