# Full machines without margins never used a new one

**How it showed.** In narrow seed 3049037282000003500 every insert was `unavailable` for good. Memory was full, one of four machines had come back empty, and no janitor made a home.

**Cause.** Seven homes and their standbys took every region of the other three. A new home needs spare regions on two machines, and a move to the empty one needs a spare region elsewhere for the home's next standby.
The nodes' margins usually supply that, but a node with fewer than 16 regions has none. Small nodes have so few, and so may those of a cluster that was founded with more than 32.
So nothing moved. Clients saw room for another home, and went on waiting for it instead of saying `full`.

**Fix.** If a plan would be empty, and one machine has all the spare regions, it takes over a standby. That frees a region on a second machine.
Doing so only where a copy ought to move was tried first. It left a few of 300,000 random clusters stuck, whose copies were even already.
A least margin of one region was not tried, since seven homes would then not all have standbys on three nodes of seven.

**Cost.** One renewal, in a cluster that could otherwise neither be balanced nor grow.

**Test.** `Upkeep.FullMachinesWithoutMargins*` fails without the fix. So does `Planner.EveryHomeThatFits*`, in 117 of its 5,000 random clusters of small nodes. With the fix none of 300,000 did.
