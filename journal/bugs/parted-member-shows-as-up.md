# A member of etcd with an empty disk showed as healthy

**Found by** a tester of the directory.

**How it showed.** One of three members came back as an etcd of its own. `status --health` exited with 0.

**Cause.** The survey took any answer for a sign of health.

**Fix.** It reads each member's head, and counts one as down that has another id than the best, or lacks its latest write. One that has parted with the same id and every write shows only after the next write.

**Cost.** One more read of a member that was asked just before a write.

**Test.** `test_a_member_that_has_founded_an_etcd_of_its_own_is_down` in `tests/system/test_true_reports.py`.
