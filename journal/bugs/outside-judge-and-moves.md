# The check from outside did not see that readers passed a moved order

**Found by** testers of the batches, whose scripts convicted a program that this check had passed.

**Cause.** Its judges knew keys, and not orders, so a key that a move had removed was excused. The game with fills had no moves, and the value in an answer `self` was not judged. No game was played in CI.

**Fix.** The game `quotes` follows each order by its id through moves and batches. No take, sweep, `first`, post or clear may pass an order that lay before its answer at each key that it can have had. Every key and value in an answer must have been true during the call. The traders' judge checks the value of `self` too.

**Cost.** Up to 20 s of CI.

**Test.** `tests/outside/test_quotes.py` plays it without faults. In 20 s it convicted 0.3.0 of passing orders in 36 takes, 8 sweeps, 8 firsts and 15 clears, and of two values that never were. With the fix of moves it passed seven of seven runs, and one through 15 faults on shared memory, with 19,000 moves. `test_games.py` has a transcript for each complaint.
