# A secret that nobody needed left the floor shut

**Who found it.** A tester of the backups, in a fix that had not been released.

**How it showed.** `down --save --secret-file FILE` failed after it had closed the cluster, if `$FARLIST_SECRET_FILE` named a file that was not there.

**Cause.** To name the cause of a bad secret, opening a store had begun to fail on one. Steps that never ask the council open theirs without the option.

**Fix.** The store keeps the failure, and gives it only when it must ask the council.

**Cost.** None.

**Test.** `test_the_option_overrides_a_variable_that_names_no_secret`.
