# `connect` gave the council one try, and blamed it for a lack of files

**How it showed.** On starved machines 2 of 11 floors never traded (K67). And a tester of the hosts' limits was told to wake machines by a client that was out of open files.

**Cause.** A hearing lasts 1.5 s, and its failure ended `connect`. A socket that cannot be opened counts as silence.

**Fix.** `connect` tries at least twice, and until its deadline or for 20 s, whichever is less. If it has no file to spare, it fails and says so. That holds for `status` too, which would have shown nodes as down.
A client that runs out later answers `unavailable`, which blames nobody, and its log names the cause.

**Cost.** Without a majority, `connect` takes that much longer to fail.

**Tests.** `test_a_client_connects_if_the_council_*`, which was an expected failure, and `test_a_client_that_is_out_of_files_*`, which failed before.
