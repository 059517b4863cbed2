# A full or closed stderr left the cluster closed, and ended `metrics`

**Found by** a tester of the backups, and one of the servers under stress.

**How it showed.** `down --save` had its log on the full disk that it was to save to. It ended just after it had begun to keep clients out, and did not reopen the cluster.
`metrics` aborted at the first failed scrape if its stderr was a full disk or a closed pipe, and hung on a full pipe.

**Cause.** `fmt::print` throws if it cannot write, waits for as long as a pipe is full, and raises SIGPIPE on a closed one.

**Fix.** Remarks, progress, cautions and a command's error go through `write_or_drop`, which does none of these. `metrics` uses the log, as the other servers do. `down` prints to stdout only once the cluster is gone.
A command's results are still waited for, and a failure to write them is still an error. If another process fills a shared pipe between the poll and the write, that write waits too.

**Cost.** A remark is dropped if stderr has had no room for 100 ms, and an error after 5 s.

**Tests.** `test_broken_streams.py`. All nine cases failed before.

**What remains.** The floor's own progress lines still wait for a full pipe. Dropping them was tried, and lost the complaint of a list's reader that `test_a_list_that_ends_its_reader_*` waits for.
