# A machine that was added in a retired one's place stayed drained

**How it showed.** A tester of the operator's tools drained a node, retired it for good, and later started one with the same name and address. That was `up` and `draining`, and got no homes.
Of three machines, the next death then left every home without a mirror, so that it took no writes.

**Cause.** The newcomer takes the id that its name and address had, and a drain belongs to the id.

**Options.**

| option | why not, or why |
| --- | --- |
| Tell the operator to run `drain --undo` | That was the first answer. It is easily missed. |
| `retire --for-good` ends the drain | A removed machine whose unit is still enabled, and which is booted once more, looks like a newcomer. It would take homes, and switching two such machines off would lose lists. |
| **The drain ends unless the newcomer may be that machine after a reboot** | Chosen. |

**Fix.** A node's record has a digest of its host's `/etc/machine-id`. A process that follows one which was retired for good ends the drain if its digest differs, or if it runs in the same boot, where somebody has started it again.
Where the boot is another and the digest is the same or missing, the drain stays, and the log says so. So a collision of the 32 bits errs on the safe side.

**The format.** The digest is a last field, which earlier programs ignore, and may drop when they change the record. It then counts as missing. `recover` and the digests of etcd carry records whole.
Every record now has all its fields, since nearly every one needs the last.

**What remains.** Machines from one image that has a machine-id, and containers without one on a new host, still need `--undo`. A host that draws its id at each boot passes for new.
So does a node that was only cut off when it was retired, and is restarted by systemd once it learns of that. A retired node that was never drained has always come back like that.

**Tests.** `test_a_machine_that_is_added_in_the_place_of_a_retired_one_*`, which failed before, `test_after_another_boot_*` and `DirectoryTest.ADrainEndsWith*`.
