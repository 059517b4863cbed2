# Ctrl-C lost a fill of the tutorial's matcher

**Found by** a tester of the clients.

**How it showed.** In 39 of 40 interrupted sweeps, `error.fills` lacked one fill.

**Cause.** Python raises `KeyboardInterrupt` as soon as the take returns, before its result is stored.

**Fix.** `submit` puts Ctrl-C off until its order is complete. At first it then raised it even over an error, and a tester of the fix saw that hide a resting order. Now the error wins.

**Cost.** Beside a silent cluster, Ctrl-C waits until the call gives up.

**Test.** `test_the_tutorial_keeps_a_fill_that_ctrl_c_meets` and `test_ctrl_c_hides_no_resting_order_*`, which failed before.
