# `recover` ended living nodes

**Found by** a tester of the directory. Reading the code for the same mistake gave the last two causes.

**How it showed.** Some nodes refused a restored etcd, while two that had started again believed it. All entries were readable. Plain `recover` made those two exit, and up to five homes were lost.

**Causes.**

- Only nodes that refused etcd reported, and they remembered the earlier processes. A process exits once its record names another.
- A run that stalled after the reports did the same to any node that started meanwhile.
- `--give-up-data` retired every node that showed no fence keys, even one that ran and only lacked its lease.

**Fix.** Every node reports, and `recover` waits for each whose ledger answers. Before it writes a node's record, it asks the witnesses whether a later process has made a beat, and asks again once the marks are voided.
If one has, it keeps what etcd holds of that process, or else refuses. It retires only nodes whose ledgers are silent.

To take the record with the higher version would not do, since an old state takes writes too, from processes that never serve.

**Cost.** Each node reads one more key of etcd each second. A node that runs but cannot reach etcd delays `recover` by 15 s.

**Tests.** `test_a_node_that_starts_after_the_reports_is_not_replaced_by_its_predecessor` and `test_the_last_machine_gives_up_the_others_and_keeps_every_entry`.
