# Two `init --restore` at once both failed

**Found by** a tester of the backups.

**How it showed.** Both exited with 2, and a third run said that the cluster was founded already. It let no client in.

**Cause.** One run was the last to set the phase, and the other the last to become the founder.

**Fix.** The founder sets the phase just before its mark, guarded by the same barrier. **Cost.** One more read of the settings.

**Test.** `test_of_two_restores_the_one_that_founds_the_cluster_goes_on`, which failed before.
