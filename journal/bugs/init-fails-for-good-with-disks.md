# With durable nodes, `init` kept failing after its cause was mended

**Found by** the testers of disks and of the operator's tools.

**How it showed.** `init` refused nodes that shared a machine's name, or of which only some had a data folder. The operator restarted them with the right options. Every later `init` said that another incarnation listened there.

**Cause.** A durable node never recorded its end, so its seat on the council waited for a log that no process would use again. Its heir waited for a majority.

**Fix.** On a signal, a durable node that knows of no founding shuts its gate, and then asks etcd. If the cluster is still unfounded, no client has been answered, so the node records its end.

**Cost.** Before the founding such a node may take 10 s to end beside a silent etcd, and not 1 s.
Nodes that are killed, or lose power, record nothing. If most of those come back under other options, it still takes `down --give-up-data` before `init`, which loses nothing.

**Test.** `test_durable_nodes_can_be_mended_before_the_founding`.
