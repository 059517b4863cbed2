# Under overload, clients hoarded the last free slots and retired them unused

**How it showed.** The story `Harlow/Overload` with 400 gateways and little memory failed, and had been disabled. Offered
twice its best rate, the floor delivered 0.59 of it, and its p99 was still 597 ms two seconds after the overload, against 36
ms before.

**Cause.** A client doubled its stock's batch whenever two refills came close together. They also do so when each finds
little, so batches grew just when slots were scarce. In that story 10,000 to 19,000 of the 42,000 slots that were not live
lay in stocks. Those that grew too old there were retired, and had to wait for their reuse once more.

**Fix.** A batch doubles only if half of it was used, and quickly enough (`Allocator::adjust_batch`). About 1,000 slots are
then claimed and not linked. That raised the best rate with hardly any memory from 25,000 to 39,000 updates/s, and showed a
second fault: slots came free in waves, each wave let a backlog of inserts begin, and their queues lengthened the eras. So a
shortage now lasts for 32 eras after the last wait. Meanwhile inserts take their slots from the stock, the window's target is
a quarter of the usual one, and a client with a small window lets as few as two inserts wait for a slot.

**Cost.** For 32 eras after a shortage, entries are not put beside their leaves, and a link with much jitter may be
throttled. The real program's speed was not measured.

**Test.** `Harlow/Overload.*/FourHundredGatewaysAndLittleMemory`, with its limits unchanged, failed without the fix. With it
the floor delivers about 0.75 of its best rate, and the p99 is 35 ms after two seconds.
`FourHundredGatewaysAndHardlyAnyMemory` fails with only the first half of the fix. With both it passed ten seeds of ten, at
0.87 to 1.0 of its best rate where 0.85 is demanded. Before either, it failed one seed of three.
