# A janitor that had just started counted every node as old

**Found by** a tester, by reading.

**How it showed.** In a story a machine returns together with the only janitor, as after a reboot. Its node had 18 copies within 3.5 s, where rule B16 allows none for five. Clients that had not read its record yet could not have reached it without etcd.

**Cause.** A janitor knows a node's age only from its own inventories, and took all that its first one showed for old.

**Fix.** At the first inventory only a node with a region in use counts as old. Homes depend on that one already.

**Cost.** After a janitor's start, a node that is empty or silent waits 1.5 s for standbys and five for its share of copies, however old it is.

**Test.** `Balancing.B16_JanitorThatStartsWithTheMachineWaitsToo`.
