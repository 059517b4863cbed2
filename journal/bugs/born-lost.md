# A home was born lost

**How it showed.** In one schedule of 30,000 the proposal of a new home was 1.4 s late, and both its machines died meanwhile, each while `status` showed every mirror. It was then counted as lost for good.

**Fix.** Rule R25. Two epochs for a new home, the first only to announce it, would have worked, at twice the writes. But the proof was there already: nothing can be claimed in a home before the era word counts it.
A repairer that finds all its memory gone now reads that word, and makes an uncounted home anew.

**What remained,** until [a later fix](unused-home-called-lost.md). The home was still declared lost if no two machines have a spare region, or the era word cannot be read in four tries. Waiting for either could put off the news of a true loss for ever.
It never held anything.

**Test.** `NewHome.IsNotBornLost`.
