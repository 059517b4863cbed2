# A pause of one machine, and then the crash of the other, lost every home

**How it showed.** Of two machines, one was paused for 8 s. The other crashed, and the first woke. All 28 homes were declared
lost, although the paused machine had every acknowledged update. The promises excused it, and so did the simulator.

**Cause.** A home that went on alone dropped the absent copy from its placement. It did so because the survivor's readers take
half-done changes for decided, and the other copy would undo those. If other homes still take writes, they even build on them.

**Fix.** Rule R14. The dropped copy stays in the placement as a fallback. Before the survivor serves, every link that it has in use
goes into the directory. A fallback that is recalled is given those links, so it answers exactly as the survivor did. Nothing here can
overflow or need an operator: if the links are not in the directory, the home does not go on alone. Rule R15 is for a home that
is filling, which has no one copy to keep. It does not go on alone while the standby and the copy that it replaced may both wake.

| option | why not |
| --- | --- |
| Go on alone only once the other node has ended | It is sound and simple, but after a loss of power nothing could be read until an operator came. |
| Let no reader answer from an undecided link | A lone copy cannot tell which those are, unless every update pays for a note. |
| Let an operator accept the fallback | That undoes answers, and can lose an insert that a whole home acknowledged behind a half-done one. |
| Record a sketch of fixed size, from which the differences can be recovered | Nothing bounds the differences, and that it was too small shows only when the survivor is gone. |
| Record the whole copy | It is six times as much, and the fallback has all but the links. |

**Cost.**

- Going on alone beside a silent node reads three quarters of the home, and writes 11 bytes for each entry, and 963 for each fan, to
  the directory. They stay there until the next time. The embedded directory never gets that room back, so it takes long records only
  while it is less than half full. The time was not measured.
- All homes together get 256 MiB, in equal shares. A home that needs more serves no reads until the silent node answers, starts again
  or is retired. The same goes for a filling home whose standby falls silent, if there is no room for a new copy.
- A placement has a new field, and a fence key a new value. The layout version is 9.

**A second reading** found that the fallbacks [went with a silent node's id](fallbacks-and-a-new-process.md). By reading alone it found
no fault with late chains on a fallback that wakes, rival rejoins and recalls, collection, `drain`, the recalled copy's eras, or the size of
the longest transcript in etcd's answers.

**Tests.** `sim/fallback_test.cc`, `mirror/transcript_test.cc` and `test_a_long_pause_*` in `system/test_last_machine.py`. The monitor
no longer excuses a loss after one death. It fails a dropped copy that is not kept, and a fallback that is collected or serves
other links. About a quarter of the schedules on two machines, and one in 32 on three, have a long pause and then a crash.
No test reaches the limit of 256 MiB, or that of the embedded directory.
