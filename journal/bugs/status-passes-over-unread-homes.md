# `status` left out homes that it could not read, and called the cluster healthy

**How it showed.** Two testers of the operator's tools had named it as a lead. With long packets dropped, as on a path with a wrong MTU, `status` showed no slots at all, and every home as mirrored.

**Cause.** It judged a home by its fence keys, whose replies are short, and ignored that the reading of its slots had failed four times.

**Fix.** Such a home counts as out of reach, and so as without a mirror, like one whose nodes are silent. That costs nothing.

**Test.** `test_status_does_not_pass_over_homes_that_it_cannot_read` failed without the fix.
