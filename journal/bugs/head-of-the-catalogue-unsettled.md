# The sweep never settled a head of the catalogue

**What happened.** Fresh narrow seed 2157894275000015958 ended with the link of a head of the catalogue one version ahead on its mirror, a minute after the trouble. Both copies led to the same place, so no answer was wrong.

**Cause.** The sweep settles the links of the slots that are claimed, and those heads never are. A create or drop that stops halfway leaves a name's slot, whose search settles the head too. A client that stops while it uses up a version leaves nothing else to find.

**Fix.** With the first stripe of each of the first eight homes, the sweep reads that link on both copies, and settles it if they differ. That is two more words, and no further round trip.
The seed takes another course now, so it proves nothing. `Sweep.SettlesAHeadOfTheCatalogue*` fails without the fix.
