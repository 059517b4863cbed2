# A node that had read a write to an old etcd refused the true one

**Who found it.** It was a known issue.

**How it showed.** A node slept from a backup on. etcd was restored, `drain --undo` wrote to it, and the node read that. Once the true disk was back the node refused it, and the next failure stopped the cluster.

**Cause.** A process kept to every write that it had seen (J2), even one that could never count. Its own hearings also raised its mark to that write, so its seat objected for good.
`drain --undo` and a node without `--id` wrote without asking the council.

**Fix.** A node turns to a state that has all that it has seen count, if a majority vouches for that (J6). C5 is not enough there, or an operator's `retire` in an old etcd would overrule a node that knows better.
A seated node replaces its own mark if etcd lacks it, once a newer write has counted (C2). The new write is what tells a fork from a write that is just being heard.
The directory asks for objections before a drain and before it gives out an id.

**What remains.** Clients do not turn. They keep nodes' records by their versions, and an end that only the fork has recorded must not lead to a change in the true directory. Nor does a node that has joined in the fork.

**Cost.** A seated node reads its own mark every two seconds, and asks etcd about it if it has changed. A node that refuses etcd makes one more request for each call. A new node without `--id` exits beside an old etcd.

**Tests.** `test_forks.py` and `Council.J6_*`.
