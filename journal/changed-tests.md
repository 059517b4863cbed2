# Are the changed tests as strict as before?

Somebody who did not write these changes read each against what it replaced. One was narrower than it had to be, and is mended.

| change | outcome |
| --- | --- |
| Monitor and audit, for fallbacks (90f846e) | Stricter. A loss after one death has lost its excuse, a dropped copy must be kept, and a drained node may hold no fallback. |
| The saboteur superseded no machine in a long pause, or while any fallback existed (90f846e) | **Too narrow.** R11 keeps the id of a home's only copy from passing, but not that of its fallback, or of another machine. Those are superseded again, and some long pauses now end with that. In 40,000 schedules that were forced to be such, and 25,000 of the narrow simulator, none failed. As for every supersession, a death after it excuses a loss: see [what remains](bugs/pause-then-crash.md). |
| Heirs (48fc110) | They only add faults, and excuse nothing. |
| The operator may declare a stale unproven copy lost (30e24f1) | As strict. It could before, when the monitor still saw the pair that had failed over. That none of that pair is of use is now checked when the home is recorded as unproven. The loss still needs two deaths at once. |
| The reuse monitor passes over a stale unproven copy (30e24f1) | As strict: it looked only at the dead pair before. So no schedule, then or now, accepts a stale copy. The monitor now also watches the era of an unproven home. |
| Five system tests choose two nodes that share homes (7fe492d) | As strict. They keep every assertion, and the pair always has homes to lose. Stopping the janitors first also keeps them from saving homes between the two signals. |
| `Upkeep.MachineThatStaysAwayDoesNotLimitGrowth` (5ee1553) | It demanded the bug. One of its successors demands the same growth once the machine is given up, and the other that none harms a machine that returns. Nothing ran the flag itself, which `test_two_machines_are_filled_once_*` now does. |

## Entries that left `tests/sim/safeguards.py`

| entry | its code |
| --- | --- |
| `NewHomes.B11_*ByARepairer` | Deleted. R12 took its place, and has entries. The story still runs. |
| `Upkeep.JanitorWhoseDutyLapses*`, `JanitorsThatAreCutOffAndTakeTurns*`, `TimeOffDuty*` and `ClientThatHoldsUpReuse*` | Deleted. U1 took its place, and has entries. The stories still run. |
| `Upkeep.MachineThatStaysAway*` | Deleted with the story. |
| `Standby.HomesAreRepairedWhileTheErasHomeIsUnproven` | Still there. The same removal is now under `BesideAnUnprovenHome.HomesAreRepairedWhileTheEraStands`. |

Three entries now remove a second defence along with the first, so their stories no longer show that the first is needed by itself:
`Standby.R5_CallDoesNotWaitForTheDirectory*`, `Protection.JanitorWithoutTheDirectoryKeepsNoHome*` and `Protection.JanitorOffDutyLearns*`.
So do `Duty.U2_JanitorThatIsCutOffDoesNotUndo*` and `TugOfWar.R9_LaterFailureOfTheSameMachine*`.
