# A doomed or dropped list meant different things to different calls

**Found by.** The testers of the clients' record, and of the other testers' leads.

**How it showed.** Beside a drop, an insert said `no_such_list` while the find and the cancel behind it said `absent`. With full memory, an insert into a dropped list said `full`.
Three seconds after a drop, 17 of 19 cursors still said `ok`, and so did a `scan` with a limit of 0.

**Cause.** `Search::read_head` and `Front::begin` each had a rule for the doom, and other readers of the head had none. `Calls::insert` ignored the errors of its lookup. A batch that had been read ahead read nothing.

**Fix.** `Search::take_head` has the one rule, and `Sightings` remembers the doom for all calls. Background work, the dropper and `resolve` pass the doom: they take `no_such_list` to mean that every link is marked.
A cursor that goes on reads the head beside its batch. Asking `Sightings` would not do, since an idle client's era stands still.
A client that has not seen the doom is still served while the drop lasts. To prevent that, every drop would have to wait a second before it cancels anything.

**Cost.** One more read for each later batch of a walk, which is a round trip only if the whole batch had been read ahead.

**Test.** `tests/sim/doom_test.cc`. `Drop.DoomedListTakesNoEntry` demanded that a find succeed in a doomed list, and now demands `no_such_list`.
