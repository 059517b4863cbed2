# Rushes and mass cancels

Calls that were made by the ten thousand ended `unavailable` without any fault. A program made 50,000 calls at once on one list, with three nodes on two cores and its clients on two more.
The host was crowded, and each figure is one run. So trust the counts, and not the times.

| 50,000 inserts into an empty list | errors before | round trips each | errors after | round trips each |
| --- | --- | --- | --- | --- |
| random prices, a round trip of 1 ms | 23,701 | 21 | 0 | 4.8 |
| one price with rising times, 1 ms | 46,394 | 30 | 0 | 14 |
| 100 prices with rising times, 8 clients, 1 ms | 33,025 | 48 | 0 | 11 |
| random prices, 8 clients, 1 ms | 13,864 | 44 | 0 | 6.7 |
| one price with rising times, TCP (after step 2) | 35,884 | 23 | 0 | 16 |

Refused calls count as no round trips, which flatters the first column.

## The rush

There were three causes. A client's inserts raced each other for one link. A leaf split in two while hundreds of hints arrived, so most were lost. And the searches that followed links
stretched a round trip from 1 to 80 ms, for the splits too.

| step | gain |
| --- | --- |
| 1. [Trains](../src/list/crowd/trains.h) and [the queue of hints](../src/index/hint_queue.h), not measured apart | The first two rows had no errors. The fourth had 2,400 to 36,000, and falling times at one price 12,469. A pass of the queue took 300 to 800 ms, and at rest 35 ms for 11,000 hints. |
| 2. [The intake](../src/list/crowd/intake.h) | No errors in any row. Hops in the fourth fell from 20 to 1.3. |
| 3. Passengers need two eras left, the first reads include a queued hint, and a branch splits into many | Nothing measurable: `PriceLevel.IsEnteredInARush`, at 16 ms, still failed with 15 seeds of 32. Its tree is a level lower. |
| 4. A second attempt does not wait at the intake, and a rush takes pages from the stock | 2 seeds of 32 |
| Claiming the pages of a whole pass in advance | 10 of 64, so it was taken out |
| 5. An insert whose cached leaf has split begins at a queued hint | none of 64 |

A train has 32 seats, and one for its driver. With all inserts aboard, each lost CAS would cost thousands of writes. Other sizes were not measured.

**Cost.** A client that stops in a rush takes its queued hints with it, which may be a thousand or more. The last entry of each train has its hint stored at once, so the level's end is found.
A search into the midst of that stretch follows links and leaves waymarks, and on a slow link may fail meanwhile.

| the wind tunnel's busiest list, seeds 1 and 2 | errors | round trips of an insert | p99 | entries a round trip of a walk |
| --- | --- | --- | --- | --- |
| before | 0 | 5.68, 6.26 | 14, 17 | 3,397, 3,983 |
| after | 0 | 5.87, 6.12 | 16, 15 | 2,339, 3,088 |

Walks lost because a lifter's new leaves also waited for a split of their branch into many. That is now kept for rushes. From a cold start at 24 ms, with seeds 4 and 5, a round trip yielded 2,630 and 3,920 entries before,
1,908 and 2,008 with those splits, and 3,299 and 2,409 now. Those runs had 26 and 0 errors before, and have 78 and 3 now. With four seeds on the code in between they had 120, against 28. Single runs vary by as much, so a small loss there is possible.

## Mass cancels

| cause | mend | gain |
| --- | --- | --- |
| Tens of thousands of cancels that were held back each woke once in a round trip, which took 60% of the processor. | They look less often the more they are. | Oldest first: from 6,089 errors to none. |
| A cancel of an entry without a hint went back to the start of the marked run before it. | It follows the last marked entry's link as a hint. | Both stories with many missing hints pass, with 12 seeds of 12. |
| Every run had a search at once. | Of a flood only the lowest runs do. | Of 14 scenes, 1 had errors and not 4. |
| The read set was searched for each entry of a long run, which took 33% in one scene. | Marked copies are appended. | Not measured apart. |

At first those links were followed through retired entries too. One stale hint then kept a cancel in a run that was long gone, with one seed of 24.

A cancel is now held back for half of its deadline at most. **What remains:** 50,000 cancels at once at 1 ms still had 1 to 5 errors in two scenes of eight, both straight after a rush. Eight clients on two cores can also have thousands refused.

## Under faults

Five clients made 5 million calls in batches of up to 2,500 inserts, with duplicates, cancels and drops, while nodes were killed and frozen and clients paused. The answers agreed with the final lists, also after `resolve`, and nothing leaked.

A reader found that a train was known only by its link, and a stone has the same one in each use of its block. An insert could so have taken its position from a train of the block's last use, whose reply was very late.
The claim now counts too. No run has shown that. `TrainUnderWay.*` tells it, with a claim that is changed by hand.

## Not mended, and not found

- One client's replaces of one key go one after another, at three round trips each. Of 1,000 made at once at 1 ms, half are refused. 32 clients that raced for one key had no error, and took 400 round trips at most.
- A [very long marked run](bugs/marked-run-blocks-inserts.md), and [walks among newer entries](bugs/outrun-walks.md), are as they were.
- In a list without an index the first long search still fails. Its client remembers how far it came, so a repeated call gets through.
- `depth` of ten levels took 48 µs on a list of 100 and 37 µs on one of 500,000, with about one order to a level. It reads every order of the levels that it sums.

An update takes about 0.6% more instructions for all this.
