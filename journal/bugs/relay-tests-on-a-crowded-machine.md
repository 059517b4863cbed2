# The relays' ordering tests failed on a crowded machine

**How it showed.** `fabric_test` waited a minute for replies that never came, in 1 of 7 runs of a review under TSan.

**Cause.** The tests were wrong. They demand an answer to every message, but a relay rightly gives messages back while it has no
link to a neighbour, or has not heard from it for 125 ms (Y1). A node that waits for a processor is as silent as a frozen one.

**Fix.** That time is now `RelaySettings::patience`, with the same default. The tests that allow no loss raise it, and
`AClientThatOnlyWaitsIsToldWhichNodeIsSilent` raises it for the entry alone. Every test first waits for the usual way to be
linked. No assertion changed. The old ordering tests also happened to notice if heartbeats were missing, which
`IdleNeighboursAreNotTakenForSilent` now does.

**Cost.** None in the program.

**Test.** A script stopped one node after another for 200 ms. Under it the two ordering tests of `RelayOnDemandTest` hung in 8 runs
of 8 before, and passed in 8 of 8 afterwards.
