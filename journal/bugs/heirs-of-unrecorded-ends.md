# Heirs made an etcd count that lacked their ends

**How it showed.** Seed 576151391000000269 broke S5. Two of three machines, with two nodes each, stopped in order. The third went on alone and lost its power, and etcd was put back to before the last of those stops.
The third machine's node without a seat came back. A new client then believed the old state, and so could have gone by an old placement.

**Cause.** In that etcd the node had not stopped. So its heir took it for crashed, had that confirmed by other heirs' testimony, and inherited its vote without [V4](heirs-vouch-for-an-old-etcd.md), which only guards recorded ends.
Its mark was from just before its end, so it had no objection. The stories had one node on a machine, where too few witnesses come back for that.

**Fix.** V6: once a process has recorded its own end, it raises its mark to etcd's latest write, as an heir does by V5. The heir then objects to any state without that end.

**Not chosen.** A word in the ledger that says "stopped in order", written before the end, would leave no gap. But if etcd is stopped first, no end is recorded, and all heirs would wait for each other.

**Cost.** Two reads of etcd and one sync at a stop.

**What remains.** A process that is killed, or loses etcd, in the milliseconds between its record and its mark. It also takes the loss of all who knew, and a restored etcd. That is a known issue, with a story. The judge of the random schedules does not excuse it.

**Tests.** Without the fix `Reboots.V6_*` fails with 16 of 16 seeds, and `test_a_node_that_stops_in_order_leaves_a_mark_*` in 12 of 12 runs. No test reads the mark back from the disk.
