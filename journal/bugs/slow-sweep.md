# The sweep took more than half a minute on slow links, and moves slowed it too

**How it showed.** Floors on links of 10 ms reported leaked slots, which all came back in the end. In the schedule of
[the hampered janitors](hampered-janitor.md) one home was not swept in a minute.

**Cause.** One worker served up to 64 homes, and waited out every round trip. A slot needed two passes. The sweep took its own retirements, and every new
epoch of a home, for traffic, and went at a quarter of its speed. And a renewal that it had not heard of ended its visit to that home until the next pass.

**Fix.** A *quiet* home, in which every attempt that changed it is over, is checked at first sight and without extra pauses. Each such home brings another worker, up to a number that follows
the round trip. Only writes count as traffic. A visit that meets a new epoch goes on under it.

Six nodes on links of 10 ms, with gateways killed, now drained in 15 s on a crowded host. While the workers were counted only at the start of a pass, it took 24 s.

**Cost.** A cluster that has just come to rest on slow links is read in a shorter time. Speed was not measured.

**Tests.** `Leak.ClusterAtRest*`, `Leak.RenewalThat*` and `Leak.RenewalsDoNot*` each failed with all of 16 seeds before the fix. `Leak.PassThatBegan*` fails if no workers are added. The stories of `Sweep` that
pause a pass need one pass fewer now, and `Sweep.ChecksASlotOfABusyHomeAtTheSecondVisit` keeps the old way tested.
