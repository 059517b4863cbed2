# A stalled writer replaced the file of a later `down --save`

**Found by** a tester of the backups.

**How it showed.** A regular dump, or a save that was then undone, stalled while it wrote. A later `down --save` to the same file succeeded. The first command woke and put its older lists there, so acknowledged inserts were lost and cancelled orders came back.

**Cause.** The draft was renamed whatever the path held by then.

**Fix.** Rule Q9, in `WatchedPath`. A writer notes the file before it reads the lists, and looks again before it renames. It could still stall between the two, so each writer first removes the drafts that were there before its own, whose renames then fail.
A lock would have let a stalled dump keep the operator from saving. A save whose cluster is still closed has the newest lists, so it writes again if a dump gets in between.
Likewise `--restore` lets no client in if its file was replaced before the founding, as by the save of a cluster that came and went meanwhile.

**Cost.** Of two dumps to one file that overlap, the one that ends later fails. If they begin and end their writing at the same instants, both may, and the old file stays. In return, the next dump removes the draft that a killed one has left.

**Tests.** `test_a_stalled_writer_leaves_a_later_save_alone`, `test_a_stalled_founder_does_not_bring_back_an_outdated_file` and `test_a_dump_removes_the_drafts_of_its_own_file_only` failed before. `test_a_save_outdoes_a_dump_that_ends_meanwhile` covers the second try.
