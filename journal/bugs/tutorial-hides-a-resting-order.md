# The tutorial did not name an order that might rest

**Found by** a tester of the clients, as a lead.

**How it showed.** If the insert of an order's rest stayed in doubt, the error had no `resting`, so a caller could submit that rest twice. And `surely` never gave up a call whose every try ended `not_done`.

**Cause.** The insert stood before the `try`, and only `Unavailable` looked at the time.

**Fix.** Every error names the order, unless the insert is known to have failed. `surely` looks at the time after `NotDone` too. And it keeps the doubt if `resolve` says `Lost`, which reads as if nothing had changed. That costs nothing.

**Test.** That code has gone, since the cluster now records the fills. `test_an_order_that_ends_early_*` checks its successor.
