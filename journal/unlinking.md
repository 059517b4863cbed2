# Unlinking on a slow link

A cancel is answered once its entry is marked. Unlinking the entry and retiring its slot follow in the background,
and the code calls the two a *burial*. A *run* is a stretch of adjacent marked entries. Every search that passes a run
has to read it, and one CAS unlinks all of it.

**Problem.** Commit 05725e5 made a mass cancel faster by burying runs one at a time ([hints.md](hints.md#mass-cancels)).
It was measured at 2 µs only. With 5 ms injected and one chain for each book, `slow.toml` then had a median wait of
2 s and 300,000 errors, and `floor` exited with 1. Commit e52f35f had held that load.

## The causes

1. **One queue and one brake for all lists.** A busy best price always has short runs, so its client took it for a
   mass cancel and queued its burials. They were scattered, so each needed a search of its own, and the queue made
   one search at a time: some tens a second, where the busiest list brings each gateway about 500. Once 32 were
   waiting, every cancel of that client was held back for 40 round trips, in whatever list.
2. **The shared-memory transport ran out of blocks.** With the queue and the brake both taken out, the median was
   still 0.8 to 1.2 s. The gateways measured round trips of 30 to 80 ms. A message kept its block until its reply was
   due, and a client has 564 blocks, of which 116 can hold a leaf of the index. e52f35f had the same limit, and its
   median of 41 ms suggests that it was close to it. We did not find which later commit crossed it. Now a reply that
   waits only for the injected latency is copied out when blocks run short, and the gateways measure 5.0 ms.
3. **Smaller messages** (1c9b454) cost throughput when cores are short, we think because only eight messages can wait
   for a node. In two pairs of overloaded runs, 2,000 bytes gave 132,000 and 227,000 updates a second, and 8,000 gave
   242,000 and 256,000. Messages now grow to 8,000 bytes again where a round trip takes a millisecond.
4. **`floor` cancelled an earlier floor's orders 64 at a time.** For 1.2 million orders at 20 ms each, that is six
   minutes with any list. It now has 2,048 in flight, and took 31 s.

Two more faults showed on the way.

- A burial whose entry somebody else had unlinked searched on to the next unmarked entry. In an ascending mass cancel
  that chased the cancels for 2 s. It now stops at the first greater key.
- With round trips back at 5 ms, eras were shorter, and 206 inserts of one run ended `unknown`: their era expired
  between the two steps of a swap. An insert that has lost races until its last era now begins a new attempt first.
  The next run with cores to spare had none.

## What we chose

Each list has its own backlog and two workers (`src/list/chains_burial.cc`). A worker takes all that is waiting, and
searches for the last of the lowest 512 entries. If the run that it unlinks held them all, it goes on to the next 512.
If not, the entries are scattered, and each of the others gets its own search at once. Such a search gives its entry back
to the backlog, once, if it takes over 24 round trips. A cancel is answered late only while the backlog of its own list
holds 256 entries, and never later than its deadline. The one gateway that we watched in `slow.toml` never braked.

The options were compared in the simulator, at a round trip of about 5 ms, cancelling 8,000 entries by key. One run each.

| option | what became of it |
| --- | --- |
| No queue, as in e52f35f | Right for a busy list. In a mass cancel each burial reads the whole run, which is why 05725e5 was made. |
| A backlog for each list, and a brake that lets go after 40 round trips without progress | Collapses with 64 in flight. One slow search opens the brake, and the run grows until no search ends within its era. |
| Queue only after a search has met a run, as in 05725e5 | All the first burials start before anyone knows. With 1,024 in flight, ascending: 1,843 verbs an entry against 357, and at 2 µs 5,000 cancels a second against 41,000. |
| Halve a scattered batch again and again | Each level costs a search, so marked entries pile up. Random order with 1,024 in flight left 1,038 entries to the sweep. |
| Split it eight ways, or start all at once | 261 and 74 left. As the list empties, the scattered entries become one run, which all the searches read. |
| **Start all at once, and let slow searches return to the backlog** | 2 left, at 526 verbs an entry. |
| Pieces no longer than the brake's limit | Descending with 64 in flight took 8.5 s against 5.6, since the second piece reads the hints of the first. |

### Runs found from the victims' own links

After the data path was rebuilt, marks came faster, and the six simulated mass cancels took 1.5 to 4.7 s, with 6.9 s in
one timing. The worker above searched in order to learn whether its entries were adjacent. But a marked link never
changes, so a client that has marked two entries already knows whether one leads to the other. It now sorts its backlog into
runs without reading anything, and searches once for each run (`src/list/unlinker.h`).

| option | the mass cancels, over 12 timings |
| --- | --- |
| Runs one after another | up to 10 s: scattered entries are runs of one |
| **Runs side by side. Those whose search is slow are put together again, and taken from the lowest key up** | 0.9 to 2.0 s |

## Figures

All are from a 32-core machine that others were using, so compare only neighbours. `slow.toml` with one chain at 5 ms:

| cores used by others | program | updates/s | errors | median, ms | p99, ms | longest, ms |
| --- | --- | --- | --- | --- | --- | --- |
| not recorded | 7bea43d | 217,000 | 297,609 | 1,946 | 2,483 | 2,865 |
| about 12 | now, but for cause 3 | 326,000 | 0 | 20 | 344 | 940 |
| 6 | now | 325,000 | 0 | 20 | 407 | 2,011 |
| 5 | e52f35f | 327,000 | 0 | 46 | 466 | 1,452 |
| 22 to 28 | now | 337,000, 303,000, 339,000 | 13, 5,385, 71 | 32, 331, 48 | 1,091, 2,080, 1,627 | up to 3,804 |
| 22 to 27 | e52f35f | 185,000, 301,000, 327,000 | 472,728, 0, 7 | 2,013, 323, 39 | 2,550, 1,896, 436 | up to 4,506 |

A mass cancel of one list by one client, in thousands of entries a second, until the last slot is retired. At 2 µs the list
had 30,000 entries, and at 5 ms 6,000.

| order, in flight | 2 µs, 7bea43d | 2 µs, now | 5 ms, 7bea43d | 5 ms, now |
| --- | --- | --- | --- | --- |
| ascending, 64 | 61, 73, 66 | 171, 234, 213 | 0.4, 0.4 | 0.6, 0.5 |
| descending, 64 | 126, 110, 130 | 299, 296, 312 | 0.8, 0.8 | 0.9, 0.8 |
| random, 64 | 85, 86, 75 | 256, 247, 261 | 0.4, 0.2 | 2.2, 2.1 |
| ascending, 1,024 | 7, 9, 10 | 40, 38, 31 | 0.2, 0.1 | 0.4, 0.4 |
| random, 1,024 | 22, 11, 10 | 56, 34, 48 | not finished | 0.7, 0.7 |

At 2 µs nothing else moved beyond the noise, which was great. Flat out, four gateways made 1.17, 0.98 and 1.48 million updates
a second before, and 1.40, 1.51 and 1.19 after. `storm.toml` made 283,000, 260,000 and 374,000 before, and 328,000, 75,000 and
372,000 after; in the second pair both programs suspected healthy nodes.

### With the second data path, on idle machines

`slow.toml` with one chain at 5 ms, three runs at 24cd35b: 330,000 updates a second and no errors, with a median of 15 ms, a p99 of
289 to 294 ms and a longest wait of 0.9 to 1.4 s.

On 32 separate machines of 4 cores, over TCP with etcd, with a round trip of 4 to 5 ms, at 35f3182. Each row is one run of 8 s.

| workload | in flight | lanes | updates/s | median, ms | p99, ms | errors | entries/s, of those asked |
| --- | --- | --- | --- | --- | --- | --- | --- |
| their share of `harlow.toml` | 512 | 1 | 327,000 | 24 | 688 | 48 | 54% |
| the same | 512 | 1 | 329,000 | 24 | 696 | 57 | 54% |
| `slow.toml` | 2,048 | 1 | 326,000 | 22 | 612 | 55 | 48% |
| their share of `harlow.toml` | 64 | 1 | 140,000 | 2,010 | 2,180 | 795,903 | 91% |
| the same | 512 | 256 | 326,000 | 20 | 96 | 0 | all |

The collapse is gone there too, and cancelling the 1.17 million resting orders afterwards takes 35 to 37 s. The fifty errors seem to be
inserts that lose the race for the best price until their deadline: no cancel waited over 0.8 s. With 64 in flight the
racing inserts fill a gateway's places. Neither older program was run on those machines.

## What is not cured

- **Inserts near a busy best price can still use up their 2 s.** Both e52f35f and the present code had two or three such
  inserts in a warm-up. When cores are short the present code has more of them: 78 to 358 in a run, against 0 to 21.
  They lose few CASes and make many hops, on gateways whose round trips are several times the others'. That looks like the chase
  that [hints.md](hints.md#chasing-the-end-of-a-level) describes.
- **A run is unlinked at about five entries a round trip**, since its hints are read a leaf at a time. With 1,024 cancels
  in flight at 5 ms, cancels of that list wait up to their deadline, and up to four in 6,000 failed, as at 7bea43d.
- A caller that limits its calls in flight gives those places to a braked list, as to any slow one.

## Wrong guesses

- That the queue was the whole cause. The simulator agreed, since its network has no blocks to run out of. Printing the
  round trip that a real gateway measured took one run.
- That a brake should let go soon, to be safe. A brake that lets go while the run is long makes the run longer.
- That halving would be the economical way to tell runs from scattered entries. It saves reads and costs time, and time is what
  makes runs.

## Why the checks missed it, and what catches it now

The simulator's schedules have slow links, but a client makes at most two calls at once, and they judge answers and not
waits. The outside check judges answers too, and runs at 2 µs unless told otherwise. No answer was wrong. `floor` would
have shown the waits, but on a slow link it divides busy books into lanes, and then no list is busy.

`tests/sim/slow_link_test.cc` now runs a busy list beside a quiet one, and six mass cancels beside a quiet list. It judges the
waits, the pace of the unlinks and what is left to the sweep, in simulated time. All seven fail at 7bea43d, where the quiet
list's cancels have a p99 of 83 to 624 ms against a limit of 40. `ShmLatency.DoesNotLimitTheMessagesInFlightToTheClientsBlocks`
covers the second cause. Only a benchmark shows the third and the fourth.
