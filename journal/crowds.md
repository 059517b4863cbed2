# Crowds that are foreseen

**The problem.** A call fails if it takes more round trips than fit into its deadline, which on a slow machine are about twenty. From a cold start the busiest list had a hundred errors in the wind tunnel,
the ten busiest instruments slumped, and [200 machines](slow-machines.md) had from hundreds to half a million.

**Such inserts are now four to ten times rarer, for a quarter fewer fans.** 200 machines had 88 to 312 errors in 41M updates, while none of them lost its cores. That is still not none.

## Method

[The patch](patches/crowd-switches.patch), for b05a3c8, logs every step of every insert and the life of every fan, and has a switch for each rule that was tried.
All scenes have `--round-trip-ms 24 --jitter 0.8 --slow-machines 1 --slow-ms 40`, 64 nodes, 400 gateways and no checkers, and start cold.

- *Busiest* is `--busiest 1`, for 4 s.
- *Top* is the instruments of rank 3, 6 and 9, for 4 s: `books.instruments=3 books.deepest=16667 gateways.rate=134000`.
- *Middle* is every twentieth instrument, for 6 s: `books.instruments=250 books.deepest=2500 gateways.rate=67000`.

Each figure is one run. Counts of slow inserts differ by a third between equal runs, and errors by a factor of five. No run had a wrong answer.

## What the logs showed

1. **An offer of a fan is only one among the racers.** A price without fans takes about 0.4 inserts in a round trip. Newcomers knew of no crowd and kept beating those who did, ten times in a row.
2. **Most fans were useless.** One to six of their 120 stones were used. A client that lost at one price took the whole list for crowded, and paved thousands of quiet prices, whose laying and lifting caused more losses.
3. **A loser needed three round trips to learn that it had lost again:** it read the winner, rewrote its entry, and sent a CAS that was long futile.
4. **A paver judged a price by its quickest inserts,** and laid spines that were 16 to 32 times too coarse. And an insert that had raced for long laid a first spine that ended in the past.
5. **The admission throttled a slow machine's gateways,** although no cut could make that machine quicker. Some never recovered.

## The rules, and what each gains

The first rows compare the programs. Each further row is the prototype without that one rule. The figures are inserts of more than 20 round trips, and fans laid.

| | top, of 264,000 | middle, of 197,000 |
| --- | --- | --- |
| before, from a sample of one in 64 | 8,500; 41,000 | 2,000; 41,000 |
| **all rules** | **820; 30,000** | **450; 25,000** |
| a young entry at the price foretells a crowd | 4,240; 29,000 | 2,270; 20,000 |
| so do fans at the next price | 1,090; 27,000 | 830; 21,000 |
| pressure is kept for a price, and not for a list | 2,350; 29,000 | 530; 24,000 |
| a loser glances at the link as it reads or writes | 2,390 | 840 |
| it guesses on which side the winner lies | 1,290 | 490 |
| the entry is written beside its fan's CAS | 1,310 | 320 |
| two losses in a wide gap earn a fan | 1,570 | 470 |
| blocks are in stock before the first loss | 1,180 | 560 |
| a first fan's slice gets a rib only after two losses | 570; 33,000 | 390; 29,000 |
| coming to a first fan counts as pressure | 1,050 | 360 |
| an unused first fan gets no second | 660; 32,000 | 400; 29,000 |
| a missed leaf's neighbour and parent are read at once | 1,240 | 430, and 0.1 round trips more |

Mending the paver's two mistakes took the busiest list from 2,660 such inserts to 980, and from 42 errors to 5.
The task that chased the end of a price to lay its first fan no longer gained anything, and is deleted. A fast link, which had it too, now takes four young entries for a crowd.

The entry's write beside the CAS was unsafe as first written, since a CAS goes on though another chain of its round has failed. Reading found that, and `Carrier.M4_EntryWhose*` now shows it.
No random schedule had ever run the rules of slow links. A third of the simulator's clients are now between machines, and in the narrow build those count as slow.

**Rejected.**

- Ignoring losses to other prices saved a fifth of the fans, and starved some inserts. Saving fans without foreseeing crowds gave the middle scene six times the errors.
- Guessing a fan's successor, counting hops as pressure, and bounding how fast spines coarsen gained nothing.
- Eras of half the length at least doubled the errors, and wasted more stock.
- Spines that are laid three times as far ahead outlast a stall of a second, and the p99 is then 14 round trips in place of 25 to 34. But errors hardly fell, and from a cold start they rose from 20 to 126. We guess that `first` has to pass those spines.

## Why a slump feeds itself

**Fans run out.** A block is claimed for about one insert in six, and comes free only 7 to 8 s later, of which 4.5 are the eras' lag. Without fans the hot prices become chains, whose inserts take 50 round trips and fail.
The ten instruments used up nodes of 64 MiB in 2 s and of 243 MiB in 7, and ran steadily on 365. So a cluster needs 1.5 MiB for each update that begins within one round trip.
The tunnel now gives its nodes 4, up to 24 GiB in all. **That is a larger scene, and no cure:** with too little memory the slump remains.

Two rules make it later and shallower. With less than half of the blocks free, guesses need more evidence and pavers plan coarser fans. In the eighth second of the ten, that gave 255 errors for 4,977, but the ninth had 5,278.
And 45% of all blocks grew old in a stock, so that is now refilled later. On nodes of 56 MiB, 12 s of the top scene had 89 errors for 215. Using the oldest block first gained nothing.

## The program in the tunnel

| fresh seeds | errors | p99 in round trips | KB an update | entries a round trip; bytes each |
| --- | --- | --- | --- | --- |
| wanted | 0, or 1 in 100,000 when cold | 12 | 4.5 | 2,500; 500 |
| the busiest list at 20 ms for 16 s, nodes of 160 MiB | 0, 0 | 12, **13** | 3.5 | 3,230, 2,720; 384, 339 |
| the same on 64 MiB | 0, 0 | **13, 15** | 3.3, 3.5 | 2,700, 3,825; 376, 302 |
| the busiest list, cold, 8 s | **14**, 5, **21** of 880,000 | | | |
| the ten, cold, 11 s, before the later refills | **208** of 7.1M | | | |

After a stall of one second the p99 of each second was 1,476, 671, 419 and 377 ms, from 343, and 50 updates failed.

## What still fails from a cold start

[A patch](patches/paths-of-failures.patch), for 25a3441, prints every failed call with its round trips, and what it passed. The busiest list ran for 6 s with three seeds, and failed 15, 30 and 5 of 650,000 updates. Those that we read were of three kinds.

| kind | what it did |
| --- | --- |
| An insert at a price that has just ceased to be the best, or has just become it | It seldom lost a race. It passed a chain of small fans and their entries, none of which has a hint, for 40 to 55 round trips, or about 20 on the slow machine. Dozens fail together. |
| A fill | Its cancel searched through the same fans, or waited behind its gateway's other cancels of the same first entry. |
| An insert at a quiet price | It lost 5 to 11 races. There were a few in each run. |

[Letting cancels that wait together share one search](patches/shared-cancels.patch) ended the failed fills of the quick machines, of which one run had nine. But the same seeds then had 55, 36 and 11 errors, nearly all of the first two kinds,
and a fill's median wait fell by only 3 to 9%. It was not kept, and never ran in the simulator.

In those seconds one insert in a hundred takes over 22 round trips, and a slow machine has time for 20. So the limit needs far shorter searches there. [Signposts](signposts.md) have since shortened them.

The longest searches came while the lists were being filled. A wide fan had been lifted while 28 of its slices held more than the six entries that get hints, and one insert then took 205 round trips.

## Machines

**The question, which only separate machines can answer.** The wind tunnel has no processors or relays, and has misled us before. With these rules, do 64 machines carry their share
and the ten busiest instruments within their limits? If so, do 200 carry all of `harlow.toml`?

They had 4 cores, nodes of 512 MiB, 2,048 calls in flight and `count_slots=0`. A run is 20 s unless it says more. Every run is listed, and none had a wrong answer.

| 64 machines | errors, of 13M | p99, ms | entries/s | loaded round trip; of the worst machine |
| --- | --- | --- | --- | --- |
| the rules above: the share | 0 | 151 | 3.29M | 12; 23 ms |
| the ten | 148; 538 | 268; 352 | 2.63M; 2.88M | 19; 43 and 22; 49 |
| the ten, with nodes at a higher priority | 0 | 222 | 3.32M | 17; 31 |
| that priority on and off within 40 s, which showed no effect | 289 of 27M | 294 | 3.31M | 19; 47 |
| the ten, with [eager walks](eager-walks.md) and more slack | 1 | 281 | 3.31M | 20; 41 |
| **e8bab2b**, on a slower set: the share | **42**; 0; 0 | 323; 212; 216 | 3.20M; 3.29M; 3.14M | 21; 53, then 17; 29 |
| the ten | **888**; 119 | 491; 512 | **1.80M**; 2.83M | 31; 52 and 32; 48 |

**The admission's slack** was settled within one more run, with `books.sides=1`. Four machines got 15 to 65 ms of delay. The two with a slack of 62 ms had 15,821 and 49,815 errors, and the two with 200 ms had 575 and 500.
We had [taken such a change back](slow-machines.md#200-machines) before, on runs that were not comparable. The slack now follows the network's round trip at rest, so that on a quick one it is still 62 ms.
What the larger one costs in a true overload of a slow network was not measured.

| 200 machines, bb0acf8 | errors, of 41M | p50; p99; longest | entries/s; failed walks |
| --- | --- | --- | --- |
| plain | **88** | 58; 411 ms; 2.6 s | 7.2M; 4 |
| one machine frozen for 3 s, and another killed | **312** | 57; 390 ms; 3.0 s | 8.4M; 0 |
| two walks in flight in each checker | **159** | 62; 436 ms; 2.7 s | **10.8M**; 3 |
| 45 s on nodes of 1 GiB, while two machines each lost 1.8 cores | 68,883 of 93M | 57; 428 ms; 10 s | 6.7M; 323 |

All acknowledged 2.07M to 2.11M updates a second, at a loaded round trip of 26 to 28 ms. An update took 12 round trips at the p99.

- **A first run never traded.** Two machines lost 2.7 and 1.9 of their four cores to their hosts, and froze for seconds, until a gateway gave up filling the lists. We replaced both.
- The struck machines ran only a node. 290 of that run's errors came in its first two seconds, before any fault. The longest wait was 2.0 s around the freeze and 2.3 s around the kill, and 1.3 to 2.1 s in calm seconds.
- In the last row 65,000 errors were on the two starved machines, and the others did not slump.
- **The start is not counted.** Filling and warming up met `unavailable` 65,000 to 400,000 times.
- With [digests](digests.md), all thousand clients connected in every run.

## What is left

**A few walks crawl.** The median takes 150 ms, but one in a hundred takes over 2.3 to 4.6 s, and some last as long as the run. That costs much of the missing rate.
The tunnel shows something like it once its links are full: each interruption quarters the window, and a small window passes a hot price more slowly than orders join it. Keeping the window did not help there. [Three causes](crawling-walks.md) have since been mended.

Not tried: moving homes and gateways off a machine that stays slow, and fans of fewer stones.

**The next question for machines.** In the tunnel, walks crawl less once their windows stay large between machines. Do the share and the ten then meet their limits on 64 machines, and do 200 walk 10M entries a second with one walk in each checker? [They did not](crawling-walks.md#on-machines).
