# Orderly stops or a reboot left the cluster stopped

**Who found it.** Testers of the handling of machines and of the admitted limits.

**How it showed.** All machines were back, and one had every entry, but no call was served. It took a death while one of three machines was stopped, two stops beside a dead witness, or the reboot of one of two machines.

**Cause.** A stopped or rebooted node came back without its votes, and only a quorum could give it new ones.

**Fix.** An orderly stop leaves its ledger to the next process, and among three machines keeps its seats. A rebooted node whose vote is missed retires its last process ([more](../forgetting.md)).

**Cost.** While one of three machines is stopped, the others need etcd. With fewer than half of the council left, it still takes `retire`.

**Tests.** `test_three_machines_serve_again_*`, `test_two_machines_serve_again_*` and `Seats.StoppedNode*`.
