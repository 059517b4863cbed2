# Without etcd, a connected client could not use homes that had moved

**How it showed.** A machine was drained and given back, and etcd then stopped. Every home was sound, but 10 of 40 lists refused an insert from a client that
had not used them since. After three machines had restarted in turn, 18 of 40 did. No answer was wrong.

**Causes.** A refusal tells of a home's new route only while one of its old regions is still a copy. And a client learned of a new node, or of a node's new process,
only when a home there did not serve it. Both times only the directory was left to ask.

**Fix** (rule R18). If the directory has failed, or has kept a repair waiting for 100 ms, the client *surveys* the nodes: it reads every fence key, as janitors do, and so
learns every route. No node can vouch for a process (F4), so a client on etcd also rereads the nodes' records in the background. Both cases then refused nothing, and the slowest insert
of the second took 114 ms.

**Cost.** Each client that is polled lists the nodes' records every 2 s on average, and beyond 20 nodes every 0.1 s times their number. That is at most 500 listings a second for 1,000 clients ([now twice that](moves-without-a-standby.md)). We did
not measure what that costs etcd. A listing tries one member for a second, and a repair's visit may wait behind it. A client surveys at most every 250 ms, or 100 µs for each region of the cluster.

**What remains.** A node that started since the client last read the records is out of its reach until etcd is back. For a client that is not polled, such as a shell that waits for input, that is all the
time since it last was. Homes on such a node fail over if their standby is within reach. A survey cannot tell that a home is lost, so calls on one are `unavailable` meanwhile.

**Tests.** `Routes.R18_*`. All but the one that bounds the visits were seen to fail without the fix. They start `Homes::follow_nodes` themselves. That `connect_engine` starts it was checked only with the real
processes above.

**A second reading** looked for a way from a survey to a stale, half-copied, superseded or fallback copy, and found none. A survey believes only what a refusal would: the key of an open copy, and a later route than the one that is known.
