# After a plain `retire`, a restored etcd counted

**Who found it.** Testers of the admitted limits and of the argued losses.

**How it showed.** etcd was restored, and the nodes that it took for dead were retired. Up to 120 of 120 answers were stale or `lost`, while a living machine had every entry.
In another scene two retired nodes served again, since the one that had their fences had been restarted in order.

**Cause.** Rule C5 excused ended seats even if nobody was in favour. Nodes without a seat in the old council were never asked. An orderly stop gave up its ledger.

**Fix.** Rules C5, C7 and G6, and the bequest of a ledger ([the options](../forgetting.md)). `retire` also reads the mark in a crashed node's file. `recover` gets the lists out.

**Cost.** One write to an old etcd. [Some cases remain](../forgetting.md#what-is-left).

**Tests.** `test_retire_does_not_make_an_old_etcd_count`, `test_a_retired_node_meets_its_fence_*`, `Council.C5_Nobody*`, `Council.C7_*` and `Gate.G6_*`.
