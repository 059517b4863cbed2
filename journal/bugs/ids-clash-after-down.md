# After a machine was replaced, the cluster did not come back from `down`

**Found by** a tester of the backups.

**How it showed.** One node had `--id`, as a replacement must, and the others had none. After `down --save` one of those took that id first. The replacement exited at every start, and `init --restore` lacked a node.

**Cause.** The removal forgot all ids, and nodes were numbered by arrival.

**Fix.** The removal leaves each node's id, machine and address beside the tombstone. A node without `--id` takes its former id, or else one that nobody had.
To let an `--id` yield would have covered a first founding too, but a node would then run under another id than it was given. So under a new name, still give `--id` to all nodes or to none.

**Cost.** One more record stays in etcd. A node at another address gets a new id, so the ids may have gaps.

**Test.** `test_nodes_keep_their_ids_through_a_shutdown`, which failed before.
