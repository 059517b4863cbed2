# A client could not follow the era into a home that it had not heard of

**How it showed.** A fresh narrow schedule ended with "p14 is stuck in an insert". Home 0 had used up its eras, homes 1 to 7 were lost, and the era had gone on in home 8, which was made later.

**Cause.** A client learns of new homes from the era's word. This one knew eight homes, found no word in force among them, and took the era for lost. So it never learned of the homes that had free slots.

**Fix.** The minimum eras tell a client which home's word is in force. If that lies beyond the homes that it knows, `Eras::read` has the directory read again.

**Cost.** None outside that case.

**Test.** `EraWord.E7_ClientFollowsTheEraIntoAHomeThatItHasNotHeardOf` fails without the fix. The schedule's seed means something else now, so it was not replayed.
