# No command got the lists out of the last machine once etcd was lost

**Found by** reading, during the work on [recover-ends-living-nodes.md](recover-ends-living-nodes.md).

**How it showed.** Of two machines one died, and etcd with it. The other had every list. `recover` refused for want of a majority, and `retire`, which would have mended that, needs a directory.

**Fix.** `recover --give-up-data` goes on without a majority if enough witnesses answer to fence each silent node, which is the rule of `retire`. It restores the nodes' records, retires the silent ones, and then turns to the homes.

**Cost.** As with `retire --give-up-data`, it rests on the operator's word that the others are gone.

**Test.** `test_the_last_machine_gives_up_the_others_and_keeps_every_entry`.
