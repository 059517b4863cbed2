# A home stops if the receiver of its drained copy falls silent

**Open.**

**How it showed.** A tester suspected it, and a story confirmed it. Of three machines one is drained, and another falls silent while a home is filling its standby there.
Fifteen seconds later a walk that needs the home is `unavailable`. Once the drain is called off, the home has two copies again and its entry is there.

**Cause.** A filling home goes on alone only if its standby, or the copy which that replaced, is known to be gone (R15). Neither is. So it needs a new copy, and the only machine
that could take one is draining (R12). By the code, a reboot is such a silence too: the new process waits for its id until no home needs the old one (R11).

**What to do.** Run `farlist drain --undo`, or `farlist retire` for a process that is known to have ended.

**Why it is open.** A repair would have to give a copy to a draining node, and R11 and R12 rest on its never doing that. It was not tried.

**Test.** `Upkeep.DISABLED_HomeIsReadThoughTheReceiverOfADrainedCopyFallsSilent`, which is expected to fail.
