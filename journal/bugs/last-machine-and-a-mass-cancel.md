# After a mass cancel, the last machine could not dump a list

**How it showed.** A tester of the core killed one of two machines, and a gateway that was halfway through cancelling a queue of 60,000, at round trips of 1 ms. Walks of that list, and finds behind the
cancelled stretch, were `unavailable` from then on, and `dump` failed. A shell with a deadline of 20 s walked it in 6 s.

**Cause.** On the last machine nobody can unlink, or erase a hint. So the run stays, a search inside it goes left through all its leaves, and a batch has to pass all of it within one deadline (D2).

**Fix, for `dump` alone.** If a list was `unavailable` although every home answers and none takes writes, the dump goes on with a deadline of two minutes. Nothing can outrun its walks there.

**Cost.** A dump that fails also reads the cluster's status. On the last machine it may take minutes to give up.

**What remains.** Other walks and finds can still fail, unless their client has a longer deadline. [A quicker lookup](marked-run-blocks-inserts.md) has since moved that limit, but has not removed it.

**Test.** `DumpOnTheLastMachine.GetsPastWhatAMassCancelLeftBehind` failed without the fix. The tester's dump then took 4.7 s.

**A tester of the fix** read that it helped only if no home at all took writes. With a small machine added, so that half of them did, the dump failed in four runs of four. Now one home that takes no writes is enough, and
an attempt that has begun to trawl goes on in all homes. With the first change alone, one run of four still took over two minutes. `DumpOnTheLastMachine.GetsPastItThoughAFewHomesHaveAMirrorAgain` shows it.

That is no cure for the longest runs. The next tester's dumps took under 2 s in six scenes, but with over 18,000 marked entries one took 24 s, and one had not ended after 130 s. The guess is that eras pass
where some homes take writes, so that each attempt expires and loses its trawl. And a dump that cannot succeed may now take minutes to say so whenever a home has only one copy.
