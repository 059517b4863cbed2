# An asyncio gateway hung as it exited

**How it showed.** A tester of the clients sent SIGTERM to gateways whose handler calls `sys.exit`. 17 of 150 never ended.

**Cause.** The handler's exception struck after the native poll had given up its replies, so `close` waited for them for ever.

**Fix.** The native connection keeps a reply until Python has delivered it, and an interrupted poll is repeated. `close` asks the connection what is open.

**Cost.** Two more native calls for each reply. The rows of a batch are freed only once all are copied.

**Test.** `test_an_exception_from_a_signal_*`.
