# A program could hang as it ended

**How it showed.** A tester of the clients found two ways. A global `Client` on TCP spun for a deadline and a half after `main`, on a healthy cluster. And a Python program with an infinite deadline never
exited once the cluster took no writes.

**Cause.** A client settles when it is destroyed, and that wait was bounded only by its deadline. [OpenSSL ends](../tls.md) before a global client does, so that one could send nothing.

**Fix.** `settle` takes a deadline as 20 s at most, and does not wait at all once its transport has shut down.

**Cost.** A client with a longer deadline may leave more to the sweep.

**What remains.** A global client on TCP still cannot settle after `main`, and the sweep does its work. To start OpenSSL as the library is loaded would put the two in order, but would take from
the application its choice of OpenSSL's allocator and clean-up. Call `settle` before `main` returns.

**Tests.** `GlobalClientOnTcp.LetsItsProgramEnd` and `Deadline.D3_SettleEndsThoughCallsMayTakeForEver`. Both failed before. `GlobalClientOnTcp.DISABLED_*` shows what remains.
