# A limit on the size of files left the cluster closed

**How it showed.** A tester of the dumps ran `down --save` under `ulimit -f`. It died, and the cluster stayed closed.

**Cause.** SIGXFSZ killed it before it could reopen the cluster.

**Fix.** None yet, and `down --undo` opens the cluster. Ignoring the signal in `down` mends it, and was tried. It was taken out again, since fault tests use that very signal to kill a save at its write. They need another way first.

**Test.** `test_a_limit_on_the_size_of_files_does_not_kill_a_save`, which is expected to fail.
