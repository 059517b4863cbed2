# The tutorial's matcher lost fills

**How it showed.** A tester of the clients kept memory full. 2,720 shares left the book, and the buyer heard of 1,300.

**Cause.** `submit` gathered its fills in a local list, which any later error threw away.

**Fix.** `match` yields each fill as it happens, and an error from `submit` carries the fills. The gateways in `examples/` now resolve an update in doubt, where one advised repeating it.

**Cost.** None.

**Test.** `test_the_tutorial_gives_the_fills_that_came_before_an_error`.
