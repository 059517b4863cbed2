# Heirs that had lost their seats made a restored etcd count

**How it showed.** Seed 224352362000000165 broke S5. Two of three nodes stopped in order. The third made a council of its own, went on, and was lost. The two came back, and etcd was then put back to just after their stops. A client believed it.

**Cause.** [V4](heirs-vouch-for-an-old-etcd.md) asks nothing of an heir that has no seat, and nobody raises the mark of such a ledger. But it still answers for the old council (G6). The heirs had seen no write count, so they disowned nothing (C7).

**Fix.** V5: an heir raises the mark to etcd's latest write once it has registered, and only then answers under the earlier names. That also covers writes that count between V4's question and the registration.

**Cost.** Two reads of etcd at a restart.

**Test.** `Reboots.V5_*`.
