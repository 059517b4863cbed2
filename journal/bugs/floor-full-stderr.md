# `floor` stalled while its stderr was a full pipe

**How it showed.** A tester of the commands did not read the floor's stderr.

**Cause.** The floor and its workers printed with calls that wait.

**Fix.** They drop such text, as the other commands do. A worker's last words are still kept for the report.

**Cost.** Each dropped line takes 100 ms.

**Test.** `test_a_full_stderr_holds_up_neither_*`, which failed before.
