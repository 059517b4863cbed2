# After an outage, the shell's inserts raced for the last slots

**Found by** an earlier review, which listed it as a known issue without a test.

**How it showed.** One insert failed while the nodes were paused. After they had woken, 400 overlapping inserts met 300 free slots, and `ok` and `full` alternated 130 times, against P118.

**Cause.** After a failure the shell [disregards its stock of slots](shell-updates-in-turn.md), so that inserts fail together. Only an `ok` or a `full` ended that, however old the failure was.

**Fix.** It also ends if no such update is in flight and the last failure is 20 ms old. [A later fix](shell-races-as-an-outage-ends.md) replaced that.

**Cost.** After a rest within an outage, the first failure takes a deadline of its own again.

**Test.** `test_the_last_slots_go_to_the_earliest_inserts_after_an_outage`, which failed before.
