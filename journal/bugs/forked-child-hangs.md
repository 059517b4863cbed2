# A forked child hung in `connect`

**How it showed.** A tester of the clients started Python's worker processes while two threads connected, on TCP. In 11 of 40 programs some child hung for ever in its own `connect`. It used no client of its parent's.

**Cause.** OpenSSL 3.0 has global locks, and no fork handlers. The child inherited a lock whose thread it did not have.

**Fix.** Every call of OpenSSL that may take one is made under a `NoFork`, for which a `fork()` in another thread waits. None is held while a thread waits for the network. No child hung in 1,000 such programs afterwards.

**Cost.** Two atomic steps for each piece that is encrypted or decrypted, and a `fork()` may wait for one call of OpenSSL.

**Test.** `test_a_child_can_connect_though_it_was_forked_*`, which failed before.

**A tester of the fix** forked 12,000 more children, and held threads inside two other locks with a debugger. One guards what the process has seen of etcd, and is now under a `NoFork` too. `SharedSightings.*` failed before.

## What remains

The other is the lock of glibc's resolver. A `NoFork` there would let a slow name server hold up the `fork()`, and so every thread that encrypts. `test_a_child_can_connect_though_a_thread_was_resolving_*` is expected to fail.

By reading, these are not covered either: the application's own calls of OpenSSL, the lock that OpenSSL takes for a moment when a thread ends, and a `fork()` in a signal handler that interrupts a `NoFork`, which waits for ever.
A `fork()` also waits while etcd's certificates are read from their files.
