# `down --undo` opened no home if any was out of reach

**Found by** a tester of the backups.

**How it showed.** After a killed save, two of six machines were silent. `--undo` reported their homes, and `dump --partial` then saved none of 60 lists, though most needed neither machine.

**Cause.** The first pass only learns which run has closed each home (Q6). `Closure::set_homes` returned after it if any home had failed.

**Fix.** It finishes all the homes that answer, and then reports the others. **Cost.** None.

**Test.** `test_an_undo_opens_the_homes_that_are_in_reach`, which failed before.
