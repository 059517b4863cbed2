# An interrupted `accept --loss` stopped reuse everywhere

**Found by** the author of rule B12, by reading.

**How it showed.** In a story the command dies between its two steps. The home stayed unproven, and the safe era stood still for good.

**Cause.** The command first seals the last copy, so that it keeps no more eras, and then records the loss. It was the one change of a home that nobody else would finish.

**Fix.** The seal is a fence key of its own, `given_up`. A repairer who finds it records the loss, as the operator had decided.

**Cost.** One more kind of fence key. A home that an interrupted `accept --loss` had begun on can no longer be accepted by `--last-copy` instead.

**Besides.** Of two rival verdicts, the one that lost used to report success. It now fails.

**Test.** `InterruptedVerdict.B12_IsFinishedSoThatReuseGoesOn`.
