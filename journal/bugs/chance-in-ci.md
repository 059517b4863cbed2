# The same code got different verdicts from CI

**How it showed.** CI refused three of four submissions, and a review of it expected half of all runs to fail.

**Causes, and what was done.**

| cause | change |
| --- | --- |
| The simulators, the checks from outside, the fuzzers and three unit tests drew their seeds anew in each run. So a run could fail after the same commit had passed, and a second run could hide a failure. | `tests/with_seed.sh` hashes the sources that ninja says the program was built from. A change to any of them gives as many fresh schedules as before, and no other change does. |
| The timed stages counted 32 cores, and were then confined to 12. Eight clusters ran there beside 32 unit tests. | They get half of the cores. Each lane has its own, and counts those. A cluster gets two, on which the tests must pass anyway. |
| Clusters that ran side by side could take each other's ports. | Each worker of the system tests, and each check from outside, has a network namespace of its own where it may make one. |
| The test `sim` demanded every rare event of 2,000 schedules. The answer `full` comes in one of 1,500, so one change of timing in four failed it. | It runs 16,000, and makes the demand of those. Sanitized builds run as many as before, without the demand. |
| Three tests got three tries, and four scenes were set anew without end, if the product's answers showed that no name had outlived a loss. | `tests/system/whereabouts.py` chooses the doomed nodes from the real placement, and says which lists must still be usable, which is now asserted. A cluster is made anew only if no choice has the scene, before any fault: never in 100 trials. |
| A failed system test's logs were lost with CI's folder. | Its report has the end of each. |

No test runs fewer schedules, and no other limit, workload or assertion has changed. Real processes still have timings of their own, so a seed fixes only their faults.

**Cost.** The compilers and simulators have 16 of 32 cores while the timed stages run, and not 20. Tests with a seed need a build by ninja, which all presets use.

**Test.** `tests/tools/test_with_seed.py`.
