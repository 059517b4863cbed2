# Keeping pages of the index free

**Problem.** In commit 7bea43d, a list that had once had an index kept a page for ever. After 3,000 lists had been
used and emptied on three nodes of 4 MiB, an insert into a new list took 5,626 µs instead of 182, because the new
list got no page and was searched from its head. The index must not run out while slots are free.

A third of memory is pages, which is one page for 32 slots. So the pages run out first whenever the average page
holds fewer than 32 hints, and emptied lists are only one way to get there.

## Options

| option | verdict |
| --- | --- |
| Give the index more memory | Not built. A list of three entries can hold a page, so no share is enough. |
| Take pages and slots from one pool | Not built. A page needs 16 adjacent free slots, and live entries cannot be moved to make room. |
| The sweep takes the only page of a list of up to 14 entries | Built first. It cures emptied and tiny lists, and nothing else: see below. |
| **Treat the index as a cache, which the sweep trims** | Kept. |

Hints are only a help, and a search that misses some stores them again. So any page can be taken back, at a cost
in time to whoever uses it next. There are three rules:

1. A list of fewer than 34 entries gets no page from the last quarter of a home. Otherwise a burst of small lists
   takes every page between two visits of the sweep.
2. Where half of a home's pages are in use, the sweep takes back those that are nearly empty. It drops the index of
   a tiny list, merges a sparse page with a neighbour that has room, and removes a root that has one child.
3. If seven eighths of the whole cluster's pages are in use, the sweep merges leaves drawn at random, and drops the
   hints that do not fit, until a quarter of each home is free. A list whose one leaf has fewer than 34 hints loses it.

Rule 3 is what makes the promise hold for any shape of lists, since it can shrink every index to one page for at
least 34 entries. Rule 2 spares it most of the work, and loses no hint of a long list.

## Figures

Three nodes of 4 MiB have 1,190 pages. Other lists were filled as shown, the cluster rested for 3 s, and then two
new lists got 1,500 random inserts each. The time is the slower list's median, through the shell's pipe. Each is
one run on a shared machine, where an insert into a fully indexed list took 25 to 110 µs, by the moment's load.

| the other lists | slots in use | pages in use, first fix | an insert | pages in use, three rules | an insert |
| --- | --- | --- | --- | --- | --- |
| emptied | 0% | 63 | 37 µs | 82 | 90 µs |
| of 3 entries | 71% | 127 | 35 µs | 205 | 105 µs |
| of 20 entries | 78% | 1,178 | 102 µs | 953 | 105 µs |
| of 50 entries, so two leaves and a root | 79% | 1,190 | 2,645 µs | 825 | 101 µs |
| of 60 entries, cancelled down to 16 | 42% | 723 | 99 µs | 530 | 108 µs |
| of 3,000 entries, with three in five cancelled | 75% | 1,190 | 2,129 µs | 825 | 109 µs |

The two columns were not taken under the same load. Run alternately, the first row gave 91 and 88 µs against 95 and
110. Filling the lists of the last row took 148 s with the first fix, and 4 s with the three rules. The case at the
top of this page now gives 135 µs before and 145 µs after.

## What it costs

Where busy lists need more than seven eighths of the pages, the sweep keeps merging leaves that inserts then split
again. We ran `farlist floor` on the same nodes, with 300 lists at 10,000 updates a second, three times each:

| resting orders | round trips of an insert, first fix | with the three rules |
| --- | --- | --- |
| 49% of the slots | mean 3.09-3.10, p99 5 | mean 3.10-3.11, p99 5 |
| about 70% of the slots | mean 3.12-3.13, p99 5 | mean 3.34-3.42, p99 7-8 |

That is the price of keeping pages for lists that do not exist yet. The pages are not back at once, either. The
sweep visits a home about every 0.7 s, and lists of 34 entries or more can take the last pages in between.

## Wrong guesses

- We expected merging on cancel to keep leaves dense. It begins at 11 hints of 58, so a list can rest at a third of
  the density that memory is laid out for.
- At first the sweep went on visiting only the homes that had changed. Two seeds in 30 of
  `tests/sim/index_pages_test.cc` then ended with too few pages free: a home whose random draw freed nothing
  did not change, and was never visited again. It now also visits every home that has pages to give back.
