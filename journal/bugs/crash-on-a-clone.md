# A crash on a clone was taken for the node's own, even with a vmclock

**How it showed.** In a trace of the witnesses' simulator, and then on the real programs. A node and its partner were paused, and the node's twin had crashed on a clone of its machine. `retire` on that clone found the lock released,
with the latest beat, and recorded the end without asking whether a home needed the node. A neighbour on the clone would have done the same. The original then exits as retired, with what may be the last copy.

**Cause.** Only an heir compared the machine's generation with the ledger's (W14), since only a node knew where its vmclock is.

**Fix.** The lock names the device. Whoever finds it released reads that, and takes the lock for no proof if the generation has changed or cannot be read. `retire` then goes the way that it does from any other machine, and wants `--give-up-data` for a last copy.

**Test.** `test_a_crash_on_a_clone_gives_up_no_memory_of_the_original`.

## Without a vmclock no protocol can tell

In run R a machine is cloned, the original makes no further beat that anybody hears, and the twin crashes. In run R' there is no clone, and the node itself crashes at that point. The clone in R and the machine in R' have the same memory and files,
the witnesses and etcd have the same words, and the original is as silent in R as the dead process in R'. So whoever is on that machine decides alike in both.

In R' it must record the end by itself, even if the node had a last copy: otherwise no node would come back from the crash of both copies, or of the last machine, without an operator. So it does in R too.
Waiting does not help, since a pause has no limit. An original that has beaten since the snapshot is safe, and that takes 0.2 s.

An original that is cut off from etcd and from its own witnesses does not hear of its end, and goes on voting. A fence does not wait for a witness that has exited (L4), so that vote can carry a node which has been retired.
Seed 64473595000000353 of the witnesses' simulator showed that, on an island of two machines that had both been cloned, and it is the only one in over 70,000. To wait for such a witness would be not to believe its lock.

It is a known issue: `test_without_a_vmclock_a_crash_on_a_clone_*`.

## An original that its clone has replaced

A vmclock changes only on the clone. If the original is cut off from its own witnesses, they vouch for the clone (L12), and two machines then serve one ledger. A fence of a third node goes to the clone's, and that node goes on with the original's votes.
The clone need not even crash. `Limits.DISABLED_OriginalThatItsClone*` shows it on eight machines, with an island of four. The judge excuses that as X3, and as X5 if the clone has exited.

| option | why it was not built |
| --- | --- |
| A process votes only while it has a lease | [Once all leases have run out](retired-witnesses-vote.md), nothing would serve until etcd is back. |
| The end of a process that was ever reloaded counts as no exit (L4) | It mends only the case in which the clone exits. |
| No fence counts a ledger that was ever reloaded | The council and the proof of a latest beat have the same hole. And a restore in place looks just like a clone, so every harmless one would cost a vote for good. |
| A process that has been vouched for takes a new ledger, and the old one counts as silent | We think that this is sound. But every node that it witnesses, and the council, must then change seats after each restore, which takes etcd and a quorum without it. That is a new protocol, and no small change. |

So this is no limit of all protocols, as the case above is, but only of ours. It takes a clone whose original runs on, a partition that parts that from all its own witnesses, and a `retire` of a node beside it.
