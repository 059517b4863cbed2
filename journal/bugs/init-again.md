# A second `init` founded a cluster whose catalogue was lost

**How it showed.** `init` failed because the nodes had too little memory. They were restarted with more, and `init` then said "The cluster is serving".
Seven homes were lost, and 36 of 40 `create`s answered `lost`. A tester of the operator's tools found it. Any `init` that ended after its first homes would do.
The fix's author found a second way, by reading: after a reboot, a node that held such homes waited for a janitor, and janitors wait for the founding.

**Cause.** Nobody repairs homes before the founding, and the second `init` did not look at those of the first.

**Fix.** Rule R19, and `src/cluster/first_homes.cc`. `init` remakes every home that lacks a copy or its standby, and looks at all homes again before it lets clients in.
If it cannot mend them, the cluster stays unfounded, so that `init` can be run again. It looks once more afterwards, and fails if nodes have died in that moment.
To refuse early for want of memory would have mended only the case that was reported.

To remake a home that is in use would lose its entries. So a founder's writes are guarded by a number that it has put in the barrier, and the next founder's number shuts it out.

**Cost.** One more write to the directory, and three more readings of the nodes' fence keys, in each `init` and `up`. Each look waits up to 2 s for a silent node.
Of two `init`s at once, the earlier now fails. The barrier's record has a value, which older programs keep and ignore.

**Two faults of that fix,** both found by a tester of it.

- Of two `init`s at once, mostly both failed, one with "too little memory". The balancer said that it was done as soon as a rival had won one home. Now it says that it has
  stopped short, and the bootstrap goes round again, which costs it 0.3 s. `Bootstrap.GoesOnAfterARivalHasMadeAHome` tests that.
- On uneven machines with a small one down, `init` refused for good. It counted all regions of a large machine as room for standbys, and the first standbys then took the
  room of the last mirrors. Now a machine counts for at most one region of each home.

**Tests.** `test_init_remakes_*` and `test_init_lets_no_client_in_*` in `tests/system/test_founding.py`, and `DirectoryTest.R19_*`.
