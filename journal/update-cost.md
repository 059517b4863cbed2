# What an update costs its gateway

**The problem.** The second data path halved an update's round trips, and its rate still fell short
([data-path](data-path.md)). A profile showed no function that dominated, and whole runs differ by a quarter,
so no small gain could be told from noise.

**The answer.** With 64 calls in flight an update was dear because it took 14,400 instructions. With 1,024 it also
missed the cache 200 times, and a gateway that shares its core misses on nearly everything. An update now takes
about 10,200 instructions, and the misses that remain are overlapped.

## Two instruments

**The meter** (`bench/cost.py`, and `bench/cost/`) runs real clients against real node memories in virtual time, and
writes all that a gateway is told to a tape. It then replays each gateway alone under callgrind. The transport is not
counted, and the making of orders, about 700 instructions, is. One program's count repeats to 0.01%.

A change to the traffic changes the races, though. The first meter counted one gateway, whose figure ran from 10,173 to
10,851 over six seeds. The cause was whether that gateway came to pave a busy level. So the meter now takes the mean
of all four gateways over three seeds. CI holds that against `bench/cost.json`, and fails at a tenth more.

Valgrind hides AVX-512, so every processor with AVX2 gives the same count. The record also has the count without the
functions that the loader chooses by processor, and only that one is compared on a processor without AVX2.

**The switch** is a throwaway patch that changes a variable every 20 to 100 ms, in all processes at once, and sums the
rate under each value. It resolves about 3% on a quiet machine. Percentages below are its figures, one for each run.

## The account

These are the first thirteen steps together, on one gateway.

| for each update | 3f60caa, three seeds | after | 3f60caa, 1,024 in flight | after |
| --- | --- | --- | --- | --- |
| instructions | 14,651, 14,414, 14,257 | 10,245, 9,970, 10,027 | 16,134 | 14,094 |
| misses in 1 MiB, prefetched or not | 18, 18, 16 | 15, 12, 12 | 215 | 311 |
| KB of frames for an open call | 4.2, 3.8, 4.2 | 3.8, 3.7, 3.2 | 4.4 | 3.7 |
| round trips, awaited + background | 2.5 + 1.5 | 2.5 + 1.2 | 2.9 + 1.5 | 3.3 + 1.4 |
| chains; messages; KB; allocations | 13.1; 0.54; 2.1; 0.46 | 12.0; 0.28; 2.0; 0.34 | 14.0; 0.55; 2.5; 1.2 | 14.3; 0.17; 2.7; 1.5 |

No function had dominated because the cost was inlined everywhere: a CAS took 200 instructions to encode for each copy.
With the checks of deadlines and the carried fans on top, the mean of all gateways was 10,420. Signed comparisons in the
scan of a leaf, one size for a full message and one pass fewer over a leaf brought it to 10,223.

The rates are millions of updates a second, from 3 nodes and 4 gateways on eight cores of a busy machine, run alternately.

| in flight | 3f60caa | after the thirteen steps | ratio of medians |
| --- | --- | --- | --- |
| 64 | 1.56, 1.47, 1.47, 1.43, 1.30 | 2.06, 2.20, 2.07, 2.15, 2.15 | 1.46 |
| 64, with 2 nodes | 1.33, 1.38, 1.33 | 1.72, 1.76, 1.80 | 1.32 |
| 1,024 | 1.08, 0.62, 0.65, 0.50 | 1.40, 0.98, 1.04, 0.85 | 1.60 |
| 1,024, over TCP | 0.61, 0.64, 0.61, 0.53 | 0.88, 0.72, 0.76, 0.85 | 1.31 |

## The steps

| step | effect |
| --- | --- |
| A chain stays in registers, fence keys are kept ready, and one byte says whether a node's open message will do | It saves about 1,700 instructions, and [g++ then miscompiled `Memory::finish`](build.md#vectors-of-adjacent-words). |
| A leaf is scanned by vectors, and a prefix is made without a loop | It saves about 1,700 instructions. |
| That scan compares signed words, the only kind that AVX2 knows | It saves about 180 more. |
| A client remembers 32,768 inserts of one cache line each, and not 8,192 | A cancel's round trips fall from 1.83 to 1.74. The table grows to 2 MiB in a client that inserts fast. |
| A hint goes with the linked bit, and unanswered, unless its insert met a rival | It saves 0.19 round trips. At 64 in flight +2%, at 1,024 −4%, over TCP +2%. |
| A link's CAS is awaited without a coroutine of its own | It saves about 350 instructions. |
| A run of marked stones is passed in linear time | The quadratic search had taken 3,700 instructions an update in one run. |
| The frames of ready tasks are prefetched | See [below](#prefetching-frames). |
| A message is full at 8,000 bytes, and not 2,000 | See [below](#larger-messages). |

Three more steps had not been shown to pay, so each part was taken out again by itself.

| without | effect | so |
| --- | --- | --- |
| Not looking again for a hint that a remembered unlink has erased | 1% more round trips, 2% more bytes; −3.7%, −0.8%, −0.3% | kept |
| A branch's steps in the branch itself | The same instructions, and 14.1 misses in place of 13.2; a cold turn would need one more yield for each level | kept |
| A second prefetch of the line that will remember an insert | −1.5%, −0.2%, +0.9% | dropped |
| A pool of frames that has no destructor, and so no check at each use | 117 more instructions | kept |
| Avoiding the copy of a `Step` in `Calls::insert` | 7 more instructions | dropped |
| An option that keeps g++ from clearing a slot by `rep stos` | 15 more instructions | dropped |

Twelve replays of one tape without callgrind agreed: only the pool's check made a difference that could be seen, about 3%.

### Larger messages

A node serves one message at a time, so a limit of 2,000 bytes had been chosen to keep small messages from waiting
behind large ones. Slow networks already had 8,000 ([unlinking](unlinking.md)).

| going back to 2,000 bytes | rate | an insert's round trips | lost CASes of an update |
| --- | --- | --- | --- |
| 64 in flight | −8%, −1%, −4% | 3.16 become 3.15 | 0.12 stay |
| 1,024 in flight | −8%, −9%, −4% | 4.29 become 3.69 | 0.27 become 0.18 |
| the same over TCP | −8%, −6%, −3% | | |
| the same with 16 gateways and 8 nodes | | 7.10 become 6.96 | 0.61 become 0.64 |

So large messages do lengthen races at 1,024 in flight, by a sixth of an insert's round trips, and are still the faster.
Those runs had a limit of 7,000. In nine more, 8,000 differed from that by a median of −0.7%, so one limit of 8,000 now serves
every network. We first chose 7,000 for all, and the hot spot's story `SkewedClocks` then took 9.6 round trips for an insert in
place of 4.0. So small a change should not do that, and we do not know why it did.

At 400,000 updates a second beside a checker, the p99 of ten runs was 68 to 852 µs before the thirteen steps. After them it
was 77 to 737 µs in eight runs, and 3.2 and 23.6 ms in two, on a busy machine. Those two are not explained.

## A gateway that shares its core

In `harlow.toml` on one machine, some twenty gateways share a core, so each turn is *cold*: all that it touches is in
memory. A line from there takes 150 ns, and 7 ns if many are prefetched together. A turn has a fixed cost of about 13 µs.

| step | work for an update |
| --- | --- |
| A cold turn prefetches in stages: the messages in flight, then their batches, results and homes, and then every frame of each ready task | From 16.2 to 11.5, from 11.6 to 9.0, and from 15.8 to 12.0 µs |
| A new call yields between the dependent misses from its list to the open message for its leaf's node, so that those of all new calls overlap | From 11.2 to 10.7 µs, once |

What is left goes to the list and its index (24%), the batcher and rounds (17%), yields (13%), prefetching (12%), the transport
(10%), cached branches (10%), the floor's records (9%), and allocating and copying (5%). A third of the simulator's schedules
have cold turns, since those yields change the order of tasks.

### Prefetching frames

There were two ways. With many tasks, the scheduler fetched three frames each of sixteen tasks at a time. In a cold turn it
found all the stacks first, and fetched those of the next task but one. Now one way serves both: seven frames each of sixteen
tasks. These runs were on six cores of a very busy machine, and the crowd was 60 nodes and 120 gateways.

| against today's way | 1,024 in flight | the same over TCP | the crowd |
| --- | --- | --- | --- |
| No frame is prefetched | −11%, −9%, −18% | −11%, −10%, −10% | −10%, 0%, −11% |
| The two earlier ways | −3%, −6%, −2% | −2%, 0%, −3% | −3%, +9%, −1% |
| No turn counts as cold | | | −19%, −14%, −15% |
| New calls do not yield | | | −4%, +8%, −8% |

The scheduler reads a frame's promise to find the frame that waits for it, which would be wrong for a coroutine of any other
type. So everything that wakes a task takes a `TaskFrame`, which can be made only from a task's handle. A user's own kind
of coroutine may await a task, and the climb ends below it.

## An update in a crowd

On `harlow.toml` an insert takes 4.2 round trips, where 16 gateways on 8 nodes take 3.3. To see why, the meter learnt to pace
its gateways, and to make each wait 300 µs for its core whenever it has nothing to do. `bench/cost.py --crowd` runs 400 such
gateways on 100 nodes. Its inserts take 4.2 round trips too. It sends 8.9 messages for an update, where the real floor was seen
to send 6.5, so it probably overstates what messages cost.

**An update there took 19,200 instructions and not 10,250, and most of the difference was the batcher's.** With 3 nodes, 43 chains share a
message. In the crowd 1.6 do, and each message took about 750 instructions to begin, send, watch and end.

These are the round trips of all of `harlow.toml` in the meter, counted by a throwaway patch for 0.3 s after 2 s of warm-up.

| for each update | round trips |
| --- | --- |
| The least that its inserts, cancels, replaces and fills could take, with one CAS for each remembered unlink | 2.57 |
| Unlinks that search. 0.19 do: 0.08 after a remembered one failed, 0.07 after a cancel by handle, 0.04 after one by key or a replace | 0.58 |
| Stale or missing branches, which 15% of the searches meet, and three fills in four | 0.32 |
| Fans, splits, merges, checked hints and retirements, in the background | 0.29 |
| Inserts that hop, lose their CAS or write their entry again | 0.19 |
| Inserts that find no slot at once. Nearly a quarter lose their claim | 0.11 |
| Marks that lose, because the entry's successor has changed | 0.11 |
| All, with rounding | 4.2 |

So no single cause is worth more than a seventh, and all of them together two fifths.

| step | effect |
| --- | --- |
| The way to a new message is inline. Messages that are held back wait in two queues, where each turn had scanned all nodes that had one | The batcher's share fell by about 1,800 instructions. |
| A cancel by key, a fill and a replace unlink from the predecessor that their search has read | Over all 400 gateways and two seeds, 4.60 and 4.61 round trips became 4.54 and 4.52, and 2,677 bytes 2,626. |

Together they took the crowd's update from 19,190 instructions to 17,560, over two seeds. That is a twelfth, and the aim was a third.
Neither was timed on a real floor. The following were tried on top of the second step, or without it where that says so, with one seed each.

| tried | round trips | messages | so |
| --- | --- | --- | --- |
| Nothing | 4.52 | 8.86 | |
| After a split, reading the left neighbour before the parent, one time in two or seven in eight | 4.54, 4.53 | 8.86, 8.85 | The parent's read also mends the misses to come. |
| Taking any of the free slots of a sample, and not the last | 4.53 | 8.90 | Lost claims fell by an eighth, which did not show. |
| Holding hints and unlinks back for one round trip or none, and not three | 4.44, 4.38 | 8.93, 8.96 | By instructions it is about even, and few nodes would lose their sharing. |
| Nothing, without the second step | 4.61 | 8.99 | |
| There, holding the hints of quiet places back for up to 20 ms | 4.67 | 8.87 | More inserts hop. |
| There, the same for remembered unlinks, or for those that search | 4.86, 5.06 | 8.65, 8.51 | The two copies get a CAS at different times, and others have to finish it. |

A hostile reading of the second step found no fault. Every unmarked copy in a read set is decided, and was in the list during the attempt,
so a CAS that wins on one of them in that attempt's era has unlinked the entry. The era and the test for a mark each have a story that
fails without them.

A claim is lost when one of the other 399 gateways has taken the candidate since the last visit. That happens about as often as there are
gateways for each free slot of a home, however often each visits, so only larger or emptier homes should help. We also suspected that
`Calls::publish` often forgets an insert because the era has changed. It does not: the attempt's era is the claim's, unless the slot came from the stock.

## What failed

| tried | result |
| --- | --- |
| Profile-guided and link-time optimisation | They save 8% of the instructions, but gave 2.00M updates a second against 1.97M over seven pairs. |
| Prefetching branches or replies; fewer samples or neighbours; larger batches of retirements | Each was within 3%. |
| Running the ready tasks grouped by coroutine | It gave 0.83M and 1.00M against 1.01M and 1.25M. |
| No hints on the second copy, as a bound | +2%, and +3% over TCP. |
| Reading half a leaf more, as a bound on what cells of one word would save | −2%, and −5% over TCP. |
| In a crowd: huge pages for the text, the stack and the whole heap | 0 to 3%. The rings already lie in a huge page. |
| In a crowd: overlapping the walks of page tables after a yield, or always yielding the core | 2 to 5% each, and no clear change in the p99. |
| In a crowd: gateways that take turns to finish a batch | From a loss to +22% on 8 cores. At full size 0.91M to 1.41M against 1.41M, since nodes answer too slowly. |
| In a crowd: 24 calls in flight | A p99 of 80, 60 and 4 ms against 7, 44 and 17. |
| In a crowd: prefetching spare frames, deeper stacks, walks or the floor's records | Nothing. |

Three changes to `floor` were left out, since they would improve the figures and not the library: late gateways that cancel
first, only ten checkers walking at once on a core, and more of the cores for gateways. The last was never measured alone.

## What is left

- **The rate still falls with concurrency.** With 128 in flight it was 2.02M, 1.86M and 1.88M, and with 1,024 it was 1.30M, 1.27M and
  1.17M. Four megabytes of frames cannot fit the cache, so only a limit on the calls that have begun can flatten that.
- At 64 in flight there may be another tenth. Three in ten remembered unlinks fail and search, and a fill runs the whole walker.
- In a crowd a message still takes about 530 instructions in the batcher, and all of them a quarter of an update.
- On one crowded machine an update with its five walked entries costs about 19 µs of all cores, and 2M a second allow about 14.
