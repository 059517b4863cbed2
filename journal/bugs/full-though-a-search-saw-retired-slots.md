# An insert said full while slots only awaited reuse

**Found by.** A tester of the core's calls.

**How it showed.** With 20 slots free, a gateway with a deadline of 50 ms cancelled each order before it entered the next. About 40 inserts in 5 s were told `full`.

**Cause.** A search of all memory noted that memory seemed full even if it had seen retired slots. Only a sample that met one of them took that back.

**Fix.** A search that has seen a retired slot, or whose client has yet to write a retirement, notes no such thing while eras pass.

**Cost.** None.

**Test.** `LastSlots.MemoryIsNotFullWhileOneSlotAwaitsReuse`.
