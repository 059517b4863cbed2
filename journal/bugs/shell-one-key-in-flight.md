# With `--in-flight`, updates of one key used up each other's deadlines

**Found by** a tester of the clients.

**How it showed.** Of 1,000 inserts and cancels of one key at a round trip of 1 ms, about 400 were `unavailable`, against P118.

**Cause.** The shell began all of them. The client makes the calls for one key in turn, and each deadline runs meanwhile.

**Fix.** The shell holds a command while four are in flight for its key. With one, an insert that is followed by its cancel would stop all overlap.
A tester of that fix saw such commands fail four at a time in an outage, and the rest take effect 20 deadlines late. So they now fail together, [as those do that wait for a slot](shell-races-as-an-outage-ends.md).

**Cost.** Later commands for other keys wait behind the held one. The library's own calls still have the known issue.

**Test.** `test_overlapping_updates_of_one_key_*` and `test_updates_of_one_key_fail_together_*`, which failed before.

**A second tester** found that any command's failure then failed those for a busy key of a healthy list. Only a failure for the same key counts now. `test_commands_for_a_healthy_key_*` failed before.
