# `status` advised `init` after etcd's loss, and the way out failed

**Found by** a tester of the operator's tools.

**How it showed.** On an empty etcd, `status` said that `farlist init` founds the cluster, which docs/recovery.md forbids. That `init` waited in vain but left its settings, so `recover` refused. It advised `down --save`, which fails on a cluster that was never founded.

**Cause.** An empty etcd looks like a new one, and the message knew only that case. The refusal took the other cluster for a founded one.

**Fix.** The message names `recover` first. Beside a cluster that was never founded, `recover` names `down --give-up-data`. That then says to leave the earlier nodes running, and no longer that they free their memory and may be stopped.
`down --save` still refuses such a cluster: it would have to replace the file with an empty dump, or succeed without writing it.

**Cost.** None.

**Test.** `test_the_advice_leads_from_an_empty_etcd_back_to_the_lists_even_after_init`.
