# One member of etcd that was rebuilt from a backup shut out the sound ones

**How it showed.** A tester of [the fix for old disks](etcd-old-or-empty-disk.md) rebuilt one member of three with `etcdctl snapshot restore`, under its usual name.
The next command marked the two others as behind, and from then on writes landed only on the rebuilt one. Once that was removed the directory was gone,
and if the nodes had restarted meanwhile, so was the data. No release had the bug.

**Cause.** The member replayed etcd's log on top of the backup, and so had the same records under higher revisions. A process took the highest revision for the truth.
Every member evaluates a transaction for itself, so a test of that revision failed on just the sound ones, and the mark landed on just those.

**Fix.** No transaction tests a revision (J4). A trace holds a count that its writer has chosen, which is the same on all members, and which a replay cannot lower.
A process that starts still goes by the highest revision. If that is the rebuilt member's, no harm is done: it has the same records and traces.

At first it went by the head that most members gave. A tester of this fix showed that two members with old disks then outvoted the true one, so that `drain` said
of a node with 18 homes that it may be stopped. Old members answer only once they have elected a leader, so they are always a majority that agrees. That vote is gone.

The mark is gone. A process that has seen a write cannot tell whether those who lack it have gone back, or whether it was misled itself. If it is wrong,
a refusal harms only that process, but a mark disabled a sound directory for everybody.

**Cost.** Running processes no longer warn new ones of an etcd that has gone back as a whole, so that known issue lasts until the true disks return, and not just half a second.
A write has one more comparison, and every transaction one fewer.

**What is left.** If a member's *records* differed, a process that fails over to it could make a write that only it takes, and would then refuse the others
until it is started again. No way to bring that about is known, short of damage to etcd's files.

The same tester left a lead, which [proved true](old-etcd-believed.md). Gateways that have been idle accept the old state, and write to it. If the true state is only slightly ahead, the old one
could overtake it in revisions, and a process that starts would then choose the old one although it reaches the true member.

**Tests.** `test_a_member_that_rejoins_from_a_backup_*` in `system/test_etcd_disks.py`, and `ChoiceOfAMember.TwoThatHaveGoneBackDoNotOutvoteTheTrueOne`.
