# One gateway's shortage of slots stopped a distant gateway's cancels

**Found by.** A tester of the core's calls.

**How it showed.** With 1,000 slots free, a near gateway entered and cancelled orders quickly. The cancels, takes and finds of another, at a round trip of 50 ms, were `unavailable`.

**Cause.** A client that awaited reuse advanced the era every 5 ms, whatever had been granted. An attempt then lived for less than the distant client's round trip.

**Fix.** No era is shorter than what is granted. Clients ask from a round trip of about 6 ms on, and not 12, since such short eras would stop them too.
That alone still let a find fail. So a client also asks when it sees eras race, whatever period it has last heard announced.

**Cost.** While a distant client makes calls, a shortage lasts longer: at 50 ms a slot comes free after about 1.6 s. Inserts that wait longer than their deadline are `unavailable`.

**Test.** `Shortage.U3_DistantClientStillCancels`.
