# The simulator did not link with `FARLIST_UNITY=OFF`

**How it showed.** `story_test` had an undefined reference to `Caller::end<Taken>`.

**Cause.** `caller.cc` defines that template, and `caller_matching.cc` uses it. That works only while the two are compiled as one unit.

**Fix.** `caller.cc` instantiates it for the two types. That costs nothing.

**Test.** CI has none, since it links only builds in units. `FARLIST_UNITY=OFF ./run test` shows it. After the fix, all default targets of the preset `release` linked without units.
