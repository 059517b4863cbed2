# Calls waited for etcd although their home could serve

**How it showed.** A copy's node and the standby's node stall together while etcd is frozen or dead. The client's repair turns to the
directory, and notices nothing more until that has answered. Calls already tried again after one timeout, which helped if both nodes came back:
after a stall of 100 ms they waited 175 ms. But nothing failed the home over meanwhile. If only the standby came back, or the copy died
later, calls ended `unavailable` at their deadline.

**Cause.** A client runs one repair for each home, and that one task both failed over and visited the directory.

**Fix** (rule R17). While a repair waits for the directory, or pauses because that has refused it, `Repair::look_out` looks at the home every 5 ms, does
whatever needs no directory, and lets the calls go on. It does only what a rival client could do.

**Cost.** One more task for each repair, and those looks. After the same stall, calls waited 105 and 117 ms, in one run on a crowded machine.

**What remains.** A home that really needs the slow path waits for etcd. That includes one whose standby a wrong suspicion had taken for the copy that then dies.

**Tests.** `SilentDirectory.R17_*`, with a directory that hangs and one that refuses. `R17_HomeFailsOverOnceItsStandbyAnswers` was seen to fail without the fix in
both. `R17_CallGoesOnWhenTheStallEnds` passed before too.
