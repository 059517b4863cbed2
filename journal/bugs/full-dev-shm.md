# A full /dev/shm killed janitors and clients

**How it showed.** Another program filled `/dev/shm`, and then a node of a local cluster died. Both janitors and a trader died too, the trader of SIGBUS.

**Cause.** The embedded directory is a sparse file in `/dev/shm`. A repair appended a record by storing into a hole, for which there was no memory.

**Fix.** A put has the kernel back the pages first, and fails if it cannot. The repair is repeated, as when etcd is away. A put claims its place in the file
only afterwards, so those that fail do not use the file up. Kernels before 5.14 take another call for this, which no test runs.

**Cost.** One system call for each put. Repairs that need the directory wait until there is room.

**Test.** `EmbeddedStore.AFullFileSystemFailsAPutUntilThereIsRoomAgain` died of SIGBUS without the fix. It needs root.
