# A global client's call after `main` crashed if etcd wanted TLS

**How it showed.** A tester of [another fix](certificates-read-again.md) made a call from a global object's destructor. It ended with SIGSEGV in 13 of 13 runs, and did so before that fix too.

**Cause.** [OpenSSL had ended](programs-that-never-end.md). A connection in use checked for that, but a new one did not.

**Fix.** A new one checks too, and fails. That costs nothing.

**Test.** `TlsStrangerTest.ConnectionFailsOnceOpenSslHasEnded`, which failed before.
