# A new list now and then missed its turn among the homes

**How it showed.** `Catalogue.ListsThatAreMadeOneAfterAnotherLiveInDifferentHomes` failed with seed 7, and with no other of the first 100.

**Cause.** From reading: the head's claim had one try in its home, and could lose the slot to a refill of the client's own stock. The head then came from the stock.

**Fix.** It has two tries.

**Cost.** A `create` whose home is nearly full takes one more round trip.

**Test.** That story, which passes with seed 7 now.
