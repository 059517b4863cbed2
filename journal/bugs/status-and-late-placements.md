# `status` could call a second death safe while a placement was on its way

**How it showed.** In an earlier tree, 3 of 30,000 schedules in which each death waits for `status` ended with a home that was
unproven or lost. A janitor had proposed a standby, or the new copy of a move, whose machine then died. No record named that region
yet, so `status` was clean. A second machine died, and then the proposal landed.

**Cause.** Nobody but its author can see what a proposal names.

**Fix.** [Rule B11](../../docs/rules.md) had mended it before this report: a home that stays, fills or is sealed counts as without a mirror,
and a new region is looked at once more after that has begun. We read every caller of `Homes::advance` against the rule, and found no gap.
What was missing were tests of the real `status`, and of a proposal that lands late.

**What remains.** `status` knows nothing of a home that is being made. If both its machines die before the directory has accepted it, it is
born lost. It is then empty, and no list needs it. `NewHome.DISABLED_IsNotBornLost` shows that. To make it anew would take proof that it never served, and that died with its copies.

**Cost.** `status` waits up to a second for homes that are being renewed.

**Tests.** `AuditTest.B11_*` forges the fence keys on real nodes, and asks the real `status`. `LateProposal.B11_*` hold a proposal back, for a
standby and for a move. All three fail if `Sighting::protection` does not ask `is_being_renewed`. The simulator's schedules kill a
second machine as soon as the same code shows every home as mirrored.
