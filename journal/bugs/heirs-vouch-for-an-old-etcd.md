# Nodes that had stopped in order made a restored etcd count

**How it showed.** In the simulator, while writing down why V2 is enough. Two of three nodes stopped in order, and the third went on alone and was then lost. etcd went back to a state with one or both ends.
The two heirs took over the ledgers, were a majority, and a client believed the old state. The journal had argued that this took a backup from one particular second. Among three machines any time of the stop will do.

**Cause.** While seats have ended, writes count without a majority (C5). Their ledgers have missed those writes, and came back with full votes.

**Fix.** V4: an heir takes over such a ledger only once a seat that has not ended vouches for etcd. That seat was part of every quorum meanwhile.

**A wrong turn.** The first version waited for every seat to answer, and so delayed a restart beside a dead machine by seconds. `Seats.StoppedNodeHasItsVoteAgain*` failed. One voucher is enough.

**Cost.** If all seats that were left are silent, the heirs wait until one wakes or they are retired.

**What remains.** If all seats have ended, [nobody can tell](../forgetting.md#no-protocol-can-tell). Seeds 1112671275000000178 and 3450921589000000180 found that, before the judge knew of it.

**Tests.** `Reboots.V4_*`, and the random schedules, whose judge no longer excuses an orderly stop.
