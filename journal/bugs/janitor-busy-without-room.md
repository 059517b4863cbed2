# A janitor keeps busy while homes have no room for a mirror

**Open.**

**How it showed.** A tester saw a janitor use most of a core for 25 s while 32 homes stayed unrepaired. We killed one of two machines, which left 28 homes without a mirror,
and each of two janitors then took up to a third of a core on a crowded host. With all mirrors in place they took 2% at most. In the simulator, with eight homes, a janitor sends nine times as many messages as at rest.

**Cause.** From reading the code: a repair that has failed backs off for up to 1.4 s, but spends that time in `Repair::await_turn`, which looks at the home as often as every 200 µs.

**Why it is open.** That same loop notices a rival's repair and a node's return, so a slower one would lengthen waits. It was not tried. Nothing is lost or wrong.

**Test.** `Upkeep.DISABLED_JanitorRestsWhileThereIsNoRoomForAMirror`, which is expected to fail.
