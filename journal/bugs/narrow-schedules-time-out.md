# The narrow simulator's test ran out of time under the sanitizers

**How it showed.** CI found it. Run on 7119158 beside a load of 130 to 250 from other work, it failed in both sanitizers' stages. `sim_narrow` had reached ctest's limit of 1,500 s.
No schedule had failed.

**Cause.** Its 8,000 schedules ran on two threads, which takes 12 minutes even on a quiet machine. Half the speed was therefore enough to fail it.

**Fix.** It has a thread for each thousand schedules. The seeds, the limit and the demands are the same, and a schedule does not depend on the thread that runs it.

**Cost.** None. **Test.** None of its own, since only the time changes.
