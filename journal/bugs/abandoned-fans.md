# Abandoned fans jammed a busy list's front

**Found by** the tester of the opening, after a run on 200 machines in which about 2,100 updates failed in every second.

**How it showed.** One list had 40,000 updates a second at a round trip of 40 ms. The gateways were killed once, or the nodes were slow for 10 s. Once the best price had moved away, every fill failed for as long as the load lasted.

**Causes.**

1. Only a fan's own client and the sweep lifted it, and under load a pass of the sweep takes a minute. So 25 to 170 empty fans came to stand before the first entry.
2. The sweep lifted spines without their ribs, and so did an owner whose lift of the ribs had failed. Ribs without a spine are passed one by one. Ribs that a dead lifter had marked were not found through their spine.
3. A gateway's cancels of the entry that `first` had shown waited for each other, and each made a search of its own. That failed fills even without a fault.
4. Marked entries stayed too, if there was only one, if they were too many for a peek, or if no entry followed them that the call wanted.

**Fix.**

1. Every reader tells its `Warden` of the fans that it passes. One that nobody has laid or signed for six eras is adopted: the passer watches it and lifts it as its owner would (S8). The signature is a hint in a word of the header that was always zero, so stored memory stays valid. A CAS on it picks one adopter among any number of passers.
2. Owners, adopters and the sweep all lift through `NestLifter`, which takes marked ribs too, and leaves a spine standing while its ribs do.
3. Cancels and removes that wait for one key ride on the first, as finds do (O1).
4. `first` and `take` unlink the marked entries that they have passed however they end, and a single one once it has lingered for an era.

| the wind tunnel: that list for 30 s, one run each | round trips of a fill | its median wait | failed updates | bytes an update |
| --- | --- | --- | --- | --- |
| no fault, before | 7.6 | 336 ms | 1,773 | 3,125 |
| no fault, fixes 1 and 2 | 6.7 | 331 ms | 491 | 3,147 |
| no fault, all | 5.0 | 247 ms | 5 | 3,166 |
| all gateways killed at 4.5 s, before | 23.4 | 1,590 ms | 56 | 7,775 |
| the same, fixes 1 and 2 | 7.9 | 386 ms | 726 | 3,418 |
| the same, all | 8.7 | 277 ms | 36 | 3,511 |

On real processes and a quiet machine, the tester's two scenes then passed three times of three, with no failure in the median second. Before, the one with the deaths failed three times of three, with 766 to 808. The one with the slow nodes happened to pass there, and in the tunnel (`--stall speed`) it left no jam either.

Earlier trials had passers lift single fans at random, or made the sweep quicker. Neither was enough, probably for causes 2 and 3.

**What remains.** Nobody passes the fans that lie behind resting entries until the front gets there, unless a walk or the sweep comes first. Calls are then slow for a second or two: of two later runs like the last in the table, one failed about 550 fills on two occasions, and the other 4 updates in all. In ten runs at a quarter of the rate, from two deadlines after the deaths, a fill took 6.9 to 10.6 round trips. It took 11.9 to 24.5 before, and takes 6.1 without a fault.

**Cost.** A warden writes one word with each look at a fan that is over two eras old. Adopters also lift ribs that their living owners would have lifted later, and some fans are lifted twice. The simulator's history demanded that a call take effect after the *end* of its client's earlier one for the key. A cancel that answers `absent` may now do so right behind that call, which is all that P89 promises.

**Tests.** `AbandonedFans.*`, `Nests.*`, `MarkedEntries.*`, `InOrderOnSlowLink.CancelsOfOneKeyShareASearch`, and in the wind tunnel `BusyList.FillsAreCheapAgainSoonAfterAllGatewaysHaveDied`.
