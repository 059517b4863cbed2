# A late copy overwrote the note of an opened home, which then stayed sealed

**How it showed.** The standing campaign found a walk that was stuck for good, with seed 3836774835000103471, about 100,000 schedules after [null repairs began to compare notes](rivals-that-fence-keys-hide.md).

**Cause.** Two repairers merged one home. One opened it, by a chain that writes the note and then changes the fence key. The other's copy of the header landed between those two verbs. So the open copy had the note of the epoch before.
When it was sealed later, the null repair took it for a rival's. By reading, the same could already keep a copy from being opened beside a sealed one, or hide a home's standby from its clients.
A tester read that today's nodes serve each chain whole, so it may take a fabric that interleaves them, as the simulator's does.

**Fix.** Copying leaves the note alone, so only openers write it in a copy. They all write the same word.

**Cost.** One more verb for each region that is copied.

**Test.** `Epochs.R21_LateCopyLeavesTheNoteAlone`, which failed before. It copies over a note that is already there, and does not interleave the chains.
