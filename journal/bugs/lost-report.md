# `floor` kept nothing of a run that failed

**How it showed.** One overloaded run ended with a violation, and nobody can say which: [overload.md](../overload.md) tells of the search for it. The violation itself is still not explained.

**Cause.** The floor wrote a report only if it was asked for one. It removed its own cluster, logs and all, before it had even checked the history.

**Fix.** The logs of the nodes, the janitors and the workers are copied to `$TMPDIR/farlist-failed-*` before the cluster goes. The report and the workload, with its seed, join them if the run fails.
The folder is removed only once the run has passed, or was refused or interrupted without a violation, so it also outlives a crash of the check. A report that was asked for is now written before the summary is printed.
`bench/overload.py` has `--runs`.

**Cost.** Every run copies its logs once. Failed runs leave folders, which nobody removes. If the floor's own process is killed while its cluster runs, the logs still go with the cluster.

**Tests.** `test_a_run_that_fails_keeps_*` and `test_a_run_that_passes_*`, in `tests/system/test_floor_damage.py`.
