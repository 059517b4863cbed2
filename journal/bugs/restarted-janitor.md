# A restarted janitor left `janitor_down` behind

**Found by** a tester of the directory.

**How it showed.** A janitor came back after a second, under a new id. The cluster was at risk until `janitor --forget`.

**Cause.** A sign of life counts for 3 s, so the dead janitor still seemed to hold its place.

**Fix.** A janitor that enrols counts another as up only if it sees its sign change.

**Cost.** Beside other janitors, a new one shows in `status` 2 s later. It works meanwhile.

**Test.** `test_a_janitor_that_is_restarted_at_once_takes_its_own_place` in `tests/system/test_true_reports.py`.
