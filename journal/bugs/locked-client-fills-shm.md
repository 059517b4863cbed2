# A client that called `mlockall` took 1 GiB of /dev/shm for good

**How it showed.** A tester of stress ran one such client. It left /dev/shm full, and new clients were refused.

**Cause.** The embedded directory is a sparse file that was mapped whole, and locking fills every hole that can be accessed.

**Fix.** Only the part that has records is accessible, so it does not matter whether the program locks before or after it connects. Other shared files are unlocked before they become accessible.

**Cost.** A lock after connecting still fills the header of the segment, and the 8 MiB of that client.

**Test.** `test_a_client_that_locks_its_memory_*`.
