# After a machine is exchanged, the cluster lacked room

**How it showed.** A tester of the operator's tools added a fourth machine to three, and then drained and retired an old one. Of the 37 homes, 19 never got a standby. After one death 10 had no mirror,
and a quarter of the cancels were `unavailable`, with 99% of the slots free. Nothing was lost. With the old machine retired first, all was well.

**Cause.** Janitors filled a new machine's room with homes within seconds, and homes are never removed.

**Fix.** Homes are made only once the others fill up, or on command. [placement](../placement.md#when-homes-are-made) has the options.

**Tests.** `Upkeep.ThreeMachinesOutliveADeathAfterOneWasExchanged`, and `Protection.MachinesAreExchangedInAnyOrder`, which tries all 20 orders of exchanging three machines.
