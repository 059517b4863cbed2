# A node waited for ever for its only witness, whose disk was gone

**How it showed.** Two durable machines without a witness lost power, and one came back with an empty disk. The other stayed in doubt, with every list on its disk. Not even `retire --give-up-data` worked.

**Cause.** The survivor needed the lost node's ledger, or its end, to leave its doubt (G12). The fence that would have ended it needed the survivor's vote.

**Fix.** Nothing that is left can show that the disk is current, so it takes an operator's word: `node --trust-disk`. The node still gives its log up if any witness or etcd objects, and still answers no client without a lease.

**Cost.** None without the option.

**Test.** `test_one_of_two_machines_that_has_lost_its_disk_*`.
