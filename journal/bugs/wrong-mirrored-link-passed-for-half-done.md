# `check` took a wrong link on the mirror for a half-done change

**Found by.** A tester of `recover`, by reading.

**How it showed.** Without a janitor, `check` exited with 3 and not 1 if a wrong link on the mirror was within one version of the primary's.

**Cause.** It compared only the versions, and followed only the primary's links.

**Fix.** A half-done change leaves a sound list on each copy. So a mirrored link that leads back, into another list, or past a live entry is damage.

**Cost.** None.

**What remains.** A link to a slot that is not in use may also be left by an insert whose slot has since been retired, and still gives 3.

**Test.** `AuditTest.AWrongLinkWithTheNextVersionIsNotLeftToTheUpkeep`, which was expected to fail, and `ALinkThatSkipsAnEntryOnTheMirror*`.
