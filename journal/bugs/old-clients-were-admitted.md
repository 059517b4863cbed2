# Clients of 0.3.0 were admitted beside newer ones

**How it showed.** Before any release, a tester ran a mover of 0.3.0 beside newer readers. 44 of 285 calls passed its order.

**Cause.** The fixes of moves and of tokens changed what clients must write, but no version. A cluster's settings had to name the program's own wire version, so raising that would have shut out the stored records of 0.3.0.

**Fix.** The wire's version is 13. The settings of a durable cluster may name 12 or later, and the nodes' handshake then refuses older programs.

**Cost.** None.

**Tests.** `test_the_folders_and_records_of_0_3_0_*` opens the stored cluster. `Handshake` and `test_last_release.py` show the refusals.
