# After most machines had rebooted, nothing could be started or retired

**Who found it.** It was a known issue.

**How it showed.** Three of four machines rebooted. Their nodes waited for good, `retire --give-up-data` refused, and the lists on the fourth could not be dumped. After two of three, all calls failed until an operator came.

**Cause.** A fence needs half of the witnesses, and theirs had lost their ledgers. Nothing told that from a partition. An heir retired its last process only beside half of the council.

**Fix.** An heir at the same address that finds its last process's memento, but no lock, [testifies](../../src/membership/testimony.h) that the ledger is lost. A fence does without the silent witnesses if all of them do so.
An heir retires its last process as a plain `retire` would, if the council will then be carried ([V3](../../src/membership/vouchers.h)). Where a home is lost it takes `--give-up-data`, as the heir's log says.
It testifies from a thread, since heirs that retire at once need each other's word. The boot id is not used: clones share it, and a container's /dev/shm can go without a reboot.

**What remains.** Machines that never come back, or have lost their disks, testify to nothing. Copies of the disks of all silent witnesses, started at their addresses while the originals reach neither etcd nor the other nodes, would fool the fence.
Without `--give-up-data` those originals have no home of their own to serve.

**Cost.** One write to etcd a second for each rebooted node that waits. A testimony has one more field.

**Tests.** `test_the_lists_that_outlive_the_reboot_*`, `test_one_of_two_machines_and_their_witness_*` and the stories of `Reboots`. The simulator now has testimonies, mementos, vigils and heirs that retire.
