# Reuse still stopped if no region at all was left for the era's home

**Found by** a tester of the operator's tools. [The first fix](era-home-without-mirror.md) only gave that home the last spare region.

**How it showed.** With no spare region the safe era stood still, and inserts would in time fail in every list, though their own homes had mirrors.

**Cause.** The era advances by a CAS, which a last copy did not take (V7). But the era needs no second copy: if its word is lost, the next home's takes over, and one that may be behind leaps (E7).

**Fix.** Rule R22 now lets a last copy advance the era, and the code that kept a region for it is gone. A fallback needs care, since a recall takes the word from the directory, and so do the recalls of other homes.
So beside a fallback the era advances only in an epoch whose record says so. The word then leaps at a recall, and other homes read it from the copy.

| option | why not |
| --- | --- |
| Take the mirror of another home | That home's lists would take no writes instead, and be at risk. |
| Pass the era on to the next home | It can never come back, and the homes run out. |
| Let every last copy advance it, without a record | Every recall would leap, so that `resolve` forgets, and wait for the era's home. On the last machine, long reads would expire for no gain. |

**Cost.** A new tag in a home's record, and one more epoch. If the era has run beside a fallback and the survivor then dies too, `resolve` answers `forgotten` for earlier updates,
and other fallbacks are recalled only once the era's home serves or is lost. The era's home no longer comes first when regions are short.

**Tests.** `EraWord.R22_*` and `BesideWholeHomes.R22_*`. `Fallback.R22_EraStandsOnTheLastMachine` holds what has not changed.
