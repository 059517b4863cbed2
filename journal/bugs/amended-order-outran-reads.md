# One amended order kept a distant client from reading or dropping its list

**Found by.** A tester of the walks, and later a tester of the drops.

**How it showed.** While a near gateway replaced one order a hundred times a second, every walk and find of a client 20 ms away ended `unavailable`. At 4 ms it took a faster gateway.
Once a drop [insisted on its check](drop-doomed-an-unchecked-list.md), which is a walk, drops failed too.

**Cause.** Each replace marks the entry with a link to its next version. A reader passed one version in each round trip, and found the next marked too.

**Fix.** An entry that was claimed during a call was in the list during that call, with its first link. So a read now gives it, marked or not, and goes on by that link (H6).
A reader that passes two young versions of a key reads the era. In each later era it searches anew, since following links only takes it further behind.
By the time that a distant reader gets to a version, its slot is often retired, which overwrites the era of its claim. So a retirement notes whether it came within one era of the claim.

**Cost.** Such a read waits for one or two eras. The note takes an unused combination of a claim's bits, which changes the layout.

**What remains.** An update needs a CAS on the link of the current version, so a distant one still loses to the nearer client. P14 allows that.
Reads are mended only beside a few amended orders. A tester of the clients amended 30 neighbours 60 times a second each. At 20 ms, finds, walks, counts, `dump` and `drop` still failed, against P25.
No fix for that has been tried. `test_a_distant_client_reads_many_amended_neighbours` is expected to fail.

**Test.** `AmendedOrder.IsPassedByASlowerWalk` and `IsFoundByASlowerClient`, which were expected to fail, and `AmendedOrders.H6_*`, which has drops, faster gateways and two neighbouring orders.
