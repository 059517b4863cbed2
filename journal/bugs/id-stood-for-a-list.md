# An id stood for a list, without its birth or its cluster

**Found by.** The testers of progress, and of the other testers' leads.

**How it showed.** A new list answered `lost` to the gateway of a closed list that had had its id. After a restore, up to 17 of 5,000 `List` values of the last cluster traded in another book.

**Cause.** `Closer` remembered by id alone. Births came from generations and eras, which begin alike in every cluster. Until the first drop `Sightings` vouched for any birth, and a cancel by handle never asked it.

**Fix.** `Closer` keeps the birth, and reads the head before it refuses. A head bears 29 bits of its cluster's id, which shift its birth, so births within one cluster differ as surely as before.
Every list needs one sighting, also for a handle. What else is kept by id is only hints.

**Cost.** A lookup in a hash map for each call. A cancel by handle takes one more round trip if its client has no sighting of the list.

**Test.** `LostList.H8_NextListWithTheIdOfAClosedOneIsOpen`, `Doom.X1_*`, `Doom.X2_*`.
