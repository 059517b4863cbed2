# A repairer that paused while etcd went back brought a stale copy back

**The [witnesses](../witnesses.md) have since closed this, and replaced the fix below.** Where this page says that nobody can tell, it was wrong.

**How it showed.** A tester of the core staged what [an earlier reading](old-etcd-believed.md) had only suspected. A repairer sealed and copied one copy of a home, and was paused before its proposal landed. A rival repaired
the home from the other copy, and gateways traded. Then etcd came back with an old disk, and the repairer went on. Up to 22 of 300 lists lost an acknowledged insert and got a cancelled entry back, for good,
although everybody reached every node. On three machines it happened to a janitor that was paused, or only cut off, in a renewal: up to 54 lists were wrong, and 42 more said `lost`.

**Cause.** R20 looked at the fence keys before the proposal, and only for later epochs. The old directory accepted a second placement for the same epoch, and its stale copy was opened. The next repair went on
from that copy, since the directory had now "reached" the epoch of the true ones. A janitor could also have freed those.

**Fix.** Rule R21. A copy that the record of its own epoch does not name is evidence against the directory, as a later one is, and is never freed. The first opener of an epoch looks for one after the directory has
accepted its placement, unless both old copies answer and are unsealed. It also frees rivals' reservations and standbys first, against an opener who pauses in its turn.

**Cost.** No format changes. The slow path reads all fence keys twice, and not once, while its home is sealed. A home with two placements is `unavailable` in the old state. If a copy of each has been opened,
the slow path cannot repair it in either.

**What remains** is [the known issue](old-etcd-believed.md#what-is-left): a repairer in the old state that reaches none of the regions of the other placement sees nothing of it. That is so for a placement
with one copy whenever that copy is silent, whether or not it has been opened yet.

The tester's script now runs out of time, since it walks 300 lists that may each take a deadline. A copy of it that gives up after eight errors passed in four variants: with a janitor, with a shell, on three machines, and with a cut.
With the true disk back all lists were right, and all homes had their mirrors.

**Tests.** `TwoPlacementsOfAnEpoch.R21_*` and `RenewalAndRepairOfAnEpoch.R21_*`. Each fails without its part of the fix.

## What a tester of the fix found

- **New homes were exempt.** A janitor that was paused while it made homes opened empty twins of a rival's, and sound lists were `lost` or `no_such_list`. Now each bundle of new homes has its look for rivals,
  at the founding too. That costs one reading of all fence keys for a bundle. `Epochs.R21_Twin*` shows it.
- **A sealed copy hid the fork,** since its fence key names no partner. A stale copy was opened beside it, and the next repair made a pair of the two. Now the opening writes a hash of both sites into the note in each header, and
  a later opener compares that. So the layout version is 13. The hash has 15 bits: if the two placements also agree in their standby and nonce, one such case in 32,768 would pass. `TwoPlacementsOfAnEpoch.R21_Sealed*` shows it.

That tester also read that the look for rivals left out every suspected node, and an opener that has paused still suspects the very node from which its rival went on. It now asks all but those that
it has found silent just before. `TwoPlacementsOfAnEpoch.R21_OldSuspicion*` failed without that.

The tester measured the cost on a crowded machine: the median repair by the slow path took 15 ms and not 13 with 224 homes, and 18 and not 11 with 1,344.

**A second tester** found that a merge has no new region for a rival to free. Its opener was paused, and later opened a whole stale pair: 4 of 100 acknowledged inserts were lost. Then the look was made to free the copies too, those of the epoch before
that the placement does not name, as a janitor would moments later. That costs a round trip for each that answers. `TwoPlacementsOfAnEpoch.R21_PausedOpener*` shows it.

That change brought [a new bug](openers-free-each-others-copies.md), and those copies are now only set aside.

That tester's foundings took 9.4 s and not 7.3 for 4,779 homes, and after a killed founder 12 s and not 8 for 1,195. Its leads showed [three more ways](rivals-that-fence-keys-hide.md) to hide a rival.

## What remains

- **Two placements whose openers reach none of each other's regions can both be opened.** The first opener looks, and pauses. The directory forgets its placement. The rival reaches neither of its regions, so it takes none away. No process then
  has reached a region of both, and the directory was all that could keep them apart. Another look would only move the moment at which the pause does harm. To refuse would mean that no home is opened while two nodes are silent.
  A node of which the opener has never heard counts as out of its reach, and so does one that it suspected just before a pause. `TwoPlacementsOfAnEpoch.DISABLED_PausedOpener*` shows it.
- **A home of which a copy of each placement has been opened gets no repair,** whichever state the directory is in. Often neither copy has served, since its partner was taken away first. But that looks just like a pair that has served
  and then lost a node, so to free either could lose data. `TwoPlacementsOfAnEpoch.DISABLED_HomeIsRepaired*` shows it.
