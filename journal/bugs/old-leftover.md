# A leftover janitor of an earlier version declared the homes of the upgraded cluster lost

**How it showed.** A tester of the operator's tools upgraded from 3f60caa as the documents say: dump, stop, delete the keys, found anew under the same name, restore.
One old janitor was overlooked. After the first drain or restart of a node, it declared up to 68 homes lost, all of whose copies were there.

**Cause.** As in [name-reused](name-reused.md). That fix, R13, is in the writer, and the old program does not have it. It checks versions only when it connects.
The new records had the same keys, and it could decode them.

**Fix.** The records are now under `nodes/` and `homes/`, where the old program never looks. `settings` stays, so that it still refuses to connect.
To make the records undecodable would not have done, since it also writes placements without reading them first. Later programs all keep R13, so the keys need not move again.

**Cost.** A change of format: the layout version is 10, and a cluster of layout 9 must be dumped and restored. A leftover may litter the old keys, which nobody reads.

**Test.** `DirectoryTest.R13_NoRecordIsWhereAProgramWithoutTheGuardLooks`, on both stores. CI does not build the old program. With the real one, the case was repeated by hand.
