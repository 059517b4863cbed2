# Walks whose attempts expired never restored a hint

**How it showed.** A list had 600 entries in a row without hints. A client with round trips of 8 ms or more, beside a near janitor, followed
some 580 links one by one in every walk, however often it walked.

**Cause.** A batch restored the hints that it had missed only if it ended by itself. An attempt lives for 300 ms, and in such a stretch each was refused for its age first.
Searches did not have the fault, since they leave waymarks.

**Fix.** `Walker::scan` restores them after every attempt.

**Cost.** None was measured.

**Test.** `Headway.WalksThatOutliveTheirErasRestoreHintsAllTheSame`. The fourth walk took 581 hops without the fix, and takes fewer than 60.
