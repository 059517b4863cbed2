# A janitor that had just started counted every node as old

**Found by** a tester, by reading.

**How it showed.** In a story a machine returns together with the only janitor, as after a reboot. Its node had 18 copies within 3.5 s, where rule B16 allows none for five. Clients that had not read its record yet could not have reached it without etcd.

**Cause.** A janitor knows a node's age only from its own inventories, and took all that its first one showed for old.

**Still open.** We let only a node with a region in use count as old at the first inventory. `Protection.EveryHomeGetsAStandbyAfterAMachineJoins` then lacked a home with seeds 1 and 15, so that is undone.

**Test.** `Balancing.DISABLED_JanitorThatStartsWithTheMachineWaitsToo`.
