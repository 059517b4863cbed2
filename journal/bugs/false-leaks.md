# `check` called memory leaked that nobody had swept yet

**Found by** a tester of the admitted bugs.

**How it showed.** Without a janitor, four killed shells gave about 200 flaws, which a janitor then cleared.

**Cause.** `check` waited by the clock, while no era passed and nobody swept.

**Fix.** If all flaws are of the kinds that a dead client leaves, and too few eras have passed for a sweep, `check` waits for more. If they stand still, it says that it cannot tell, and exits with 3.
A sweep that lags under overload while the eras keep their pace can still be taken for a leak.

**Cost.** Without a janitor, a real leak gives 3 too.

**Copies that differ.** At first every link that differed between its copies gave 3 as well, where 1 is promised. A tester of `recover` read that. Giving 1 for all of them brought the false alarm back
in 7 runs of 8, since killed shells leave changes half done. Now links that are more than one change apart (V1) give 1, as does an unmarked entry that its mirror lacks, and unswept blocks are not listed beside them.
A wrong link that is within one version of the other still gives 3 without a janitor. To tell it, `check` could finish half-done changes as a reader does, which is untried.

**Test.** `AuditTest.AFanIsLeakedOnlyOnceErasHavePassed`, `AuditTest.DamageIsNotLeftToTheUpkeep`, `AuditTest.LinksTwoChangesApartAreNotLeftToTheUpkeep`, and `test_what_a_dead_client_has_left_is_no_leak_before_anybody_has_swept` in `tests/system/test_true_reports.py`.
