# A new or idle process gave homes up on the word of an old etcd

**The [witnesses](../witnesses.md) have since closed this, and replaced the fix below.** Where this page says that nobody can tell, it was wrong.

**How it showed.** Testers of [the fix for old disks](etcd-old-or-empty-disk.md) found the first two cases, and suspected the third. The author of this fix staged that one, and found the last by reading.

- A new `drain` said that a node with homes may be stopped.
- Gateways that had been idle answered `lost` for sound lists, for some even after etcd was mended.
- Once the old state had had more writes than the true one, a new process chose it although it reached a true member.
- If one region of the old record had not been freed yet, a repair went on from that copy, which was out of date.

**Cause.** A process tells an old state by a write that it has seen, and these had seen none that was missing. A repair took regions that had been reused for copies that were gone. It relied on the directory
to refuse its proposal if the home had only moved on, and an old directory accepts it.

**Fix.** Rule R20: the nodes' memory has not gone back, so it is asked.

- Every proposal of the slow path follows a reading of all fence keys. A copy of the home in an epoch that the directory has not reached stops it, and also tells the client where the home is.
  Janitors' renewals do without it, since they change the fence keys of both copies first. That [did not suffice](two-placements-of-an-epoch.md).
- A home may have moved to processes of which the old state has not heard. So a verdict of `lost` is also stopped by any other home's later key. And if it rests on a region that is not pristine,
  that region's node must first answer a roll call, which it does not do in a state that lacks a write that it has seen.
- Janitors make no new homes, and `drain` gives no verdict, while any key is ahead. If the drained node is silent, `drain` must see every home where the directory has it.

Nothing is marked, and nobody votes. Evidence stops one action of one process, and is gathered anew for the next. A home that is ahead does not stop the repair of others,
since after a repair in the old state it is the true one that is behind for good.

To compare members by their traces was not done. An old state overtakes only by writes of its own, and then each state lacks a write of the other. That shows a fork, but not which side is true.

**Cost.** No format changes. A repair by the slow path takes one more round trip while its home is sealed, with a chain for each region of the cluster, and one timeout if a node has just fallen silent. A failover
to a standby costs nothing more. A true loss is declared about half a second later if a region of the home has been used again since its node restarted, and not while that node is cut off from etcd. Calls are
`unavailable` meanwhile. `drain` needs the secret and a way to the nodes. For a silent node it does not finish while some home lacks a copy that the directory names.

## What is left

A process that reaches neither of a home's present copies may still repair it by its old record, in two cases. One is that a copy of that record has not been freed, as on a node that was paused ever since.
The other is that the record's nodes have all ended or registered anew in the old state, and no node that answers has a later key. Every answer that the process gets is then one that it could get
from a true directory after machines have failed. So it could only refuse by refusing those repairs too: while any machine is silent, no home would get a new copy.

By reading, a placement that etcd has accepted and then forgotten leaves no evidence until its copies are opened, which is one round trip later unless the proposer pauses. Another could be accepted for the same epoch, which [R21](two-placements-of-an-epoch.md) now meets.
And if every home that the old state lacks is out of reach, its number could be given out again.

A process that has read or made a write in the old state refuses the true one until it is started again. A home that was moved in the old state cannot be repaired in the true one.

**Tests.** `OldDirectory.R20_*`, and the last five of `system/test_etcd_disks.py`. `OldDirectory.DISABLED_*` shows what is left.

## What a tester of the fix found

- **A fallback was not recalled while the restarted node was cut off from etcd,** in 19 of 112 homes. The first homes got their mirrors in regions that the records of the others still named, and those
  then waited for that node's roll call. A recall goes on from a copy, as other repairs do, so it no longer waits for one. It still heeds the keys of all homes.
  That puts a recall among the repairs that are [left](#what-is-left). `Fallback.R14_RecallDoesNotWait*` failed before, and the tester's case now takes 1.3 s.
- **A new janitor moved 15 of 47 homes in the old state,** for a drain, although it could see that other homes were ahead. Now it moves nothing while any key is ahead, unless some home waits for its second copy.
  So a cluster that has a home ahead for good is no longer balanced. `Epochs.R20_JanitorNeitherBalances*` fails without that.
- By reading, a repairer that pauses between its check and its proposal, while a rival moves the home and etcd then goes back, can record a second placement for the same epoch. A later tester staged that, and it [lost data](two-placements-of-an-epoch.md).
- **A new janitor still moved standbys in the old state,** for a drain, as a later tester found. A renewal advances the epoch too, so those homes could never be repaired in the true one. While any key is ahead, it now renews
  only standbys that cannot serve, or whose regions a second copy needs. So a cluster that has a home ahead for good gives no standby to a home that has none. `Epochs.R20_JanitorMovesNoStandby*` failed before, and the tester's script now passes.
- **One home that was ahead kept a janitor from filling any other,** as a tester of the core found. It proposed that home's next epoch for ever, and 16 of 37 homes stayed filling until it was started again. Now it goes on
  with the others, and comes back. `Epochs.R20_HomeThatIsAhead*` shows it.
