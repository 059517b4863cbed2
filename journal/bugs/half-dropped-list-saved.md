# A dump kept half of a list that was being dropped

**Found by** a tester of the backups.

**How it showed.** `down --save` ran during a `drop`, which ended `unknown`. After `init --restore` the list had 4,246 of its 50,000 entries, and nobody finished the drop.

**Cause.** A dump has no place for a list's doom, and saved whatever the walk found.

**Fix.** After a list's last batch the dump reads its head again, and leaves out a list that is doomed by then. A look before the walk would miss a drop that begins during it.
Also, a reading now keeps its list from pass to pass. It used to open the name again, and could then have joined the beginning of a dropped list to the end of its namesake.

**Cost.** One more round trip for each list.

**Test.** `test_a_save_leaves_out_a_list_that_is_half_dropped`, which failed before.
