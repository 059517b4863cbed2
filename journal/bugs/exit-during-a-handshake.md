# A program could crash as it exited, if etcd wanted TLS

**How it showed.** A tester of [the fix before](call-after-main-crashes.md) restarted etcd, made one call with a global client, and returned from `main`. That ended with SIGSEGV in 98 of 120 runs, and as often on older code.

**Cause.** The directory's thread was opening a connection while the exit freed OpenSSL's globals. It had checked that OpenSSL was running, but only beforehand.

**Fix.** The directory calls OpenSSL only while it holds an `OpenSslUse`. An exit refuses new ones, and waits for those that exist, before OpenSSL cleans up.

**Cost.** An exit may wait for one step of a handshake, and for 10 s if a certificate's file does not open. An exit handler that was registered before the first connection
cannot reach such an etcd, even if the application keeps OpenSSL alive.

**Test.** `TlsSettings.ProcessMayExitWhileOtherThreadsLoadThem`, which failed before. The tester's case then crashed in none of 60 runs, and another tester could not break the fix.
