# After a mass cancel, the last machine could not dump a list

**How it showed.** A tester of the core killed one of two machines, and a gateway that was halfway through cancelling a queue of 60,000, at round trips of 1 ms. Walks of that list, and finds behind the
cancelled stretch, were `unavailable` from then on, and `dump` failed. A shell with a deadline of 20 s walked it in 6 s.

**Cause.** On the last machine nobody can unlink, or erase a hint. So the run stays, a search inside it goes left through all its leaves, and a batch has to pass all of it within one deadline (D2).

**Fix, for `dump` alone.** If a list was `unavailable` although every home answers and none takes writes, the dump goes on with a deadline of two minutes. Nothing can outrun its walks there.

**Cost.** A dump that fails also reads the cluster's status. On the last machine it may take minutes to give up.

**What remains.** Other walks and finds can still fail, unless their client has a longer deadline. [A quicker lookup](marked-run-blocks-inserts.md) has since moved that limit, but has not removed it.

**Test.** `DumpOnTheLastMachine.GetsPastWhatAMassCancelLeftBehind` failed without the fix. The tester's dump then took 4.7 s.

**It is still open if only some homes lack a mirror.** A tester read that, and with a small machine added, so that half of the homes took writes, the dump failed in four runs of four.
We gave it the longer deadline whenever one home took no writes, and let a trawl go on in all homes (1a78580). It then still failed in 4 runs of 21, each after two minutes, and another tester saw the same. The guess is that eras
pass where some homes take writes, so that each attempt expires and loses its trawl. That attempt also made a hopeless dump take minutes to say so, and no test of it could be relied on, so it was undone.
Enough memory for all mirrors ends the trouble. The guess was right, and [the cause is now mended](last-machine-began-each-run-anew.md).
