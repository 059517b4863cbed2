# `status` left out homes that it could not read, and called the cluster healthy

**How it showed.** Two testers of the operator's tools had named it as a lead. With long packets dropped, as on a path with a wrong MTU, `status` showed no slots at all, and every home as mirrored.

**Cause.** It judged a home by its fence keys, whose replies are short, and ignored that the reading of its slots had failed four times.

**Fix.** Such a home counts as out of reach, and so as without a mirror, like one whose nodes are silent. That costs nothing.

**Test.** `test_status_does_not_pass_over_homes_that_it_cannot_read` failed without the fix.

## What a tester of the fix found

- **A home that was silent at the first look was never visited,** and was then judged by a later look, which another home had caused. `status --health` passed with 71,854 of 91,000 entries. Now the observer itself keeps the set of
  homes that it has not read, and visits those that are back. `AuditTest.HomeThatIsBackAtALaterLookIsVisited` shows it.
- **The second pass, which names the lists that need a lost home, ignored unread homes too,** and once named 28 and not 22. They now count as out of reach. `test_status_says_so_if_it_could_not_look_everywhere_*` failed before.
