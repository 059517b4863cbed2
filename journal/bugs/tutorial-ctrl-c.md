# Ctrl-C lost a fill of the tutorial's matcher

**Found by** a tester of the clients.

**How it showed.** In 39 of 40 interrupted sweeps, `error.fills` lacked one fill.

**Cause.** Python raises `KeyboardInterrupt` as soon as the take returns, before its result is stored.

**Fix.** `submit` puts Ctrl-C off until its order is complete. At first it then raised it even over an error, and a tester of the fix saw that hide a resting order. Now the error wins.

**Cost.** Beside a silent cluster, Ctrl-C waits until the call gives up.

**Test.** That code has gone, since the cluster now records the fills. `test_an_order_that_ends_early_*` checks its successor.
