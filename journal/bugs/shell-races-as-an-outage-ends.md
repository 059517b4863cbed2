# As an outage ended, the shell's inserts raced for the last slots

**Found by** a reader of [the previous fix](shell-remembers-an-outage.md).

**How it showed.** 500 inserts were open when paused nodes woke, with 300 slots free. `ok` and `full` alternated, against P118.

**Cause.** After a failure the shell [disregarded its stock of slots](shell-updates-in-turn.md), so that updates failed together and not in turn.

**Fix.** That exception is gone. The shell reads ahead of a held update instead. One that has waited a whole deadline, has seen an earlier one run out of time, and still has no stock is `unavailable` without being tried. The library's batches have the same rule.

**Cost.** In an outage, a window of updates takes up to two deadlines, and not one. If memory is all but full and only one list is out of reach, inserts into others can be `unavailable` behind it.

**Test.** `test_the_last_slots_go_to_the_earliest_inserts_as_an_outage_ends`, which failed before.
