# A paused node served on after its twin's end had been recorded

**How it showed.** A tester found it by reading, and staged it at 446717e. Two nodes were frozen and their lock files cloned, as if their machines had been cloned and the twins killed.
Plain `retire` on the clones succeeded at once. The originals then woke with their witnesses in reach, but not etcd, and served on. They acknowledged inserts into lists that everybody else
saw as `lost`: 17 of 60 on three machines, and 5 of 60 on five.

**Cause.** The twins had the latest beats, so their ends counted. But such an end was written only to etcd, and nothing took the original's quorum away.
An heir did that only by chance, if it chose one of the same witnesses.

**Fix.** Whoever records an end on the word of a lock, or takes the id, then puts the last beat of the term into the witnesses' ledgers (`Coroner::stop_twins`).
The same scenes then had no such insert. `test_paused_nodes_whose_twins_*` has the one with `retire`. An heir's own beats hide the difference too often for a test, so its fence was read from the ledgers once, on ten machines.

To fence first was not chosen. If the record then failed, the next heir would find the dead process outrun, and could not take over its ledger. Nor is the lease waited out, which would add 5.5 s to every restart after a crash.

**What remains** lies within the [first limit](../../docs/promises.md#what-no-witness-can-tell). There is no fence if the recorder dies, or loses the witnesses, between its two steps.
An original that is cut off from its witnesses, and not paused, serves for the rest of its lease. The simulator does not call `stop_twins`.
