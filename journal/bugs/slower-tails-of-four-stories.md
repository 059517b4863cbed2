# Four stories fail with some seeds since the fixes of moves and of abandoned fans

**Open.** `safeguards.py` runs every story with sixteen seeds, all of which 0.3.0 passed. Six of those runs now fail. None gives a wrong answer. None has been traced, so the causes are guesses.

| story | seeds | what it shows | likely cause |
| --- | --- | --- | --- |
| `BulkWork.DeathInAMassRemoval*` | 11, 14 | A call behind a dead mass canceller ends `unavailable`. | A second pass of the front (Z15), or its new unlinks. |
| `LargestBatchOfADeadOwner.Z11_*` | 6, 14 | `first` takes 81 round trips, where 64 are allowed. | The second pass. |
| `PriceLevel.IsEnteredInARush` | 9 | One insert of a rush fails. | Adopted fans (S8), or a tail that the new timing has drawn. |
| `Waymarks.CallThatIsMadeAgain*/Fans` | 2 | Clients that each exit after one call need over eight tries to pass 500 abandoned fans. | Each leaves the lifts that it has adopted half done. |

The fixes stay, since the bugs that they mend are worse. No limit of these stories has changed. The six runs are in `tests/sim/failing_seeds.txt`, and ctest demands that each fails, so a line must go once it passes.

Two mutations had gone unnoticed, and other stories now convict them. `Waymarks.CallThatIsMadeAgain*/EntriesInASlice` has its fan signed, so that no passer lifts it and hides the loss of waymarks. It passed either way.
