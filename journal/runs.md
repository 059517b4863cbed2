# Reading a run in bulk, and unlinking it once

**Problem.** A *run* of marked entries had five mechanisms: a read-ahead of one leaf, a lookup by branches, notes of passed and of emptied stretches, and the clearer. Each moved at most one branch in two round trips, and none helped where hints were missing.
Six known issues remained, among them [`first` behind cancels](bugs/first-behind-cancels.md) and [what bulk work leaves](bugs/bulk-work-leaves-long-stretches.md).

## What we chose

1. **The start** is found from one sample of the leaves that thins out with the distance: the last leaf below each page that the way down to the key leaves on its left. That takes a round trip for each level. The client remembers the start for a second.
2. **The trawl** reads ahead beside each hop: windows of leaves that grow with what has been passed, the targets of all links side by side, and at last whole homes. Its marked copies outlast the attempt (H15).
3. **Whoever has passed 32 marked entries unlinks them** (H14). A walk that is slowed by a run hands over to a search.
4. **One search of a client reads widely in a list at a time.** The others wait, and then find the run gone.
5. **Of stuck victims only the highest searches,** and those that it has passed are retired with it.
6. **A hint outlives its entry's unlink.**

It is not smaller: `src/` grew by about 300 lines.

## What failed

- **The first prototype** ([patch](patches/runs-in-the-read-set.patch)) put all copies into the read set, and had no turns, no whole homes and nothing that outlasted an attempt but the width of its window. It passed one of three seeds of the death in a mass removal, and neither the bulk load nor the last machine.
- **Sampling one level after another,** up and then down, took 17 round trips for 40,000 entries. With the lookup before it, that was a whole attempt.
- **Keeping only the window's width** between attempts. A round that waits for sixty homes takes eight times the mean in the simulator, so an attempt ended just after reading 17,000 entries, six times in a row.
- **Taking only decided copies.** All stories passed, and two of three scripts with real processes failed: a killed client leaves thousands of marks on one copy.
- **A CAS at every hole, and reading the window again in each attempt.** A reader at 20 ms has about fifty wide round trips in its deadline, and 5 of 16 seeds of the death in a mass removal used them up. Now none does.
- **Taking 32 copies for a run, marked or not.** With tied prefixes, the inserts of a rush then queued for the turn, and one missed its deadline.
- **Whole homes for any slow search among old entries.** Under overload that is hundreds of inserts. `Overload.*/FourHundredBusyGateways` fell from 25,000 updates a second to 14,000, and had 25,900 without those reads.
  A search that has met a crowd now reads none, and an insert or an unlink only in a run of about a thousand entries. Finds and walks still may, and no scene overloads those.

## The prototype's extra errors

In the wind tunnel, on the busiest list, rough and cold for 5 s. Each figure is the failed updates of one seed.

| | 101 | 103 | 104 | 105 | 106 | 107 |
| --- | --- | --- | --- | --- | --- | --- |
| 5597d8c1 | 10 | 4 | 1 | 17 | 2 | 13 |
| the prototype | 322 | 24 | 7 | 18 | 11 | 101 |
| its windows never grow | 9 | 4 | 11 | 100 | 16 | 170 |
| its unlinks do not stop at a run | 128 | 15 | 8 | 333 | 4 | 105 |
| it erases a remembered hint with the unlink | 30 | 22 | 8 | 17 | 90 | 76 |
| it asks the index again among stones | 7 | 42 | 11 | 57 | 8 | 21 |

No one rule causes them. The bad runs have slow fills, of 12 to 16 round trips against 9. In two bad runs of an early trawl, the first entry lay behind three to eight fans from the cold start, nearly all unmarked and without hints.
Hundreds of fills then search through those for one key, each gateway's in turn. So that is a state of the crowd, and no run. Why the prototype came to it more often is not known.

Over 24 fresh seeds, the commit before the trawl had such runs too, and the trawl has no more of them:

| | failed updates: median | the worst three | an insert's round trips | a fill's |
| --- | --- | --- | --- | --- |
| before | 7 | 33, 293, 787 | 6.48 | 8.29 |
| after | 4.5 | 18, 22, 77 | 6.32 | 7.61 |

Those runs came before the last two fixes under What failed. The chosen rules were not measured apart in the tunnel. Each has a story, and a mutation that takes it out.

## Real flow

No gain. `replay --speed 0 --gateways 4` on six idle nodes, with three seeds of `real_shaped.py`, twice each:

| | an insert's round trips | p99 | its hops | of which on marked entries |
| --- | --- | --- | --- | --- |
| before | 6.34 (6.08 to 7.03) | 31 to 48 | 0.72 | 64% |
| after | 6.18 (5.55 to 6.69) | 25 to 45 | 0.68 | 64% |
| after, but a remembered hint is erased with the unlink | 6.21 (5.69 to 6.62) | 27 to 42 | 0.68 | 63% |

A trawl begins after four hops, and an insert there makes less than one on average. So even without any hop it would save only 0.7 round trips.
In the tunnel, 30,000 rows of `real_shaped.py` now take 16.1 round trips an insert at 2 ms, with 3.6 lost CASes: that is the crowd.

## Takes behind cancels

Those needed [an ambush](bugs/takes-behind-cancels.md).
