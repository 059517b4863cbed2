# When memory was full, cancels failed and made no room

**Found by.** A tester of the core's updates.

**How it showed.** With a deadline of 30 ms every cancel and every whole take was `unavailable`, while finds succeeded.

**Cause.** They waited for a search of all memory, to get a slot for a receipt that they can do without.

**Fix.** `Allocator::take_soon` waits only for samples, and for a quarter of the time left at most. Six random samples would often miss the few homes with room in a cluster that has grown,
and a removal without a receipt cannot be resolved. So one more round trip samples up to 64 homes.
On a slow link the claims beside the entry used up the deadline too, so those end early when time is short.

**Cost.** If free slots are so few that the samples miss them, a removal goes without its receipt.

**Test.** `LastSlots.RemovalsDoNotWait*`, `RoomInOneHome.K2_*`.
