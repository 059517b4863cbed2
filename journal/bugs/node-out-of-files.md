# Nodes that ran out of open files shut every newcomer out, in silence

**How it showed.** A tester of stress gave nodes 256 files. Beside 80 idle clients, no new client or dump was served.

**Cause.** A node closed its most silent client only when its connections came within 32 of the limit. The rest of the process had over 80 files open.

**Fix.** Once it has been given a high descriptor, the acceptor counts the free ones for each caller that proves itself. If few are left, or none for a waiting caller, the most silent client makes way, and the log names the limit. A process that cannot open a socket to a node warns of its own limit.

**Cost.** Near the limit, each new connection costs a `poll` of all descriptors.

**Test.** `test_idle_clients_make_way_at_nodes_that_are_short_of_files`.
