# A stand-in never found the new home in which the era was to go on

**How it showed.** The standing campaign found a leaked slot, with seed 3766077053000005876 at 996659a. No answer was wrong.

**Cause.** Home 0 had used up its eras, and all others were lost. The janitor made a new home, and paused before it had advanced that home's word. So [no minimum era told](era-in-an-unknown-home.md) the other clients of it.
They read the directory again only if every home was lost, and so nobody did the upkeep. Outside the simulator, a word lasts for 174 years or 4,096 leaps.

**Fix.** Whoever would do the upkeep, and finds no word in force, reads the directory again.

**Cost.** None outside that case. In it, each client reads the directory about five times a second. A tester of the fix ran 13 scenes of lost homes, and found no stall that the code before lacked.

**Test.** `EraWord.E7_StandInLooksForANewHome*` failed before, and the seed now passes.
