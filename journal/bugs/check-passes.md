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
Under load the count of entries is not exact.

**One part was left at first,** as its author knew: a fan that nobody lifts was not reported while its list had a flawed link. Only a lost home excuses a fan now. The sweep lifts every fan
of a busy list too, so none stays for all of the patience. Twelve checks beside a storm, at three latencies, all passed, in up to 5 s where it had been 3. The cost is that a list which is truly broken also has its fans reported, and `AuditTest.FindsAStoneOutOfOrder` now expects that.

**Tests.** `AuditTest.*BeyondABreak`, `AuditTest.AFlawStaysTheSame*`, and `test_check_does_not_pass_*` in `tests/system/test_disasters.py`.
