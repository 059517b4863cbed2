# A node read its own mark in a data race

- **Found by** the system tests under the thread sanitizer.
- **Cause.** The server's thread changed the ledger by a plain store, while another thread of the node read it.
- **Fix.** The CAS verb, by which alone a ledger changes, stores atomically (e568d04).
- **Test.** The stage `tsan_system`.
