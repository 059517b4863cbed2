# Once the first 63 homes were lost, no slot came free again

**Found by** a tester, in a cluster that had lost 75 homes.

**Cause.** An era has 46 bits, and each home's word had a range of 2^40. So only 63 homes could hold the era.

**Fix.** The 64th range, which was unused, is shared among all other homes. Each gets 2^26 eras, and then passes the era on as any home does.

**Cost.** None in a cluster that has one of its first 63 homes. Beyond those a home's word lasts for 38 days of trading, or four while slots are short. That is time enough to found a new cluster, as any loss demands.

**If every home is lost,** new machines get none. That was listed with this bug, and is none. The names of all lists are in the first homes, so every `create` and `open` must answer `lost`, and nothing could use a new home.
To begin with an empty catalogue instead would answer `no_such_list` for lists that are lost.

**Test.** `EraWord.E7_EraGoesOnBeyondTheFirst63Homes`. It uses those words up instead of losing their homes, which `Eras::read` passes over alike.
