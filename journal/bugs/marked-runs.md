# A long run of marked entries stopped every walk

**How it showed.** 600 entries in a row were marked and had no hints, as a client leaves them that dies in a mass cancel. On the last machine, every walk, `first` and
`find` past them by a client with round trips of 20 ms was `unavailable`. With two machines, eleven walks in a row failed while no sweep came by.

**Cause.** Such a run is passed one link in a round trip. Searches unlink it as they go, but a walk did not, and on the last machine nobody can write.

**Fix.** After 16 round trips, a reader that keeps coming to a home without a mirror *trawls* it: it reads all its slots in one round trip, and uses those that validate
themselves, as it would a hint (`list/trawl.h`). Where homes take writes, a batch that runs out of time among marked entries leaves a search behind, which unlinks them.

**Cost.** A trawl reads two thirds of a region, so usually 0.7 MiB. A client has at most eight open. Marked fans are still passed one by one, and so is a run that has only an entry or two in each home.
A search first looks through the empty leaves of the run, so with round trips of 20 ms or more one `find` in 500 was still `unavailable`.

**Tests.** `MarkedRun.*`. All three failed without the fix.
