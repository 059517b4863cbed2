# Another user could keep a durable node from starting

**Found by** the tester of guards and other users.

**How it showed.** A data folder had mode 755, as after `mkdir` or on a mount point. Another user ran `flock FOLDER sleep 1d`. After its next restart the node kept exiting with "another process is using".

**Cause.** `open_drive` locked the folder itself, which takes only the right to read it.

**Fix.** `FolderLock` locks a private file in the folder. A local cluster's folder was already locked so, and both now share the code.

**Cost.** The folder has the file `.farlist-lock`. That stays for as long as there is a log, since a tester found that a disk without free inodes otherwise kept the node from starting. A node of 0.3.0 does not know that lock, so it must have ended before a later one is given its folder.

**Test.** `DataFolder.IsNotKeptFromItsOwnerByALockOnTheFolderItself`, and `test_a_start_after_a_stop_needs_no_new_file`.
