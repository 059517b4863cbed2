# `look`

## The problem

A publisher that reads two sides with `depth` can show half of a requote. Harlow's busiest front changes dozens of times in each round trip, so a look must not depend on plain updates standing still, and they must not pay for it.

## The options

Only the last was built. The others were rejected by argument.

| option | exact | fails beside | batches pay |
| --- | --- | --- | --- |
| Two passes that agree on their slots | no: both can miss an order that moves three times | any update at the front | nothing |
| Read every link again, as a post's sentry does | yes | any update at the front | nothing |
| A stamp with the slips; two passes if it is recent | no | a busy front with a batch in the last 0.4 s | a write |
| A stamp between the links and the commit | yes | batches | a round trip |
| A stamp between the commit and the finishing | yes | batches | a round trip in the background, which the next batch on those keys meets |
| **A stamp beside the commit** | yes | batches | a write for each list |

A reader sees a batch's result in one of two ways. Either it reads the status, and so knows of the batch, or somebody has finished a member. So it is enough that every finisher stamps first (Z13).
The owner's stamp can then share the commit's round trip, in either order. A writer that meets a committed member pays one more round trip.

A stamp is a random number and no counter, so it needs no CAS. Nothing sends a plain write twice, so no value comes back. The stamps took a 16th of the footprints' table, since a head has no free word.

## What it costs

In the wind tunnel, five levels of Harlow's busiest list took 51 round trips without batches, and none of 60 looks failed. That is the walk's own cost at a hot price.
**Beside one matcher at 2,200 fills a second, looks starve:** they took 800 to 1,600 round trips, and one of two failed in the last run. A leg commits about every 35 round trips, which is less than a pass takes.

`bench/exchange_calls.py` makes one call at a time on shared memory. These are the better of two runs on two cores of a busy machine, so only the counts are steady.

| µs | `look`, 5 levels of two lists | 500 levels | `sweep` of 1, with records | of 16 | of 256 |
| --- | --- | --- | --- | --- | --- |
| C++ | 61 | 954 | 89 | 229 | 2,669 |
| C | 54 | 772 | 93 | 215 | 2,749 |
| Python | 81 | 1,170 | 100 | 251 | 3,142 |
| asyncio | 289 | 1,871 | 1,135 | 565 | 3,856 |
| shell | 68 | 1,211 | 73 | 237 | 3,293 |
| round trips | 11 | 34 | 8 | 11 | 21 |

The worst gap in round trips was the deep look, whose walk grew from 64 entries. It now begins with as many as it wants levels. On lists at rest, 100 levels went from 20 round trips to 14, and 500 from 26 to 15.
asyncio pays for a turn of its loop in each round trip. Why its sweep of one order was slower than that of 16 was not traced.

## What is left

- A batch counts wherever it is in the list, and so does one in a list that shares the stamp. A stamp cannot say which prices it was for, since the next overwrites it. Reading every link again after a failed pass would serve a quiet front.
- Busy lists and unreachable ones both answer `unavailable`.
- No mutation covers the owner whose stamp fails, and who then leaves its members to the sweep.

## The check

A twelfth of the other schedules have two lists of *twins*, whose sums only half a batch can make differ. Each of the three conditions of Z14 has a story and a mutation that random schedules convict, the rarest after 13,326 seeds.
