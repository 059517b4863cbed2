# Inserts that answered `lost` leaked slots for good

**How it showed.** A tester of [the fix for broken lists](lost-list-eats-memory.md) found it, and it is older than that. A shell inserted keys whose successor was in a lost home.
Each was rightly told `lost`, but 4 to 20% kept a slot. In 50 s some 8,000 free slots had become 25 or fewer.

**Cause.** An insert writes its slot in the same round as it reads its successor. That round failed, so the slot's claim was in doubt and was left to the sweep. The sweep
found a written entry, could not search for it either, and so never retired it.

**Fix.** An update that comes to a home which it knows to be lost ends before that round, and gives its slot back as usual (H8).

**Cost.** None.

**Test.** `LostList.H8_InsertsThatAnswerLostLeaveNoWrittenSlotBehind` fails without the fix. The tester's case was repeated twice, and the free slots no longer fell.

## What remains

A slot stays under `awaiting_reuse` if it is written, lacks its linked bit, and the search for its key meets the loss. That is the slot of an insert that the loss caught, that crashes in
such a list, or that is the one to discover the loss. The same goes for a head whose part of the catalogue is lost. `LostList.DISABLED_SlotThatWasBeingLinkedIsAccountedFor` shows it.

The one word that told whether the slot was linked was its predecessor's link. If that is lost, an insert that was acknowledged leaves the very same memory as one that never took effect.

| way out | why not |
| --- | --- |
| Set the linked bit | An insert that answered `exists` or `unavailable` could take effect after all. |
| Retire the slot | A failed search does not prove that nothing leads to it. An entry without a hint may, and a handle does. An acknowledged head is in use by whoever has its list. |
| Read all memory twice, and retire it if no link leads to it | That would free acknowledged entries that have survived, and still no head. It costs every janitor two readings of the cluster, for a few slots. Not built. |
| Count it as `live` | The slot would be no freer, and `live` would be wrong for the inserts that failed. |

`test_when_both_copies_are_gone_*` once ended with one such slot, we believe: it killed its nodes while the sweep may still have had work from the inserts before. It now lets that end first.
