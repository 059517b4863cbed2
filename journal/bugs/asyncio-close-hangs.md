# An asyncio gateway hung as it exited

**How it showed.** A tester of the clients sent SIGTERM to gateways whose handler calls `sys.exit`. 17 of 150 never ended.

**Cause.** The handler's exception struck after the native poll had given up its replies, so `close` waited for them for ever.

**Fix.** The native connection keeps a reply until Python has delivered it, and an interrupted poll is repeated. `close` asks the connection what is open.
With that alone 14 of 250 still hung: the exception struck while asyncio was queueing a task's waking, and such a task cannot be cancelled. So cancelling the future now wakes it.
A first try overrode `add_done_callback`, where the exception then struck in 4 of 200. The program's own futures, and those of calls that wait behind a long batch, keep asyncio's weakness.

**Cost.** Two more native calls for each reply. The rows of a batch are freed only once all are copied.

**Test.** `test_an_exception_from_a_signal_*` and `test_a_call_can_be_cancelled_though_*`.
