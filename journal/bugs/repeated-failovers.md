# One cut-off client failed homes over again and again

**How it showed.** A gateway cannot reach one healthy machine. It fails its homes over, janitors bring them back, and it fails them over again. Each home counts as without a mirror while it fills.
[The backoff](../counters.md#the-backoff) only slowed that down, for each home apart, to once in 32 s. In the simulator eight homes went through 79 epochs between the 5th and the 55th second of such a cut.

**Cause.** A home that comes back proves that others reach the node. The client drew that conclusion only for that home, and only for a moment.

**Fix** (rule R9). Once any home has come back, the client takes no home off that node, and no standby. It calls the roll meanwhile, and acts as soon as the node misses that, restarts or ends. The same story now has no
change of epoch after the first five seconds, with the directory or without.

The wait does end, after a minute, then after four, sixteen and so on. Everybody who could reach the node may be gone while it still answers the roll call, and the client would then be stuck for good. So a
cut that lasts for a day sees seven waves of failovers, where it saw 2,700. The first wave cannot be avoided: to ask first would cost every real failure seconds, and etcd. Each new process has a first wave of its own.

**Cost.** The cut-off client's calls on all homes with a copy on that node are `unavailable` for nearly all of the cut. If the node then fails and no other client acts, it waits about four seconds for the roll call,
or without the directory until its wait ends. The roll call is a few writes to the directory each second.

**Tests.** `RepeatedFailover.R9_*`, of which the two that count epochs were seen to fail without the fix, and `test_a_client_that_is_cut_off_fails_no_home_over_twice`.
`Epochs.R9_BackoffEndsWhenTheNodeMissesARollCall` used seven failovers to reach a long wait. It now reaches one at once, and has the same limit.

**A second reading** found two ways in which the longer wait kept a client from a home that it could have used. Each story was seen to fail first.

- A machine pauses, a home leaves it and comes back, and the machine dies within about half a second. A client that was never cut off then spared it, without the directory for a minute. The wait is now
  250 ms, doubling, if the node has answered the client since the home left (`Epochs.R9_MachineThatDiesJustAfterAPause*`). In the simulator a janitor took 0.8 s or more to bring a home back, so the story moves it by hand.
  A client that has not called the node since its pause cannot tell this from a cut, and relies on the janitors.
- A home leaves the spared node, and its other region too. The client never looked for it again until its wait ended. It now surveys the nodes (`Epochs.R9_GatewayFindsAHome*`).
