# `recover` called etcd current while every node refused it

**Found by** a tester of the directory.

**How it showed.** etcd had a password, and was restored. The nodes still waited with their old tokens, so none reported. `recover` said that etcd was current, and the next death stopped all calls.

**Cause.** Three seconds without an objection passed for consent.

**Fix.** A node that believes etcd now says so, once it has read the request through the store that it acts on. etcd is current only if all nodes whose ledgers answer have done that.

**Cost.** That of [recover-ends-living-nodes.md](recover-ends-living-nodes.md).

**Test.** `test_etcd_is_not_called_current_while_a_running_node_has_not_confirmed_it`.
