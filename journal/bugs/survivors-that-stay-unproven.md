# `recover` cannot prove every survivor

**Found by** two testers of the operator's tools. In both cases every home was unproven, and `accept --last-copy` brought all lists back.

## Two of three machines die in turn, and then etcd is lost

This is no bug. C falls silent, the homes move to A and B, B falls silent, and etcd is lost. Two machines are dark, so P4 does not hold.
A remembers just the same in another history. There A is cut off, C comes back, the homes move to B and C and take updates, and then both die with etcd. B and C are a majority, and need nothing of A.
So to call A's copies current would undo acknowledged updates.

**Test.** `test_the_last_of_three_is_unproven_*` plays the second history, with a pause for the cut. It shows that A's copies are out of date, and that `recover` does not vouch for them.

## The survivor and a third machine were paused

This stays open. A was paused, the homes moved to B and C, and then C was paused, B crashed and etcd was lost. The tester also restarted and retired B, which has no part in it.

**Cause.** While one of three machines is silent, etcd takes about ten writes a second. Their hearings wait in the sockets of the paused nodes, and raise their marks when they wake.
Nobody has followed those marks, so [a roll call may have passed unseen](unseen-roll-call.md), and C counts as called.

**What was tried.** A mark also counted as followed if a later one of the same writer was, and a chronicler kept the latest of 64 writers. That covers a mark that is merely old.
But the last writes before the loss are newer than any reading. The homes stayed unproven in 16 runs of 20, and in all three of the tester's scene, so it was not kept.
A proof would have to show that A answered no hearing while C was paused, so that B had no majority. No node records that.

**Test.** `test_recover_proves_a_survivor_that_was_paused_*`, which is expected to fail.
