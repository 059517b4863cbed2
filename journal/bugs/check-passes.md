# `check` called a damaged cluster sound

**How it showed.** All nodes died and came back empty while `check` ran, and it said "Sound: 0 lists with 0 entries". And with one gateway trading at the
front of a list, it passed a key that was out of order further on, five times of five.

**Cause.** `check` reads one image of all memory after another, and keeps the flaws whose text is the same in each, since the others were work in progress.

- "Lacks a copy" and then "is lost" are different texts, so they cancelled out.
- It followed a list only to its first flaw. An image is no snapshot, so a busy list nearly always has a passing one, which hid all that lay beyond it.
- Each text quoted the slot's link. So a wrong key or value went unreported while that link kept changing.

**Fix.** No image passes in which a home is lost, out of reach or left with one copy, unless that is the work of a move. An image that lacks a home clears no earlier flaw.
After a flawed link, the list is taken up again at the entry with the next key. A flaw that has nothing to do with a link does not quote it.

**Cost.** A sort of the entries of each list that has a flawed link. While a home has one copy, `check` now waits out its patience before it fails.
A fan that nobody lifts is still not reported while its list has a flawed link, and under load the count of entries is not exact.

**Tests.** `AuditTest.*BeyondABreak`, `AuditTest.AFlawStaysTheSame*`, and `test_check_does_not_pass_*` in `tests/system/test_disasters.py`.
