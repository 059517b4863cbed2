# A rebooted node made an old etcd count by itself

**Who found it.** A tester of the handling of machines, in a fix that had not been released.

**How it showed.** Of two machines one was cut off and replaced. The other rebooted, etcd was restored, and the first came back. Half of the acknowledged inserts were `absent`.
A second restart since the backup did the same without a reboot. And after two reboots of three, `status` advised `recover`, though only `retire` was needed.

**Cause.** The heir [retired its last process](../forgetting.md) if half of the council vouched. The wrong guess was that half meet every write which has counted. A write that counted by C5 had no majority.
`status` took a waiting heir for a process that etcd had forgotten.

**Fix.** Each node keeps its mark on its disk. The heir acts only if that is of the very process which etcd names, and etcd has the write. `status` allows for heirs.
A second tester then restored that disk with etcd, or made it read-only, and got the same wrong answers. So the half that vouches must also be in a vigil ([since deleted](../forgetting.md#one-rule)): it has read etcd without a gap since its last lease.

**Mended later.** [`retire` read the mark only as the node's user](retire-without-a-voucher.md), and [a survivor that was frozen with its clocks saw no gap](frozen-voucher.md).

**Cost.** Up to two synced writes of 16 bytes a second on a council's machine while the directory changes, on a thread of their own. Such a reboot takes about 25 s. It still needs `retire` without a writable disk, or if the survivor lacked etcd for over 5 s meanwhile.

**Tests.** `test_a_rebooted_node_does_not_make_an_old_etcd_count_*`, `test_a_disk_that_is_restored_with_etcd_*` and `test_status_names_retire_*`.
