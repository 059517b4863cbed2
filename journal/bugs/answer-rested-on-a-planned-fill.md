# An answer rested on a fill that was only planned

**Found by** a tester's random load. Three takes with records shared a leg. The second was to take 30 of an order of 100, and the third had that order's account. The owner cancelled it and was told 100, yet the third take answered `self` with 70 left.

**Cause.** `SweepPlan::fill` noted `self` with what the planned fills would leave. The leg then committed without that maker (Z12), and the note was still given.

**Fix.** `Leg::end_of` sends such a taker to the next leg unless that maker was linked.

The other fields were read for the same mistake. Fills come only from linked makers. `absent` and `exists` rest on earlier makers being used up or gone, and Z12 commits only if each is one or the other.
One more was wrong: `sweep ... all into` said `exists` if its walk had shown two orders with one id and price, though one might have been cancelled before the other came. Two walks in a row must now show the same two slots.

**Cost.** Another leg for that take, and another walk before that refusal.

**Tests.** `MovedOrder.OwnOrderIsNotReportedAsAPlannedFillWouldLeaveIt` and `Namesakes.*`. The auction's judge now demands that every value in an answer lies between an order's first and last.
