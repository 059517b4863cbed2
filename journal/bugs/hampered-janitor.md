# Janitors that were cut off kept the duty, or undid the work of a healthy one

**How it showed.** A fresh schedule, 3181966000000082003 at 926943a, ended with "long after the trouble, slot 2:17 has leaked". It had two janitors
that were each cut off from one machine for good, and a healthy one. From 25 s on the healthy one advanced every era, on every home, about 200 ms apart.
But between 10 s and 71 s the nine homes went through more than a thousand epochs, about half of them by the two that were cut off.
The sweep retired something in a few homes only, and never in home 2.

**Cause.** A janitor that could not read the era's word went on duty, in case that home needed room. These two could not read it because they were cut off from it, so they
were on duty for good. To them some copies looked alone, so they took standbys away to make room, and the healthy janitor put them back. Rule R9 did not
slow that down, since those standbys were on nodes that they did reach. Each new epoch counted as traffic, which makes the sweep four times slower, and ended
any visit to that home ([the sweep's part](slow-sweep.md)).

Behind that lay a wider fault. A client that could not do the whole upkeep made way by waiting longer than the others, by its own clock. With a fast clock,
or with three such janitors, a healthy client never got its turn.

**Fix.** Rules U1 and U2. A client finds out that it is *hampered*, and the roll call tells it whether a silent node is dead or only out of its own reach. It says so in
the era's word. Whoever answers does the upkeep for a spell, without having to keep the era, so there is no race to win. A hampered client moves nothing while another keeps the era.

**Cost.** The layout version is 9. A janitor calls the roll for every node that falls silent, which is up to eight writes to the directory, and one call in 10 s for a node that only it cannot reach.
A client that is being polled reads the era's word every one or two seconds. While the directory is down, or a home is out of everybody's reach, the duty goes round
among janitors and clients. A hampered janitor that cannot read the era waits 6 s before it makes room for that home. Speed was not measured.

**Tests.** `Duty.U2_JanitorThatIsCutOffDoesNotUndoTheWorkOfAnother` is the story of that schedule. Before the fix it failed with all of 16 seeds, and six other stories of `Duty` with 15 or 16.
`FanReuse.JanitorThatIsOffDutyMakesUpForOneThatIsCutOff` now has a puppet on duty, since a real janitor asks for relief before the story is over.
