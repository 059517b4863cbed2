# A save that was killed while it stopped the nodes could not be run again

**Found by** the tester who recorded the last runs under faults, with seed 940569.

**How it showed.** The second `down --save` exited with 2, since homes were out of reach. The file restored whole.

**Cause.** The second run could not dump again, and nothing said which file the first had saved.

**Fix.** Before it ends a process, `down --save` notes in the folder that a removal is pending, and the file's path (Q10). A run with that file finishes the removal. One with another is refused, and names it.

**Cost.** Two syncs.

**Test.** `test_a_save_that_is_killed_once_it_has_stopped_the_nodes_can_be_run_again`. It replaces an expected failure that raced the command for the moment.
