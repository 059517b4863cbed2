# A rebooted node made an old etcd count by itself

**Who found it.** A tester of the handling of machines, in a fix that had not been released.

**How it showed.** Of two machines one was cut off and replaced. The other rebooted, etcd was restored, and the first came back. Half of the acknowledged inserts were `absent`.
A second restart since the backup did the same without a reboot. And after two reboots of three, `status` advised `recover`, though only `retire` was needed.

**Cause.** The heir [retired its last process](../forgetting.md) if half of the council vouched. The wrong guess was that half meet every write which has counted. A write that counted by C5 had no majority.
`status` took a waiting heir for a process that etcd had forgotten.

**Fix.** Each node keeps its mark on its disk. The heir acts only if that is of the very process which etcd names, and etcd has the write. `retire` on that host reads it too. `status` allows for heirs.

**Cost.** Up to two synced writes of 16 bytes a second on a council's machine while the directory changes, on a thread of their own. A node without a writable disk needs `retire` after such a reboot.

**Tests.** `test_a_rebooted_node_does_not_make_an_old_etcd_count_*` and `test_status_names_retire_*`.
