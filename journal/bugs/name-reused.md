# A leftover janitor declared the homes of a new cluster lost

**How it showed.** A cluster's nodes were stopped, its keys deleted from etcd, and a new one founded under the same name. One old
janitor still ran. It declared homes of the new cluster lost, although all of its nodes were healthy.

**Cause.** Nodes check a caller's cluster id, but nothing checked that of a writer to the directory. The janitor read the new
placements, kept its old records of the nodes, which said `ended` and had higher revisions, and so found both copies gone.

**Fix.** Rule R13. `Store::put_each` takes *guards*: records that must be unchanged at the instant of the put. Every write of
`ClusterDirectory` is guarded by the settings that it first read, which hold the cluster's id. In etcd the guards are comparisons of
the same transaction. The embedded store had a CAS for each key, and now has one for the whole store, still without a lock.

**Cost.** Two more comparisons in each transaction, and no more round trips. Writers of the embedded store now race even for different keys.
Neither was measured. Reads are not guarded, so a leftover process does not exit by itself.

**Tests.** `DirectoryTest.R13_*`, `StoreTest.PutsNothingOnceAGuardHasChanged` and `StoreTest.AGuardHoldsAtTheInstantOfThePut`, on both stores.
