# A second process took the id of a living node that no home needed

**How it showed.** A tester of the core started a second process under the id of a node that had just been restarted, on a host that could not reach it. In 19 of 30 tries the newcomer took the id,
and the healthy node exited. Nothing was lost, but P56 promises that the newcomer is refused.

**Cause.** The newcomer announced itself, and took the id as soon as no home needed the node. For a node that holds little, that is sooner than its next look at the directory.

**Fix.** Unless the last process is known to have ended, its heir waits for two seconds after announcing itself. A living node looks four times meanwhile.

**Cost.** The replacement of a dead machine takes up to two seconds longer. A node that is kept from etcd for those two seconds can still lose its id, which harms no home (R11).
A tester of the fix saw that in 2 of 30 tries, with etcd's leader paused just after the announcement. The first tester's scene passed.

**Test.** `test_a_living_node_that_no_home_needs_keeps_its_id_*`, which failed before.
