# A member of etcd with an empty or an old disk was believed

**How it showed.** A tester of the operator's tools found both cases.

- One member of three lost its disk, started without the `--initial-*` options, and founded an etcd of its own at the old address. A third of the
  new clients were told that there is no such cluster. A waiting `drain` moved on to it, found no homes, and said that the node may be stopped.
- One member came back with an old disk while another had been away, and the two elected a leader. Nodes read the records of their predecessors,
  took themselves for superseded, and exited, in one run all of them. New clients found every home out of reach.

**Cause.** Any answer in etcd's format was taken as the directory's. Only a client's placements were compared with what it had seen.

**Fix.** It is in the store, so it holds for every reader and writer ([etcd_history.h](../../src/directory/etcd_history.h)). Each write leaves a trace
under a random key, and names it in a head, which each transaction reads. A transaction does nothing unless the latest trace that its process has seen is there. A process
that starts asks all members.

To compare etcd's revisions, or the versions of records, would have been less work. But those go on rising in the state that has gone back, and
soon pass the true ones: roll calls alone raise a node's record. And a write would have landed before its answer was refused.

**Cost.** Every read is a transaction with one more comparison and one more key, and every write puts two more keys. Traces stay, at most 65,536 small keys.
A process connects to every member when it starts, and waits a second for each that is silent. Founding needs half of the members in the URL.
Once etcd has gone back, even by a write that did not matter, the cluster is as without etcd until the true disks return, or it is dumped.
A process does not follow its directory into another etcd.

**What is left.** A process that has seen nothing cannot tell, if it reaches only members that have gone back.
A mark that warned it [did more harm than good](etcd-rebuilt-member.md). And a writer in the state that has gone back draws the trace that
a process is looking for with a chance of one in 65,536.

Nor can a process tell that has not read the directory since the old disk was current. A tester of this fix found that idle gateways stayed with an old member beside a true one,
and answered `lost` for sound lists, for some even after etcd was mended. By reading, they find the regions of the old records reused, and give the homes up.
[A later fix](old-etcd-believed.md) keeps both kinds of process from acting on such records.

**Tests.** `system/test_etcd_disks.py`. All of them fail without the fix.
