# A killed `recover` left homes stopped

**Found by** reading (K39), and then by a story that kills a run at each step.

**How it showed.** Calls on up to eight homes were `unavailable` until the next run.

**Cause.** A pair went from staying in one epoch straight to staying in the next. No renewal does that, so no client could finish it when only one of the two CASes had landed.

**Fix.** The pair is opened in that epoch first, and a copy that awaits its opening gets it before the pair stays. Every step is now one of a renewal (B2).

**Cost.** One more round trip for each home.

**Tests.** `Recover.RunThatIsKilledStopsNoHome`, which failed before. `Recover.OpenerThatHasPausedMakesNoSecondPair` wakes an opener and a failover at each step (K118), and found nothing.
