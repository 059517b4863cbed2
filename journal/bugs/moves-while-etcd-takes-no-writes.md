# While etcd took no writes, balancing stranded one home after another

**How it showed.** A tester of [the fix for moves](moves-without-a-standby.md) found it. A node joined, and a proxy then refused etcd's writes but not its reads. After 15 s
7 of 56 homes could not fail over, and one death left 4 to 6 of 60 lists `unavailable` until etcd took writes again.

**Cause.** Before a move the janitor only reads the directory. The renewal that ends the move then failed, and its next run began another move.

**Fix.** No move that can wait begins while some home still awaits its renewal (B15).

**Cost.** Balancing waits for such homes. **What remains** is the first move, which is the known issue of a home in the midst of a move.

**Test.** `Balancing.B15_OnlyOneHomeIsMovedWhileTheDirectoryTakesNoWrites` fails without the fix. A tester repeated the case three times, and all 60 lists answered.
