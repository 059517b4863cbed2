# Ctrl-C or a cancelled task lost listings, fills and doubts

**Found by** a tester of the bindings.

**How it showed.** After Ctrl-C, a clear had cancelled 50,000 orders and listed none. A sweep's fills, a take's result, the errors of calls in bulk and the doubt of an `Unknown` went the same way, also when an asyncio task was cancelled. The shell died amid a clear or a sweep.

**Cause.** Python runs a signal's handler as the native call returns, and its exception took the place of the reply. The client for asyncio dropped the reply of a cancelled call.

**Fix.** Native code, in which no handler runs, puts the replies into the call's *receipt*, and a listing into the caller's list. The exception that ends the call gets that receipt and a sweep's `fills`, and `resolve` takes it as it takes an `Unknown`.
A cancelled sweep or listing first goes on to its end. Other calls do not, so that timeouts stay prompt. The shell answers the updates that it has begun before it ends by SIGINT.

Blocking the signal would not do, since another thread then takes it, and the handler runs all the same.

**Cost.** A small object for each call. A cancelled sweep or listing, and Ctrl-C in the shell, take as long as the call does, unless they are repeated.

**What is left.** A signal can also strike in the caller's own code, between the return and the use of a result. `resolve` then raises `Invalid`. The shell still ends at once by SIGTERM.

**A tester of the fix** found these gaps:

- `resolve` followed an exception's context, and so told of an earlier call. It now follows only causes.
- A `resolve` that ended `Unavailable` had fills, which its repetition told again.
- `gather` raises one child's CancelledError for all, and `wait_for` before 3.12 drops its child's. `_cancels.py` links those as asyncio cancels the calls, and `resolve` raises `Incomplete` for several. What `gather`'s children had already returned is lost by asyncio itself.
- `timeout -s INT` signals twice, which the shell took for two Ctrl-Cs. A second signal now counts only after 200 ms. No test can keep to that on crowded cores, so only the tester's script shows it.

**Test.** `test_interrupted_calls.py`, which strikes once and twice at every point of each kind of call where a handler can run. It failed before.
