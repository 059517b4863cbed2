# A home stopped if the receiver of its drained copy fell silent

**How it showed.** A tester suspected it, and a story confirmed it. Of three machines one is drained, and another falls silent while a home is filling its standby there.
Fifteen seconds later a walk that needs the home is `unavailable`. Once the drain is called off, the home has two copies again and its entry is there.

**Cause.** A filling home goes on alone only if its standby, or the copy which that replaced, is known to be gone (R15). Neither is. So it needs a new copy, and the only machine
that could take one is draining (R12). By the code, a reboot is such a silence too: the new process waits for its id until no home needs the old one (R11).

**Fix.** Rule R24. We had thought that a repair would have to give a copy to a draining node, which R11 and R12 forbid. But the directory still names the drained copy's region, so the home needs that node already.
The survivor is copied over that region. It gets a fence key of its own for that, since a rival who reaches only the other two regions writes the standby's words there, and the two must not mix.

**Tests.** `Upkeep.R24_*` and `TakingBack.R24_*`. Schedules seldom get there, so 30,000 narrow ones were also run with repairers that take a copy back whenever they can. All passed.
