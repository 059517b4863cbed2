# Nodes that were restored together caught up with their logged beats

**Found by** a scene on real processes: five nodes go back by 6 s, and etcd is then away for 8 s.

**How it showed.** All 20 answers were stale, for good, and `status` was healthy.

**Cause.** A node compared the beat that etcd had logged with its present one. While etcd was away the restored nodes made more beats than had been undone, so the logged beat looked old, and they overwrote it.

**Fix.** A node stops on any logged beat that it has not written (L9, `membership/beat_log.h`). It remembers the last one that it found there, and the one that it has offered since.
It offers the same beat until it finds it, so a write that lands late never passes for a stranger's. The scene now gives 20 errors and no wrong answer, and all five nodes stop.

| option | outcome |
| --- | --- |
| Stop on a logged beat that the node has not *made* | Not built. It needs a history of beats without a bound, and misses an old beat that was written only after the snapshot. |
| Choose the beat when the seats are tended, as before | Dropped on paper. A young clone would write a beat which its original has made but not written, and so stop it. |
| **Choose it as a new beat is carried** | Kept. A copy that its witnesses have outrun writes nothing. |

**Cost.** One more read of etcd after each write, at most every 2 s for each node.

**What remains.** A snapshot since which no beat was logged, and the time until etcd answers. [Only a hypervisor can tell those](reloaded-machines.md).
A copy may also offer the very beat that its original had logged: the counts must be equal, and 12 random bits too.

**Test.** `LoggedBeat.L9_*`. The old comparison, as a mutation, fails `L9_Outlasts*`.
