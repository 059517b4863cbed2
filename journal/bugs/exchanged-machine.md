# After a machine is exchanged, the cluster lacks room (open)

**How it showed.** A tester of the operator's tools added a fourth machine to three, and then drained and retired an old one. Of the 37 homes, 19 never got a standby. After one death 10 had no mirror,
and a quarter of the cancels were `unavailable`, with 99% of the slots free. Nothing was lost. With the old machine retired first, all was well.

**Cause.** Janitors fill a new machine's room with homes within seconds, and homes are never removed.

**Not mended.** A home cannot be removed, since links lead into it and entries cannot be moved. To make homes only when the others fill up would put the harm off, but would break the promise that
a new machine brings its capacity at once, and would tie inserts to the janitors' pace. It has not been tried. The documents now give the safe order.

**Test.** `Upkeep.DISABLED_ThreeMachinesOutliveADeathAfterOneWasExchanged` is expected to fail.
