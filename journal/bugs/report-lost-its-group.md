# A report that replaced an earlier one lost its group

**How it showed.** A tester of the clients wrote a report over a file that a group could read. Afterwards the caller's own group could read it instead.

**Cause.** Since [reports are renamed into place](report-of-a-stalled-run.md), only the mode was copied.

**Fix.** The group is copied too. If the caller may not give files to it, the report is checked and then written in place.
Dumps copy neither: each has always been a new file for its owner alone, so no other group gains access.

**Cost.** In place, a stall between the check and the write is not caught.

**Test.** `test_a_report_keeps_the_group_of_the_one_before`.
