# Takes starve behind oldest-first cancels

**How it showed.** While another client cancelled the best orders by rising key, most takes were `unavailable`. Little more than one cancel in a round trip was enough.

**Cause.** A take knows that the earlier entries are gone only a round trip late, and by then its own is gone too.

**Fix.** A take that has seen eight keys go lays an *ambush* (H18). It walks the first entries, reads them again in each round trip, and meanwhile reserves those at the places 2, 4, 8 and so on, again and again.
Their cancels lose, until one of them is first. It needs no new state in memory, and changes no cancel.

Takes that succeeded in the story, at a round trip of 10 ms. Strangers reserve before they mark, and owners do not.

| cancels in a round trip | 8, owners | 8, strangers | 20, owners | 20, strangers |
| --- | --- | --- | --- | --- |
| A new walk after each lost race, of 256 entries and then more; posts raised without the reserved bit | 20 of 20 | 11 of 20 | 18 of 20 | 5 of 20 |
| The same with the bit, to which strangers give way | 20 of 20 | 19 of 20 | 13 of 20 | 8 of 20 |
| One walk of 2,048, which serves for many races; without the bit | 30 of 30 | 30 of 30 | 30 of 30 | 29 of 30 |
| The same with the bit | 160 of 160 | 160 of 160 | 159 of 160 | 160 of 160 |
| And it races for an entry that is no post only once that has stood for four looks (chosen) | 160 of 160 | 160 of 160 | 160 of 160 | 159 of 160 |

- A *short* walk was the mistake. It took 40 to 55 round trips to get one entry past the run, where a wide one takes about 30 for two thousand.
- Following links from the head through hinted copies failed 9 of 10 at 8 cancels: entries among stones have no hints.
- In the one failure that we read, the walk took 122 round trips. That is the known issue which is left. An ambush cannot help a taker that is far slower than the cancellers either.

**Cost.** A held cancel takes some round trips more, and a stranger's may give up its signature (K3). A take that has mostly lost races, as to other takers, walks only 128 entries.

**Tests.** `CancelledFront.TakeSucceeds*`, `Take.H18_*` and `test_a_take_succeeds_while_the_oldest_*`. Random schedules seldom lay an ambush. With its thresholds at zero and one, so that nearly every take did, 12,000 passed.
