# A dump left its draft behind, and `restore` blamed the cluster's size

**How they showed.** Testers of the operator's tools saw both in passing. A dump that a signal ended while it wrote left a `.draft-*` file. And if no home could be read, `restore` said only that the cluster had "room for 0".

**Causes.** Nothing removed the draft but the writer's own way out. And the room is counted in the homes that answer.

**Fixes.** Signals wait until the draft has been renamed or removed. `restore` says how many homes it could not count.

**Cost.** Ctrl-C waits until the file is written. SIGKILL, or a loss of power, still leaves the draft.

**Tests.** `test_a_dump_that_a_signal_ends_leaves_no_draft` and `test_homes_that_are_out_of_reach_are_not_taken_for_a_lack_of_room`. Both failed before.
