# One start under another name or address put a needed log aside

**Found by** testers of the operator's tools, of disks, and of other systems' bugs, each on their own.

**How it showed.** Machines came back from a power cut with another port, address, host name or cluster name. Each node renamed its log to `log.old-*` within seconds. If all did, every list was gone, and the right options brought nothing back. A start with less memory was refused only after it had written a whole new log.

**Cause.** A node took its identity from its options. Without `--id` it drew a new id, and then waited only for the homes of that one.

**Fix.** The label says which node it is (W17). Options that contradict it are refused before the first write, until the cluster has let go of the log: the node is retired, superseded, drained, or serves from another folder. That no home needs it at the moment is not enough, since the janitors bring that about within seconds of any typo. The label also has the cluster's URL now, in bytes that were zeros.

An address is no part of the identity (W18). The proof that a disk is current never rested on it, and the simulator's twins have always had hosts of their own. What was missing was a way to find the witnesses when all have moved, and are all in doubt. Each now names its address in an untraced record, which works in a lost etcd too. It does so only if nobody objects, it answers there itself, and no twin answers at the old address.

A witness can now change its address and keep its incarnation. The lease matched replies to requests by their order, which holds only within one connection. So it sends nothing to the new address while the old one owes an answer.

**What the fix broke.** A tester stopped all three nodes by SIGSTOP, and started copies of their folders at new addresses. The copies took a second of silence for absence, and served. The originals woke, were each other's quorum, and acknowledged updates that were lost. A node now stays put while its former address takes connections and says nothing, as that of a hung process does.

**What remains.** A host that is suspended or cut off takes no connections. To the copies and to etcd that is exactly a power cut with new addresses, and the originals may serve without etcd (L1). So no protocol has both moves and that. 0.3.0 had no moves. This is the known case of witnesses that are cloned too, now for disks. Untried: a look at etcd after a lease has run out, which would narrow it for originals that reach etcd when they wake.

**Tried and dropped.** Taking the label's machine when `--machine` is not given. The host's name is all that tells a cloned machine from its original while that is off.

**Cost.** A few writes to etcd for each start, and one a second while a node waits. A move takes about a second more if the old address is silent. Renaming a machine takes a drain or a `retire` first.

**Test.** `test_log_identity.py`, and `Restart.W17_*`.
