# In a cluster of `up`, a plain `retire` always needed a majority

**Who found it.** A tester of the operator's tools. It came with [the need for a voucher](retire-without-a-voucher.md), and no release had it.

**How it showed.** On TCP and etcd, one of two nodes was paused. `retire` said that nothing showed etcd to be current, though the other had never lost it.

**Cause.** A node showed its vigil by writing to its ledger's file, and in a cluster's folder the ledger has none.

**Fix.** Every node that has a ledger keeps a vigil, and stores the word in the ledger's memory.

**Cost.** ThreadSanitizer is told to leave out that one store, since the server reads all words plainly. It could not see the write to the file either.

**Test.** `test_a_plain_retire_needs_no_majority_in_a_cluster_of_up`.
