# `--fill-from` revived dropped lists

**Found by** a tester of the backups.

**How it showed.** After a loss that took some names, `dump --partial --fill-from` brought back every list that had been dropped since the earlier dump, even those for which the damaged cluster answered `no_such_list`.

**Cause.** Once any part of the catalogue was unreadable, every name counted as one that may exist.

**Fix.** The dump opens each name of the earlier dump that it has not found otherwise, and takes no list that is known to be gone. If the name's part of the catalogue is lost, nothing can tell, and the list is taken as before.

**Cost.** One lookup for each such name.

**Test.** `test_a_rescue_takes_no_list_that_is_known_to_be_dropped`, which failed before.
