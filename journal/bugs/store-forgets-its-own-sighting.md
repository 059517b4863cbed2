# A store believed an old etcd, and made the council believe it too

**How it showed.** In the simulator, once in about 25,000 schedules. A node wrote its lease's record, and etcd was then put back to just
before that write. Two seconds later the same node read the old record, replaced the council's marks, and believed it. From then on
everybody would have.

**Cause.** The stores of a process share their latest sighting, and each tested only that one. Another store of the process had a call
under way from before the write, which was answered late, from the old disk. That state had had other writes since, so it had the
higher revision, and became the process's latest sighting. The first store so lost its own write from its tests. But it still took the
marks that it had left for marks of its history, and replaced them by a CAS without looking them up.

**Fix.** A store tests its own latest sighting too, if that is another than its process's (J2).

**Cost.** One more comparison in such a transaction. The process may still be left with a sighting of the wrong history, and then
refuses the true disk until it is restarted or the directory is rebuilt.

**Test.** `Council.J2_StoreKeepsToItsOwnWriteThoughAnotherOfItsProcessHasMetAnOldDisk`.
