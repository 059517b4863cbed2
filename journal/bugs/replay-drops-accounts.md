# `replay` dropped accounts, and endless input ended in `bad_alloc`

**How it showed.** A trace with a column `account` was replayed without a word, and its orders had none. A malformed trace of 85 MB took 710 MB. An endless line, or `/dev/zero` as a dump or a workload, used up all memory.

**Cause.** Any unknown column was ignored. The text was read whole and copied, and every row and key was kept in memory.

**Fix.** `account` is an optional column, and the others are named. The text is read in pieces of 1 MiB, which is also the longest line. Checked rows wait in a temporary file, since a bad row must be refused before any change.
A table of 2^20 buckets stands for the map of keys: rows of one bucket take turns, which keeps the order of each key. A pipe is first copied, up to 1 GiB, which refused `yes` in 1.1 s. Parsing that much would take minutes.
A dump from a pipe is read only while it begins like a dump, and a workload only up to 1 MiB.

**What remains.** A row still takes one byte of shared memory while it is replayed. An endless pipe that begins like a dump still fills memory. Of 68 ways to save or spoil a small trace, none was misread.

**Cost.** 64 bytes of disk for a row. Now and then a row waits for one of another key.

**Tests.** `Trace.HasAccounts*`, `Trace.IsTheSameWhereverItsPiecesEnd`, `Trace.WhatIsNoText*`, `test_orders_get_their_accounts_*` and `test_endless_and_long_input_*`. The last two failed before.
