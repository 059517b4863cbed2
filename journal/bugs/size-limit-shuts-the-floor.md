# A limit on the size of files left the cluster closed

**How it showed.** A tester of the dumps ran `down --save` under `ulimit -f`. It died, and the cluster stayed closed.

**Cause.** SIGXFSZ killed it before it could reopen the cluster.

**Fix.** A save ignores that signal, so the write fails as on a full disk. Besides, a cluster that is saved and not yet removed now advises `down --save` first.

**Cost.** None. Tests that had the signal kill a save now preload a library that keeps it from being ignored, so the save dies at the same write.

**Test.** `test_a_limit_on_the_size_of_files_does_not_kill_a_save`.
