# A dead machine was seated again, and could not be retired

**Who found it.** Testers of the handling of machines and of the argued losses.

**How it showed.** Of four machines one died, one was stopped, and a third died. The last had every list, and no command got them out. In a larger cluster, a rolling restart made two dead nodes impossible to retire.

**Cause.** A council of two was made up to three from any silent node. `fence` had its own count of votes, which demanded answers from witnesses that had ended.

**Fix.** Only the council's own seats make up the number. `have_quorum` counts for the council, the leases and the fence. The fence still waits for a stopped witness, whose heir would vote, and names it.

**Cost.** None.

**Tests.** `test_a_machine_that_died_long_ago_*`, `Seats.MachineThatDiedLongAgo*`, `Lease.L4_FenceDoesWithout*` and `Lease.L4_FenceWaits*`.
