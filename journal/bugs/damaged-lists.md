# A damaged list ended every process that met it

**How it showed.** An operator ran `accept --last-copy` on copies that were out of date. Then 10 of 408 walks ended their client with
"farlist bug at search.cc:124". With links forged into a circle, a search or a walk never returned from `poll`, and a walk showed entries twice.
A link to no slot at all made the client send a malformed message.

**Cause.** Searches and walks took a wrong link for a bug of ours, and asserted. They did not check the order of keys at all, and they
follow links among their copies without a round trip, so no deadline ended a circle.

**Fix.** Rule H5. Whoever follows a link checks its target's place, owner and key, and counts its steps. The call then answers `lost` and logs an error.
A walk does so at once, even if its batch has entries, since the next batch might begin beyond the damage. The cancel of an entry whose slot is retired already no longer aborts either. The simulator fails any
story or schedule in which a task finds damage, also in the background, so our own bugs are noticed as they were.

**Cost.** A few comparisons for each link. The list is not mended, and a link that only skips entries is not noticed.

**Tests.** `Damage.H5_*` forges ten kinds of damage, and `StaleCopies.H5_*` sets homes back under load. All eleven failed without the fix: four aborted, and five hung.
`test_floor_damage.py` used to demand those crashes and hangs, and now demands that the floor names the list without any.

**A second reading** found no sound list that is called damaged, and no update that is answered `lost` after it was made. But the floor's handling of a reader that crashes or hangs had lost its test.
`test_a_list_that_ends_its_reader_*` now shows both.
