# `vouch` and `recover` needed each other, and `vouch` knew no witness

**Found by** the tester of the operator's tools.

**How it showed.** Machines were saved and resumed, and etcd came back empty. `vouch` sent the operator to `recover`, which blamed the network. No command reached three sound logs. And a reloaded witness was never listed, so the last machine beside it could not serve.

**Cause.** `vouch` began from the directory's list of nodes. That leaves witnesses out, and is empty or old after a loss of etcd. A reloaded ledger does not answer `recover`.

**Fix.** `vouch` begins from the pleas, in whatever state etcd has. Each names its cluster, and the revision of its node's record. It is left out only if a record that is at least as new shows its process to be over. A `recover` that fails names the nodes that plead.

**Cost.** None.

**Test.** `test_vouch_*` in `test_late_news.py`.
