# The tutorial's `disconnect` never gave up, and `match` hid a resting order

**How it showed.** A tester of the clients called `disconnect` after `down --save`, and read that `match` can raise after its insert.

**Cause.** The loop had no limit, and the error carried only the fills.

**Fix.** It gives up as `surely` does. Such an error carries the order's key as `resting`. That costs nothing.

**Test.** That code has gone, since the cluster now records the fills. `test_an_order_that_ends_early_*` checks its successor.
