# A repairer that paused, stuttered or copied in vain held the others up

**How it showed.** Promise 4 allows two timeouts, which is 30 ms on a fast link. In the simulator:

| the other client | the wait | now |
| --- | --- | --- |
| pauses between a renewal and its opening | 101 ms | under 3 ms |
| pauses on the slow path, and the waiter's own repairs had failed earlier | 1.66 s | under 50 ms |
| runs for a moment in every 25 ms, while it copies 4 MiB | 0.83 s | under 50 ms |
| gets as far as copying, fails, and begins again, with a fast clock | as long as it goes on | two timeouts, and the signs of life that are seen |

**Causes.** `Failover::mend` opened a copy only if the other was open. The backoff of failed repairs lasted as long as the home's epoch.
And every sign of life began the wait anew.

**Fix** (rules B2 and R16). Whoever has the accepted record opens the home. A backoff lapses when the client has had no reason to try again for
250 ms, though its count of turns stays. A sign of life is told from the taking of a turn by one bit, and makes up only for the time that a round
of copying should take: eight round trips, or half a millisecond. So a repairer's pauses add up. We did not bound the wait as a whole: all waiters
would reach that bound together, and copy side by side. As it is, one takes a turn, and the others begin to wait anew.

**What remained** has [since been mended](../paused-repairers.md). The longest wait that a paused repairer can cause is two of the waiter's timeouts. That is 30 ms on a fast and
calm link, up to 240 ms for a client that has just connected, 80 round trips on a slow link, and never more than 1.2 s. A waiter whose own repair
of that home has just failed adds its backoff, of up to 2.1 s. Each further client that takes a turn and then pauses costs as much again. Only a home without a usable
standby is affected. A shorter wait would take every slow repairer for a paused one, and two copies of the same home only slow each other down.

**Cost.** The intent word has a new bit, so the layout version is 9. A repairer that is merely slow is joined by a rival sooner.
Restoring all mirrors of two nodes over 100 Mbit/s, beside sixteen traders, took 24.3 to 25.5 s in three runs, and 22.7 to 27.0 s before.

**Tests.** `HoldUp.*` in `tests/sim/holdup_test.cc`. The stories of B2 and R16 were seen to fail without the fix. A client that stays cut off
and never gets as far as copying was already kept from holding the turn, by the count of turns (R4), and now has a story too.

**A second reading** found that the fix had brought a livelock. If only one region is spare, a rival gets it only by ending the epoch, which undoes the copy that is under way. Two clients with short round trips,
each of which took 4 ms over a round of copying, did that to each other 92 times in 5 s, and the home never got its mirror. Now signs of life count in full, as before the fix, once a home has gone from one
epoch with one copy to another. A repairer that stutters can then hold that home up for the length of its copy. `HoldUp.R16_SlowRepairers*` was seen to fail without this.
