# A home went on alone after its other node had answered the roll call

**Found by** reading, and staged by a tester of the argued losses.

**How it showed.** The writes that let homes go on without B were delayed until long after B had answered. A reader walked, and etcd and A were lost. `recover` took B's copies for current, and up to 96 entries that the walk had shown were gone.

**Cause.** A repairer checked the absence, and committed without that condition. The nodes forget a roll call once they have read the homes after its answer, so nothing told `recover` that A might have served alone.

**Fix.** The proposal names the revision of the absent node's record, and that record guards the transaction. The barrier would not do: a node that paused between its answer and the raising would leave the same gap.

**Cost.** A proposal is made again if the record has changed for another reason.

**What remains.** `recover` learns of a roll call only from nodes that read etcd during it. If the witness was cut off from etcd all that time, and etcd and A are then both lost, nobody can tell.
To count every gap in a node's readings as a call would make every loss of etcd one, and two machines could never recover with one down. To compare the council's marks with a node's last reading would refuse whenever etcd is lost during repairs.
`test_a_fallback_is_not_taken_for_current_though_no_node_saw_its_roll_call` is expected to fail.

**Tests.** `DirectoryTest.R6_NoHomeGoesOnWithoutANodeThatAnswersTheRollCallJustBeforeThePut` and `Recover.R6_PausedRepairerDoesNotGoOnWithoutANodeThatHasAnsweredSince`.
