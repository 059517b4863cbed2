# Inserts that rush into an empty list failed without any fault

**How it showed.** In the simulator a tester made 30,000 inserts in random order into an empty list, with 1,024 calls open. With one seed of 40, 270 failed. On later code, with one client:

| round trip | inserts | calls open | seeds | with errors |
| --- | --- | --- | --- | --- |
| about 2 ms | 30,000 | 1,024 | 600 | none, though most runs took about 1 s and the slowest 2.4 s |
| about 2 ms | 30,000 | 4,000 | 48 | one, with 763 |
| about 16 ms | 4,000 | 1,024 | 12 | all, with 186 to 580 |
| about 16 ms | 4,000 | 64 | 3 | none |

**Cause.** The index begins as one leaf, and a client splits a leaf only once at a time, which takes several round trips. A hint that finds its leaf full waits a little, and then takes the place of another. So a rush
leaves stretches without hints. In the run with 763 errors, one leaf had 55 hints for 513 entries after 1.2 s, and every insert that failed had its key in that leaf's range. Such an insert follows the links, one in a round trip.
Those near the stretch's start end first, and their hints fill the leaf. So each of its splits, about 30 a second, cut off only a small part at the low end.

**Fix.** [Trains, a queue of hints and an intake](../trains.md).

**Test.** `PriceLevel.IsEnteredInARush` is the third row.
