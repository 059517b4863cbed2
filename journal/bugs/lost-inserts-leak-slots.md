# Inserts that answered `lost` leaked slots for good

**How it showed.** A tester of [the fix for broken lists](lost-list-eats-memory.md) found it, and it is older than that. A shell inserted keys whose successor was in a lost home.
Each was rightly told `lost`, but 4 to 20% kept a slot. In 50 s some 8,000 free slots had become 25 or fewer.

**Cause.** An insert writes its slot in the same round as it reads its successor. That round failed, so the slot's claim was in doubt and was left to the sweep. The sweep
found a written entry, could not search for it either, and so never retired it.

**Fix.** An update that comes to a home which it knows to be lost ends before that round, and gives its slot back as usual (H8).

**Cost.** None. **What remains** is a slot of an insert that crashes in such a list, or that is the one to discover the loss.

**Test.** `LostList.H8_InsertsThatAnswerLostLeaveNoWrittenSlotBehind` fails without the fix. The tester's case was repeated twice, and the free slots no longer fell.
