# A forked child hung in `connect`

**How it showed.** A tester of the clients started Python's worker processes while two threads connected, on TCP. In 11 of 40 programs some child hung for ever in its own `connect`. It used no client of its parent's.

**Cause.** OpenSSL 3.0 has global locks, and no fork handlers. The child inherited a lock whose thread it did not have.

**Fix.** Every call of OpenSSL that may take one is made under a `NoFork`, for which a `fork()` in another thread waits. None is held while a thread waits for the network. No child hung in 1,000 such programs afterwards.

**Cost.** Two atomic steps for each piece that is encrypted or decrypted, and a `fork()` may wait for one call of OpenSSL.

**Not covered** are the application's own calls of OpenSSL, and the lock that OpenSSL takes for a moment when a thread ends.

**Test.** `test_a_child_can_connect_though_it_was_forked_*`, which failed before.
