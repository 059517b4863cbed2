# The tutorial's matcher lost fills

**How it showed.** A tester of the clients kept memory full. 2,720 shares left the book, and the buyer heard of 1,300.

**Cause.** `submit` gathered its fills in a local list, which any later error threw away.

**Fix.** `match` yields each fill as it happens, and an error from `submit` carries the fills. The gateways in `examples/` now resolve an update in doubt, where one advised repeating it.

**Cost.** None.

**Test.** That code has gone, since the cluster now records the fills. `test_an_order_that_ends_early_*` checks its successor.
