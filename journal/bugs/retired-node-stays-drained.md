# A machine that was added in a retired one's place stayed drained

**How it showed.** A tester of the operator's tools drained a node, retired it for good, and later started one with the same name and address. That was `up` and `draining`, and got no homes.
Of three machines, the next death then left every home without a mirror, so that it took no writes.

**Cause.** The newcomer takes the id that its name and address had, and a drain belongs to the id.

**Options.**

| option | why not, or why |
| --- | --- |
| Tell the operator to run `drain --undo` | That was the first answer. It is easily missed. |
| `retire --for-good` ends the drain | A removed machine whose unit is still enabled, and which is booted once more, looks like a newcomer. It would take homes, and switching two such machines off would lose lists. |
| It also ends in the same boot, where somebody must have started the node again | That was committed. But systemd restarts a node that was only cut off when it was retired. A tester switched two such machines off as planned, and lost three homes in two runs of two. |
| **The drain ends only on another installation** | Chosen. |

**Fix.** A node's record has a digest of its host's `/etc/machine-id`. A process that follows one which was retired for good ends the drain if its digest differs.
Where it is the same or missing, the drain stays, and the log says so. An id on a tmpfs or an overlay counts as missing, since each boot may draw a new one. So a collision of the 32 bits errs on the safe side.

**The format.** The digest is a last field, which earlier programs ignore, and may drop when they change the record. It then counts as missing. `recover` and the digests of etcd carry records whole.
Every record now has all its fields, since nearly every one needs the last.

**What remains.** Machines from one image that has a machine-id, and containers, still need `--undo`. A retired node that was never drained takes homes if it is started again, as it always has.

**Tests.** `test_a_removed_machine_whose_node_*`, `test_after_another_boot_*` and `DirectoryTest.ADrainEndsWith*`.
