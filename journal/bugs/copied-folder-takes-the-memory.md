# `up` or `down` in a copy of a cluster's folder destroyed the original

**How it showed.** A tester of the operator's tools copied the folder of a running cluster, and then restarted the original's processes one at a time. `up` or `down` in the copy exited with 0, and the original could no longer be
read by a new client, nor dumped. It was the same at once if the copy's files in `processes/` were removed, as the refusal advised. That happened in five runs of five.

**Cause.** Once a folder named no living process, its files in /dev/shm were removed. Nothing tied those to one folder, and the embedded directory is among them.

**Fix.** `up` records the device and inode of `shm-name`, beside the files in /dev/shm. A folder in which those differ is a copy. It is cleared with a warning, and those files stay.
A first fix kept that record in `processes/`, and a tester of it lost the cluster again by emptying that folder. Its warning was not shown either.
The second took a record that it could not read for none, and the next tester's root destroyed a user's cluster from a copy. Now only an absent record counts as none, and a third tester found no way round that.

**Cost.** One more file in /dev/shm. A folder that has been moved to another file system counts as a copy, so its files in /dev/shm must be removed by hand. A cluster that an earlier version made has no such record, and an earlier version's `down` leaves it behind.
`restart` in a copy still starts a process of the original, which only `down` in that copy ends.

**Test.** `test_a_copy_that_names_no_living_process_*` and `test_roots_copy_*`, which failed before.
