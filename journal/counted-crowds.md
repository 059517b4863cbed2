# Crowds that are counted

**The problem.** The list shows only the winners of a race, so carriers guessed at a crowd from young entries, neighbours and their own losses. One paver for each price then measured it, several round trips late.
[`bench/crowds.py`](../bench/crowds.py) runs the scenes. Counting their round trips showed these causes.

| scene | where its slow inserts went |
| --- | --- |
| calm | 0.8 offers and 0.8 reads of a rib for every insert, since each slice's crowd raced to lay its own rib. 2 of a slow insert's 12 round trips were misses in the tree. |
| a cold start, a stall | Entries that won before the first fan cut the gap into a chain, which later inserts passed one node at a time. The tree, which should have led past it, was splitting. |
| nodes of 16 MiB | Two fans in five served 3 to 14 inserts at a quiet price, and stock grew old unused. Without blocks the hot prices became chains. |
| a tick of 100 ms | Fans were cut over times, and all the keys of a tick lay in one slice. |

## What we built

1. **Guests.** An insert at a watched price writes its key into one of 16 places of the price's notice, chosen geometrically, and reads them all in the same chain. The number of places with recent keys is about the logarithm of the crowd.
   That gives a density in keys, to a factor of two, with the first round trip. It needs no clock. If the guests tie in time, the same count is made over their ids.
2. **Posts.** The same notice names the price's four latest fans, and tells a key's stone. It replaces the signposts, their scouts, and the cache of spines.
3. **Carriers without an entry.** One winner in fifteen sends one four round trips ahead. It runs the code of any carrier, so it lays ribs and the next spine. That replaces the paver's loop and its model of the traffic.
4. **Dated claims.** A fan's claim names an era eight ahead, so that stock lasts almost four times as long.
5. **Inner fans are lifted first,** and at any depth. A spine that still stands lets searches leap over its marked ribs.
6. **A young cancel among stones is unlinked four round trips late** on a slow link, when its slice's race is over.

## What each step gained

The calm scene with seed 1, for 2 to 8 s. Each row is one run, and has the rows above it. A slump in one second moves a p99 by several round trips.

| | an insert's round trips (p99) | KB; messages an update |
| --- | --- | --- |
| before | 5.4 (12 to 13) | 3.5; 11.3 |
| guests and posts | 6.9 (22) | 4.6; 14.6 |
| carriers ahead; a late insert counts from the guests' keys; a key that has run off a fan starts at its last stone | 5.1 (17) | 3.6; 11.2 |
| that, without carriers ahead | 6.4 (17) | 3.8; 12.7 |
| that, with fans only from 0.5 inserts a round trip, not 0.12 | 5.5 (16) | 3.9; 12.4 |
| missing posts are put up again; a level's last fan is read beside the leaf's hints; late unlinks | 5.0 (13) | 3.5; 11.0 |
| a spine's slices always get a rib; prices near the hottest get finer spines | 4.8 (12) | 3.2; 10.5 |
| that, without late unlinks | 5.2 (22), with a slump | 3.4; 11.2 |
| that, without the finer spines | 4.8 (12) | 3.3; 10.7 |
| inner fans first | 4.75 (12) | 3.2; 10.6 |

The last step took the inserts of 20 round trips or more from 1,517 to 81. Counting a tick's crowd from the tick before took that scene from 44 errors in 2 s to 7.
On nodes of 16 MiB the first version had 58 errors in 5 s. With dated claims, among other changes, it had 1 in 8 s.

## The scenes

Single runs with seed 1, on builds shortly before the last. None has been repeated with fresh seeds, or on machines.

| scene | before | after |
| --- | --- | --- |
| calm | no errors; a p99 of 11 round trips; 6.0 for a fill | no errors; 11; 7.6 |
| rough | 10 errors | 2; earlier builds had 9 and 20 in half the time |
| shallow | 3,127 | 624, where 88 are allowed |
| small | 145 | 1 |
| tick | 28,157 in 8 s | 7 in 2 s |
| stall | 5 | 210, before inner fans were lifted first |
| flow | 13.5 round trips an insert (79) | 14.8 (69) |

With fresh seeds and the cost's fix below, calm had no errors and a p99 of 11, small had 28 errors, and stall had 164.

## The regressions, and their causes

That form was taken out of the product once, since several stories failed with some seeds. A first try at `CancelledFront.FirstSucceeds*` only tuned how long a fan may wait to be lifted, from 160 beats to 32.
That hid the cause, and lifted spines that were still in use. We then printed every step of every search, and every fan's laying, marking and unlinking, and read the slow calls. The wait is 160 again.

| what failed | the cause | the cure | after it |
| --- | --- | --- | --- |
| `FourHundredBusyGateways`: a p99 of 81 to 117 ms two seconds after the overload | A fan that filled a gap had no hint, and nor had its entries. A backlog leaves chains of them, which searches passed one by one. Ribs also waited by a round trip that the overload had inflated. | A fine fan outside any other is aligned, and has a hint. The wait goes by the present round trip. | 62 to 72 ms, in four seeds |
| `EqualTimes`: 4.4 round trips (23), and 4 of 64 seeds failed | The lifter of a coarse fan from the cold start also took the fans within it that each gateway was using. And a speed was forgotten whenever two readings differed, so nobody went ahead. | A fan with a hint is lifted only by its own client. A speed outlasts noise, and one wild reading. | 3.3 (13); 32 seeds pass |
| `CancelledFront.FirstSucceeds*`: 11 of 24 seeds failed | A spine can leave out stones only before its gap, and keys near zero have no room there. So the first spines were 180 beats long, and took 4 s more to lift. Their stones parted the run at the front into a hundred. Near zero a rib could also become a spine of 120 slices for 33 inserts. | On a slow link such a spine gets finer slices, and not a longer life. A spine's entries are not hinted a second time. | 16 seeds pass, and `MovingPrice` has a p99 of 11, not 26 |
| the stall: from 5 to 12,371 errors, by the seed | The one try to find a spine's ribs was interrupted. The spine then went first, and left a hundred ribs without hints. | That search is retried, and the spine goes only after a look has found no rib. | 45 errors with the seed that had 12,371 |
| `Small/HotSpot*/Counter`, 1 seed in 30 | A fan is laid 8 beats ahead, and was taken for still if nothing changed in its first 8 round trips. So it could go just as its crowd came. | Its first look waits until the keys have had that long in it. | 96 seeds pass, with a p99 of at most 11 |
| `KeyShapes*/Cents`, 1 seed in 12 | On a fast link nobody counts in a fine fan until a loss. One that was cut for a fiftieth of its crowd stayed for 100 beats. | A client remembers such a fan, and uses it as a spine. On a slow link that cost 0.13 KB, and gained nothing. | 3.9 round trips, not 6.2 |

`Storm.DISABLED_BacklogOfAStallIsServed` then passed with seeds 0 to 15, and was briefly a plain test. That was luck: 9 to 12 of 48 seeds still fail, with 1 to 146 inserts and not thousands. It stays a known issue.
Its backlog has 2,000 orders with one time, under a clock that is otherwise fine. A rib over times wins, so they all meet in one slice, which is then cut over ids a few dozen at a time.

Three mutations had gone unnoticed. The leaf's search among all its fans' hints gained nothing any more (4.54 and 4.64 round trips with it, 4.59 and 4.62 without), so it is deleted.
The story of `settle` now also limits its time, which is all that `Paver::resign` gains: 12 to 33 ms, and not up to 150.

Calm, for 5 s with seeds 1 and 2. Each row after the first changes one thing.

| | an insert's round trips | KB an update |
| --- | --- | --- |
| with the cures for the first two stories | 4.86, 4.97 | 3.52, 3.47 |
| carriers go 6 beats ahead of a rib, not 4 (taken) | 4.73, 4.76 | 3.30, 3.48 |
| a rib is a spine from 240 inserts, not 120 (180 was taken, for the sake of fast links) | 4.69, 4.96 | 3.10, 3.30 |
| one carrier ahead for each fan, not two | 5.13, 5.10 | 3.53, 3.50 |
| a fan reaches 5 beats ahead, not 10 | 4.90, 5.01 | 3.47, 3.62 |
| any winner may go ahead, not only those near a fan's end | 4.86, 4.98 | 3.40, 3.50 |
| both that were taken | 4.54, 4.64 | 2.99, 3.25 |

A search that asked the index after four hops among old entries of a slice did not help `EqualTimes`.

## The scenes after all cures

One run of 8 s each, with a fresh seed: 509861 for calm, shallow and small, and 600925 for the others.

| scene | errors (allowed) | p99, round trips | an insert; a fill | KB an update |
| --- | --- | --- | --- | --- |
| calm | 0 (0) | 10 | 4.46; 6.0 | 2.92 |
| rough | **66** (8) | 19 | 5.41; 9.2 | 3.54 |
| shallow | **4,927** (87) | 28 | 6.11; 16.4 | 4.47 |
| small | 0 (90) | 14 | 5.49; 6.2 | 3.40 |
| tick | 0 (90) | 19 | 9.09; 6.3 | 6.17 |
| stall | **2** (0) | 21 | 6.00; 7.4 | 4.30 |

Calm is just at its limits, and earlier builds had a p99 of 11 or 12 with seeds 1 and 2. Rough had 10 errors before crowds were counted, with seed 1, so it may have become worse.
After the stall the p99 was 21, 27, 13, 28 and 10 round trips in successive seconds, so it is not back within two.

## What each part still gains

Calm, for 4 s with seed 2, with one part taken out. These are single runs, and the first had a slump, so a difference of 0.2 round trips or 0.15 KB shows nothing.

| without | an insert's round trips (p99) | a fill's | KB; messages |
| --- | --- | --- | --- |
| nothing | 4.71 (18) | 5.4 | 3.31; 10.3 |
| ribs that everybody lays in a spine | 5.54 (15) | 6.1 | 3.58; 12.0 |
| carriers that go ahead | 6.13 (13) | 5.2 | 3.62; 11.6 |
| expecting a new best price to be as hot as the last | 4.72 (12) | 9.4 | 3.58; 10.8 |
| waiting for a block, guessing the winner's side, and a larger count among entries | 4.75 (13) | 6.4 | 3.29; 10.5 |
| late unlinks | 4.62 (12) | 5.2 | 3.16; 10.2 |
| putting up missing posts | 4.52 (12) | 5.7 | 3.42; 10.4 |
| fans by losses alone | 4.51 (11) | 5.1 | 3.20; 10.1 |
| the outer fan's stones as a lifter's starts | 4.49 (11) | 5.4 | 3.27; 10.3 |

So spines, ribs and carriers ahead earn their lines. The last four rows show no gain in the calm. They were made for stalls and cold starts, where they have not been taken out yet. Trains were not measured again.

Rough, shallow, small and tick with seed 11, shortly before the last cure: 34 errors where 9 are allowed, 10,384 where 87 are, none, and none. The tick took 9.2 round trips an insert, and 6.3 KB.
**Shallow has become worse with that seed:** in 5 s it had 1,843 errors before the cures, and 6,559 after all of them. It had 5,800 to 11,500 in 4 s without the hints of closed fans, without carriers ahead, or with fans only from 0.5 inserts a beat, so none of those is the cause.

## The cost on a fast link

The first version took 11,002 instructions an update by the cost meter, against 9,777 before it. One loss made a price watched, and each rib that waited to be lifted held a sleeping task, which pushed the count of tasks beyond `kTasksThatStayCached`.
On a fast link a price is now watched after two losses, and one task waits for all of a client's ribs. That takes 10,129, with one seed. The cures above left it there.

With ladders an update takes 10,338, against 9,761 without either. Of those 576, `Board::look_up` has 95, since a search asks up to three times whether it watches its price. `Index::propose` has 56, and the ladders' own functions 70.
Most of the rest is fans: the lifter's functions take three to four times what they did, which bought 0.04 round trips an insert. A fast link should lay fewer.

## Wrong guesses

- **Each insert could decide on a rib by its own count.** The count lags for a round trip after a price has moved, and is noisy. Those who decided against cut the slice in two for the others. So a fan still says whether it is a spine.
- **A spine is still once its links stop changing.** They change once for each rib, so spines were lifted under their crowds, which then passed the ribs one by one. A fan now stays until the keys have passed it, unless nothing at all changes.
- **The guests' distance tells how far a fan must reach.** At a price that had rested for a second, that gave a spine of four seconds. Only keys that come out of order tell it.
- **A gap among entries needs a loss before it gets a fan.** At a new best price that let every newcomer cut the first gaps further. It now needs only a larger count.
- **The nearest post is the best.** One of a fan over ids has too few bits to tell its time, and so seemed nearest for good. A fan that has the key now comes first.
- A fan with few stones began one slice after its gap did. The rib of that first slice then lay in everybody's way.
- Finer ribs (0.16 inserts a slice, not 0.25), ribs for 2.5 inserts and not 4, and 3.5 carriers ahead and not 2 each cost 0.2 to 0.5 KB, and left the p99 no better.

## What is left

- **A fill takes 5.1 to 6.5 round trips,** of which 2.3 remove the entry. The rest pass empty ribs, two in a round trip, which stand for about 2 s: 0.9 until their spine is still, 0.7 for their entries' hints, and 0.3 marked. Lifting the ribs that the keys have passed at each look would halve that.
- **A shallow list from a cold start.** Its gaps span many prices, of which 1,500 a second get a fan. Their hints go into a tree of a few leaves, and more than half of the tries to store one meet a split. Searches meanwhile pass the fans of the prices before their own.
- **After a stall** nobody has a block, so trains of entries cut the gap into dozens. Each piece gets a spine of its own, which has no hint. Speeds are also read up to 27 times too high, which gave spines of 4 s.
- The sweep lifts fans in any order, so it may take a dead client's spine before its ribs.
- A loss still costs two or three round trips, and one more if rivals have split the copies. That one could share its round with the read of the winner.
- A notice's *post* shares its name with the call `post`, and should get another.
