# `check` called memory leaked that nobody had swept yet

**Found by** a tester of the admitted bugs.

**How it showed.** Without a janitor, four killed shells gave about 200 flaws, which a janitor then cleared.

**Cause.** `check` waited by the clock, while no era passed and nobody swept.

**Fix.** If all flaws are of the kinds that a dead client leaves, and too few eras have passed for a sweep, `check` waits for more. If they stand still, it says that it cannot tell, and exits with 3.
A sweep that lags under overload while the eras keep their pace can still be taken for a leak.

**Cost.** Without a janitor, a real leak gives 3 too, and so does a link that differs between its copies.

**Test.** `AuditTest.AFanIsLeakedOnlyOnceErasHavePassed`, `AuditTest.DamageIsNotLeftToTheUpkeep`, and `test_what_a_dead_client_has_left_is_no_leak_before_anybody_has_swept` in `tests/system/test_true_reports.py`.
