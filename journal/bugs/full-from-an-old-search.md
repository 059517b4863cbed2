# An insert said `full` of memory that was empty and out of reach

**How it showed.** By reading, and then in a story. A client was told `full`. Every slot then came free, and the client was
cut off from the nodes. Its next insert said `full`, whose advice is to cancel orders or add a node, and not `unavailable`.

**Cause.** A search of all memory can outlast a deadline, so an insert that is nearly late goes by the last such search.
Nothing limited that search's age. It was put right only by the next claim or the next search's end, so it struck if the
deadline was shorter than the few timeouts which those take to fail.

**Fix.** Each refill of the stock sets the last search aside, until one of its samples has been answered and none has shown a
free block (A1).

**Cost.** An insert whose deadline ends within the first round trip of a refill says `unavailable` of memory that is still
full.

**Test.** `Shortage.A1_*` failed without the fix.

**A second reading** found that a call which first asked for a slot in the last quarter of its deadline still went by the old search,
since it began no refill. A `create` that had waited for silent nodes said `full` of an empty cluster. Now each call asks for a refill
first. `Shortage.A1_CallThatAsksForASlotLateTakesAFreshLook` failed before that.
