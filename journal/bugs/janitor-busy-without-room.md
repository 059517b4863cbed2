# A janitor kept busy while homes had no room for a mirror

**How it showed.** A tester saw a janitor use most of a core for 25 s while 32 homes stayed unrepaired. We killed one of two machines, which left 28 homes without a mirror,
and each of two janitors then took up to a third of a core on a crowded host. With all mirrors in place they took 2% at most. In the simulator, with eight homes, a janitor sends nine times as many messages as at rest.

**Causes.** We guessed the backoff, which a repairer spends looking at the home every 200 µs. But the backoff had usually lapsed (R16). The repairer watched its own last intent for two timeouts, at that pace.
And the janitor tried to advance an era whose home takes no writes, every 5 ms.

**Fix.** A home that is alone and open serves reads, so it is looked at only about eight times in a watch. After a vain advance the janitor pauses for 200 ms.
In five simulated seconds it sent 252 messages at rest. Without room it sent 3,730 with only the backoff slowed, 1,784 with the pause too, and under 756 with all.

**Cost.** A rival's repair of such a home, or a node's return, is noticed up to a quarter of the backoff later.

**Test.** `Upkeep.JanitorRestsWhileThereIsNoRoomForAMirror`.
