# A walk's later batches needed the head's home

**Found by.** A tester of the calls, in the code.

**How it showed.** With both copies of a list's head out of reach, a cursor was `unavailable`, though a new one from the same key would have been served.

**Cause.** A batch looks at the head before it hands out what was read ahead, so that it tells of a drop. It failed if that look did.

**Fix.** The look gets half of the batch's time. If it fails, the batch discards what was read ahead, and reads anew under X2.

**Cost.** While the head is out of reach, such a batch takes half a deadline.

**Test.** `PartOutOfReach.WalkGoesOnWithoutTheHead`.
