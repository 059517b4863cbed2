# A node that had been frozen with its clocks vouched for an old etcd

**Who found it.** A reader of the fix for [rebooted nodes](reboot-makes-old-etcd-count.md).

**How it showed.** In the simulator, a node is frozen with its clocks while the others go on. Those reboot with old disks, and etcd is restored. Their heirs retired them, and a client believed the old etcd.

**Cause.** A vigil measured its gaps by the node's own clock alone. All else is bit for bit as it was at the backup.

**Fix.** The time of day has moved on. A vigil ([since deleted](../forgetting.md#one-rule)) now shows it, and counts only within 5 s of its reader's. If the frozen machine's time is set right, that leap ends the vigil.
A wrong time can only cause a refusal. To be fooled, the reader's time must have gone back by as much, which makes the cluster an island that was restored as a whole.

**Cost.** If the machines' times differ by over 5 s, a reboot that costs the majority needs `retire --give-up-data`.

**Test.** `Reboots.V2_*`.
