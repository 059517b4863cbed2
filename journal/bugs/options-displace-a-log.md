# One start under another name or address put a needed log aside

**Found by** testers of the operator's tools, of disks, and of other systems' bugs, each on their own.

**How it showed.** Machines came back from a power cut with another port, address, host name or cluster name. Each node renamed its log to `log.old-*` within seconds. If all did, every list was gone, and the right options brought nothing back. A start with less memory was refused only after it had written a whole new log.

**Cause.** A node took its identity from its options. Without `--id` it drew a new id, and then waited only for the homes of that one.

**Fix.** The label says which node it is (W17). Options that contradict it are refused before the first write, until the cluster has let go of the log: the node is retired, superseded, drained, or serves from another folder. That no home needs it at the moment is not enough, since the janitors bring that about within seconds of any typo. The label also has the cluster's URL now, in bytes that were zeros.

An address is no part of the identity (W18). The proof that a disk is current never rested on it, and the simulator's twins have always had hosts of their own. What was missing was a way to find the witnesses when all have moved, and are all in doubt. Each now names its address in an untraced record, which works in a lost etcd too. It does so only if nobody objects, it answers there itself, and no twin answers at the old address.

A witness can now change its address and keep its incarnation. The lease matched replies to requests by their order, which holds only within one connection. So it sends nothing to the new address while the old one owes an answer.

**Tried and dropped.** Taking the label's machine when `--machine` is not given. The host's name is all that tells a cloned machine from its original while that is off.

**Cost.** A few writes to etcd for each start, and one a second while a node waits. A move takes about a second more if the old address is silent. Renaming a machine takes a drain or a `retire` first.

**Test.** `test_log_identity.py`, and `Restart.W17_*`.
