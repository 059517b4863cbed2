# An insert said `full` though slots had come free behind its search

**Found by.** A tester of the core's calls, by reading. A story then showed it.

**How it showed.** A client's search of all memory took longer than a slot's wait for reuse. The slots of one home came free afterwards, its samples missed them, and its next insert was told `full`.

**Cause.** A search counted for three times as long as it had taken, however many eras that was.

**Fix.** It counts only for as many eras as a retired slot must wait (A1). To go by it for longer, the client reads every home's note of its last change. A change since the search began voids it.

**Cost.** In full memory, one small read of each home every three eras, while inserts wait. A client with such long searches is told `unavailable` for as long as others cancel.

**Test.** `FreedHome.A1_SlotsThatComeFreeBehindASearchAreNotCalledFull`, and `LongSearch.A1_CountsInLaterErasIfNoHomeHasChanged` for the other side.
