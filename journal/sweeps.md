# Sweeps, and fills that are on record

## The problem

A take needs three round trips, and the takes of one book go one after another. So a book gave 326 fills a second at 1 ms. A matcher that died between a take and its note of that lost the fill, and fill-or-kill could not be built.

## What was built

A sweep goes in legs. Each walks the front, and makes one batch of what it has found: it cancels the makers that it uses up, replaces the last, and inserts a record for each. `take ... into` is a leg with one maker.

**A batch may now do without some of its keys.** On a young front some maker is nearly always cancelled between the walk and the link, and the prototype found that most large sweeps then fail.
A member cannot be withdrawn (Z3), so the leg links the makers first, and only then what depends on them: the records, and the last maker, which would owe more.
If it did take from that maker, the next leg would take from it again, and its record would be there already.

A maker that gets another value between the read of its slot and the link ends the try, since it has priority and cannot be passed. The prototype followed it. That needs its member written again, and amendments at the front are far rarer than cancels.

In full memory a sweep goes on by plain takes, which have [the spares](spares.md). With `into` it tries one maker at a time, and then says `full`.

**Takes with records that wait together share a leg,** and each gets a doubt of its own about its commit. Sweeps only stand in line. A take has one fill, so a maker that is gone sends just its own takers to the next leg.
A sweep's later fills would all change with it, and so would those of everybody behind it.

## What it costs

One matcher sweeps 64 of 1,024 orders again and again, at 1 ms. These are round trips of one sweep, from single runs of 14.

| the walk first asks for | the walk | all | with `into` |
| --- | --- | --- | --- |
| 16 entries | 7 to 30, mostly 13 | 14 to 42, mostly 18 | 26 to 39 |
| 72 | 7 to 21, mostly 13 | 14 to 26 | 23 to 47 |
| 16, after a pause of 4 round trips | 7 to 21, mostly 11 | 13 to 27 | 20 to 29 |
| 160 | 5 to 17, mostly 8 | 11 to 22, mostly 13 | 20 to 28 |

The walk was the worst part, because it begins among the hints of the last leg's makers. Waiting for their unlink only moves the time. So a client remembers its last leg's makers, and reads enough hints to get past them.
Records cost about eight more, of which most are the wait for the pioneers' hints (Z11). `take ... into` takes 8 or 9.

On an idle machine at 1 ms and a quiet book, three runs each by turns gave these fills a second, without records:

| matchers | 1 | 4 | 8 |
| --- | --- | --- | --- |
| `take` | 325 to 328 | 291 to 302 | 184 to 192 |
| sweeps of 64 | 3,224 to 4,012 | 2,934 to 3,847 | 2,784 to 3,077 |

## Beside a busy book

[A patch](patches/matcher-in-the-tunnel.patch) puts a matcher into the wind tunnel, beside Harlow's busiest list: 111,000 updates a second, a round trip of 1 ms without jitter, and no checkers.
It is offered 2,200 fills a second with records, and each sweep asks for its backlog, up to 256. The gateways make no fills of their own, unless a column says so.
Each figure is one run of 2 s, with 100 gateways and 16 nodes, before counted crowds and ladders. Each row has the changes above it. No gateway had an error in any run.

| fills a second | sweeps | takes | sweeps, beside the gateways' 2,200 | round trips of a sweep | longest wait of a gateway |
| --- | --- | --- | --- | --- | --- |
| the first design | 1,536 | | 128, with 400 gateways | 130 | 383 ms, with 400 |
| makers are read where the walk found them; spares; no waiting for surplus entries | 2,304 | 1,746 | 2,048 | 105 | 577 ms |
| bridges | 1,792 | 1,608 | 1,792 | 110 | 421 ms |
| the next walk is told the last makers' slots; members get their linked bit | 2,246 | 2,200 | | 37 | 737 ms |
| the same without bridges | 1,883 | 2,200 | | 42 | 908 ms |
| a search that waits for its turn looks again | 2,211 | 2,200 | | 34 | 399 ms |

Flat out and without records, the last gave 3,840. Its takes also gave 2,200 beside the gateways' fills. The gateways' p99 is then 63 ms, against 19 ms without a matcher. Otherwise it stays at 18 to 19 ms.

- **Searches.** A maker that was cancelled meanwhile cost a search by key, through the leg's own members: up to 96 round trips, during which cancels aborted the batch. Its mark and that of any replacement tell as much in one or two.
- **Spares.** Nearly every leg lost a maker, and a whole further leg fetched the last share. Now the fills are fixed wave by wave, and a few more makers have slots ready. A leg of 256 has no room for them.
- **Surplus entries.** To get past stale hints a walk asked for 650 entries, and then waited for them all, up to 280 round trips, when it needed one.
- **The last leg's remains.** Young orders have no hints, and a member that stood for nothing never got its linked bit. So the next walk passed them at two nodes a round trip, for up to 250.
- **Bridges** join the runs of a leg across a few links, and find their predecessors. They found one for about 40% of the runs on a young front, and on an old one the unlink takes one round trip.
  The table does not show that they help: the long waits for the turn hid it, and the comparison after that fix did not finish. Remove them if it shows nothing.
- **The turn.** The matcher's own unlink held the turn to trawl while it crawled through entries that had long been unlinked. A walk waited 851 ms for it.

## The check

The history would have to guess the fills of a dead matcher. So an eighth of the schedules have an *auction* beside the market, in which every order has a key of its own and every sweep a tag.
At the end each order's shares must be in the book, in its cancel's answer or in the records. Each fill that was answered has its record, a sweep with `all` has all or none, and none has gone past an order that was there throughout.

## Wrong guesses

- A commit in doubt is shut out through the member at the status's key (Z8). That key may now have no member, so the question names one that has.

## What is left

- **Plain takes share no batch,** so they still come one after another. They are promised to be lock-free, and a batch is not. Those that have lost a race (O3) could join the `Matcher`'s line, and go back after an abort.
- The shell makes one take of a list at a time, so its takes share nothing. Takes that wait count against the admission's window.
- A search whose predecessor is marked follows an unlinked run to its end, a round trip for each node without a hint. That is probably the gateways' longest wait.
- The tunnel's amendments keep their value, so they never end a try. Real ones do, in the few round trips between the read and the link. A reduction could be followed.
- No test in CI has a matcher beside a busy book, and no real processes have.
