# A killed node could not mend its `--machine` before the founding

**Found by** a tester of the fix for a second `init`.

**How it showed.** `init` refused nodes that all named one machine. If those were killed, and not stopped, they could not start under their right names.

**Cause.** The id was freed only by an end that the directory had recorded, and no janitor runs before the founding.

**Fix.** The heir records the end itself, once it has proved it.

**Cost.** None.

**Test.** `test_a_wrong_machine_can_be_mended_after_a_kill`, which failed before.
