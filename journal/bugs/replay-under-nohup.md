# A hangup ended `replay` under `nohup`

**How it showed.** A second tester of the clients sent SIGHUP, and it exited with a part done.

**Cause.** `replay` and `floor` caught SIGHUP even if it was ignored.

**Fix.** An ignored SIGHUP stays ignored.

**Cost.** None.

**Test.** `test_replay_under_nohup_outlasts_a_hangup`.
