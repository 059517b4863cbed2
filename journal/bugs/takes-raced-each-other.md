# One client's takes started a retry storm

**Found by.** A tester of the core's updates.

**How it showed.** After one stop of 1.5 s, 46 to 99% of a lone gateway's takes were `unavailable` for as long as orders came. Of 1,000 takes made at once, 888 failed.

**Cause.** All of a client's takes raced for the first entry, so N of them lost N²/2 CASes, and the backlog never shrank.

**Fix.** Those that have lost a race stand in one line for each list (O3). [A line for all takes](takes-waited-in-line.md) was tried first. Takes of different clients still race, but a backlog no longer adds lasting rivals.

**Cost.** A client makes one take of a list in three round trips at best.

**Test.** `InOrder.O3_ThousandTakesAtOnceLoseFewRaces`.
