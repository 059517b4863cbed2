# The tutorial's `disconnect` never gave up, and `match` hid a resting order

**How it showed.** A tester of the clients called `disconnect` after `down --save`, and read that `match` can raise after its insert.

**Cause.** The loop had no limit, and the error carried only the fills.

**Fix.** It gives up as `surely` does. Such an error carries the order's key as `resting`. That costs nothing.

**Test.** `test_the_tutorial_gives_up_a_disconnect_*`, which failed before.
