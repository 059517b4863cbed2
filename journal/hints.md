# Finding the place

**Problem.** From the head, an insert into 50,000 entries takes 25,000 round trips (`baseline.md`). The
target is five, two of which are the CAS, and seven with a million entries at one price.

## Options

| option | why not |
| --- | --- |
| Cache price levels | No help inside a level of a million, and most inserts open a level. |
| Guide nodes in the chain, with hints near each (the starting design) | Guides must be inserted, removed and indexed themselves, by mirrored CASes. The index is needed either way. |
| A skip list | A round trip a level, and nothing stable to cache. |
| A copy-on-write tree | One root CAS for each split. The hottest list needs about 2,000 splits a second, and a 4 ms link allows 50. |
| **A B-link tree of hints, with no guides** | Kept. |

Only the last was built. A leaf holds 58 two-word cells: 88 bits of the key and a pointer. Branches
hold whole keys and are cached. Each level is a Harris list of pages, so splits and merges are the same
mark and swing, and anyone completes one that was left half done.

Three choices in it matter more than they look:

- **Splits move the lower part away.** Orders arrive at the end of a price level, and that end stays in the
  page that every gateway has cached.
- **Pages are mirrored**, lazily. At first they were not to be, but then a dead machine takes the roots of
  an eighth of the lists along, and one search from the head is twice the 100 ms that a failover may take.
- **The new entry is written while its neighbours are read**, leading to the hinted successor. That is the
  difference between five round trips and four.

## What measuring changed

| what we saw | cause | change | after |
| --- | --- | --- | --- |
| `lone.toml`: 4.2 round trips an insert after 3 s, 5.1 after 8 s | As old orders die, leaves come to end where levels end, so the successor is in the next leaf | A leaf remembers the entry beyond it | 4.03 |
| Longest wait 150-230 ms in `packed.toml` | A search whose page was merged away under it went to the head | Look again | 11-15 ms |
| Up to 3,000 hops while lists fill | The list grew ahead of a search faster than it hopped | Ask the hints again every 4 to 12 hops | at most 240 round trips in that run |
| One search in 30,000 still took 100-1,700 hops | A hint stored just as its page split stayed behind. It led to a real entry, far to the left | Use only hints within the page's range, and clear strays at each split | at most 15 |
| Walks at 103-133 entries a round trip | One round trip for each branch | Read all cached branches at once | 193-248 |
| On 32 machines, walks fell from 1.5M to under 50,000 entries a second | They chased the growing end of the best level, a hop at a time | Read hints again every fifth round | see `docs/scaling.md` |

For the strays we first suspected dropped hints, then lost pages, and logged both without finding any.
Printing what the search had actually read took one try.

## Mass cancels

Marking an entry takes three round trips, and any number go side by side. Unlinking a run of marked
entries took a hop for each, because their hints were erased at first sight. Cancelling 50,000 entries in
order, 64 at a time, on a shared machine:

| | cancels a second | longest wait |
| --- | --- | --- |
| at first, ascending and descending | 9,000 and 3,900 | 1.4 and 3.1 s |
| hints of a run are kept, and read a leaf at a time | no better | 4.9 s |
| also, a client that has met a run unlinks before it acknowledges | 30,000 and 33,000 | 10 and 24 ms |

The second alone failed because thousands of unlinks each read the whole run. But the third made a cancel
wait for a search that could be long, at a busy price too. So we took it out again, on a quiet Intel machine:

| thousands of cancels a second | ascending | 4 gateways | descending |
| --- | --- | --- | --- |
| the third, above | 31 | 126 | 32 |
| a short pause when 64 unlinks are open | under 4 | 5 | under 4 |
| waiting until fewer than 16 are | 15 | 52 | 35 |
| **one unlink at a time, which retires all that its swing passed** | 82 | 131 | 235 |

Holding the cancels back was never the point: the unlinks had to stop repeating each other's work.
That design collapsed on a slow link, and [unlinking.md](unlinking.md) tells what replaced it.

## Chasing the end of a level

Flat out, one cancel in a run took 3,000 round trips and 230 ms. Its key lay just past the end of a price
level that was growing. We had guessed that hints lag. A trace showed that the search did ask for them again, but
took the predecessor that it knew for good enough, and so never looked in the leaf to the left. Now it asks
with an empty window, hops only twice from a fresh hint, and a search by key stops at the key. The most since is
55 round trips, and the longest wait 7 ms.

It is not cured where 25 gateways share a core. There a search gets within a few milliseconds of the end and stays
that far behind, for up to 400 round trips: an `absent`, or an insert at an empty price, must see the very last link.
A hint in each entry to the one before it might close the gap, and was not built.

## Pages do not pile up

With the best price taking 2,000 steps a second, seconds 1 to 5 of a run saw 6,044 splits and 3,534 merges,
and seconds 25 to 29 saw 4,176 and 4,043. No insert or cancel took more than 27 round trips.

## What did not help

Flat out with 4 gateways on a shared Intel machine, alternating, in millions of updates a second:

| change | before | after |
| --- | --- | --- |
| leaves of 30 cells, to halve the bytes of each read | 1.30, 1.31, 1.32 | 1.11, 1.23, 1.27 |
| link-time optimisation | 1.27, 1.32 | 1.27, 1.28 |
| clang 16 in place of g++ 12 | 1.27, 1.32 | 1.24, 1.53 |

Nor did putting unlinks off until the gateway has a turn with nothing to do (e43980d). In 30 alternating pairs on ten
small machines, with one gateway at 150,000 updates a second, the median p99 was 43 µs without and 48 with.

We had been sure that the leaf's kilobyte was the cost. It is cache misses, spread thinly: the largest
single item, the lookup in the cache of branches, is a tenth of a gateway's time.

## What did

On a quiet 32-core AMD machine, one run each, as the changes were made:

| | flat out | `packed.toml` p99 |
| --- | --- | --- |
| first version with the index | 2.6M/s | 1.2-26 ms |
| a leaf scanned without branches; runs of reads served a line at a time; region headers staggered across cache sets; a denser branch cache | 3.0M/s | 2.1 ms |
| no more searches from strays; branches read at once | 3.6M/s | 0.28-0.38 ms |

Huge pages for a gateway's heap and one recycled object for each message were then timed against their
parent commit, alternately: p99 483, 279 and 199 µs against 844, 127,926 and 307. The second of the old
runs had its processors taken by the host for 9.5 s, so only the other two count, and the ranges overlap.
How long background work waits for a ride (3, 8 or 20 round trips) made no difference.
