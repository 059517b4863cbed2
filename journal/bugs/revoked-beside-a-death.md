# A home was made though a janitor had taken its only living region

**How it showed.** A tester of the etcd fixes paused a janitor whose proposal for a new home was on the way. One of that home's two machines died, and a drain filled the other,
where a second janitor took the reservation back. The proposal was then accepted, since the dead node was only silent. `status` showed a home out of reach, and once the node was started again,
a lost one, for good. No list needed that home, and no entry was lost.

**Cause.** The [earlier fix](two-janitors-and-a-slow-maker.md) let janitors take one of the two regions, and counted on the other. But a revocation did not stop the proposal, so the home
was born with one copy. Nor did the proposal stop a revocation: a janitor that had last looked before the home was made could still take a region that was not yet open.

**Fix.** The two exclude each other (R3). The directory reads a new home's revocation together with its donors, after the barrier, and declines the home if there is one. Later homes of the bundle
are declined with it, so there is no gap. A janitor records the revocation, raises the barrier, and frees the region only if the home then does not exist. The put has no more comparisons than before,
so the largest bundle still fits in a transaction of etcd.

Janitors still take only one of the two regions. To take both would be safe in a directory that never goes back in time, and would give one more region back.

**Cost.** One more key to read for each new home. Two more reads and a write for each revocation, and proposals that are on their way just then are checked again.
A slow maker's home is now declined, so its other region, and those of the later homes in its bundle, stay reserved until homes with those numbers are made, as if the maker had crashed.
No record has changed its form.

**Test.** `DirectoryTest.R3_A*` and `DirectoryTest.R3_NoRegion*` on both stores, and `Upkeep.R3_HomeIsNotMadeOnceItsOnlyLivingRegionIsRevoked` for the simulator's directory.
The tester's scene, with real processes and etcd, ended with a lost home before the fix and with none after it.
