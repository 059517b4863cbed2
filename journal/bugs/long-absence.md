# A machine that was long away could no longer stand in

**How it showed.** Of three machines, one is away for over a minute, and meanwhile a node joins on each of the others. The janitors then
make as many homes as two machines hold. Once the third is back it is too small, and after the next death some homes never get a mirror.
A story demanded that growth. An absence in which nothing joined did no harm.

**Cause.** The balancer took a minute of silence, and a node that had joined since, to mean that the machine was gone for good. Homes are never
removed, so that guess cannot be taken back.

**Fix.** Nothing is guessed. A node counts until an operator says `farlist retire --for-good`. A plain `retire` or a drain cannot be that word, since a
reboot and a service need them too. A node that starts again counts again.

**Cost.** One flag, and one field in a node's record. Two machines that are left do not grow by themselves.

**Tests.** `Upkeep.SmallMachineThatWasLongAwayWhileOthersGrewCanStillStandIn` and `Upkeep.MachineThatIsGivenUpDoesNotLimitGrowth`, which
replace `Upkeep.MachineThatStaysAwayDoesNotLimitGrowth`.

**A second reading** found no fault, and added a system test of the flag. `status` does not show whether a node has been given up.
