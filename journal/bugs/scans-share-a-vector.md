# Walks that shared a vector skipped entries, and reported success

**How it showed.** A tester of the clients found it. One `AsyncClient` walked four books at once, and every `scan` appended to the same vector.
A node was paused for 0.1 s now and then. In 62 of 197 rounds some of the 8,000 resting orders were missing, and no call failed.

**Cause.** A batch measured its own progress by the caller's vector, across its waits. If its attempt was interrupted after another scan had
appended, it took that one's entries for a short batch of its own, and went on behind the other list's last key.

**Fix.** The batch counts for itself, and only ever appends to the vector. So it no longer matters what the caller does with it meanwhile.

**Cost.** One addition for each entry.

**Test.** `Walks.BatchTakesNoEntryOfASharedVectorForItsOwn` got 2 of 24 entries without the fix.

**A tester** repeated the case. None of 2,234 rounds was wrong, against 204 of 1,985 before.
