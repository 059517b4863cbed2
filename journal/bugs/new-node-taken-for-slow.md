# A janitor took its own work for a new node's slowness, and never gave it a copy

**How it showed.** In CI, under the address sanitizer, `test_a_new_node_listens_at_the_address_of_one_that_is_gone[killed]` waited two minutes for some status. The log did not say for which.
Six copies of the test on six cores repeated that. Each time the wait was `await_share`, and the new node had no copy. The janitor had logged that it "answers in 7.5 ms, and most others in 1.8 ms", or the like. No answer was wrong.

**Cause.** A round trip was timed from the beginning of the turn that sent the message to the beginning of the turn that read the reply. So it included the client's own work. That evens out among nodes with traffic.
But a node without copies is asked only for the balancer's inventories, and was compared with nodes that also answer many cheap turns. It [lagged](../slow-nodes.md), so it got no copies, and so it went on lagging.

What slowed those turns is known from the code, and was not timed. The janitor probes silent nodes just before each inventory. Here the dead node's address accepted connections, so each probe cost it the first step of a TLS handshake.
The inventory of a large cluster is long work too, so a node that joins or returns there could have met the same fate.

**Fix.** Two times are excused when a node is judged: the rest of the turn that sent a message, and the turn before its reply was read. On a crowded core the time between those turns is excused too.
The usual round trip, the janitors' pace and the metrics are as they were.

| other ways | why not |
| --- | --- |
| Judge only nodes that have given many replies. | A slow node would keep its last copies, and get the others back after every rest. |
| Compare the replies to one inventory with each other. | The handshake falls between them, and the idle node is the last to answer. |
| Probe after the inventory. | The inventory probes too, and it is not the only long turn. |

**Cost.** On TCP a turn reads the clock once more. A client whose turns are long needs a greater delay before it calls a node slow, and one that sleeps on a crowded host of loopback nodes may never do so.

**Tests.** `OwnTime.*` in `tests/mirror/batcher_test.cc`, and `SlowNode.NewNodeGetsItsShare*`. With five or six copies at once beside a compiler, the system test failed 6 runs of 16 before the fix and none of 24 after it.
Some runs of the two programs were side by side. A real node that was stopped for 11 ms in every 13 still gave up its copies. A wait of the system tests that gives up now begins its complaint with its callers.
