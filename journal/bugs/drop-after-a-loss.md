# A drop destroyed the rest of a damaged list, and never ended

**Found by.** A tester of the core's updates.

**How it showed.** A gateway that had been idle during a loss dropped a damaged list. It was told `unknown`, the list's sound part was gone, and `create` of the name was `unavailable` for good.

**Cause.** `Dropper::drop` checked the list only if its client had heard of a loss. Nothing undoes a doom, and a list with a lost part cannot be emptied.

**Fix.** The list is always checked first. If the loss comes after the doom, the name is cancelled once every earlier sighting has lapsed (X7).
Ending the list instead would be unsafe: its id would pass on while unreachable entries still bear it.

**Cost.** Every drop walks its list once more. A list that loses a part during its drop keeps its memory.

**Test.** `LostList.DropByAClientFromBeforeTheLossChangesNothing`, `LostList.X7_DoomedListGivesUpItsName`.
