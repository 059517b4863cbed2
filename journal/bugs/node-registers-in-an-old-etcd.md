# A node registered in a backup of etcd from when it was stopped

**Found by** a tester of `recover`.

**How it showed.** A node that started on such a backup refused the true disks until it was restarted, or exited after `recover`.

**Cause.** A new process met the council only when it read its predecessor's lease. If the record said that the predecessor had ended, it read none, and wrote to the old state. It then demanded that write of every other (J2).

**Fix.** Such a process asks for a hearing before it registers, and waits while the council objects or the state is disowned. It does not wait for silent seats, since they may need its vote.
Not covered, by reading: a node without `--id` that the backup does not know still reserves an id there, and one that has read somebody else's write to the old state still refuses the true disks until it is restarted.

**Cost.** One hearing at such a start, which takes up to 1.5 s if most of the council is silent.

**Test.** `test_a_node_does_not_register_in_a_backup_from_when_it_was_stopped`.
