# Bulk work left stretches that other clients could not pass in time

**How it showed.** At a round trip of 4 ms, a gateway died in a mass cancel or a mass replace of 50,000 orders, or ended in order after loading as many at a price of 13 digits. Other clients' calls were then `unavailable`, for up to a minute or for good.

**Causes.** Each leaves thousands of entries that a search passed one in a round trip, or one leaf in two.

1. Marked entries with hints. The search for their start went left leaf by leaf.
2. Receipts and replacements without hints, and some without their linked bits.
3. Marks that were on one copy only, each of which took a second round trip to finish. This showed only with real processes, and only once the rest was mended.
4. At such a price, a rush's keys all have one prefix. A split at many entries dealt the leaf's old hints out by prefix, and so put them all into the first new leaf.
5. A rush puts hundreds of entries into one slice of a fan, and the lifter gives hints to the first six.

**Fix.** [The trawl](../runs.md) reads any such stretch in bulk, finishes its links together (H16), and restores its hints. A split reads the keys of tied hints.
A client whose hints are queued in a rush also hints its entries in crowded slices. Should a stretch remain, the first find there pays 20 to 50 round trips, and mends it.

**Cost.** A split at many entries takes one more round trip if prefixes are tied. A search in a stretch without hints may read some whole homes, of about a MiB each.

**Tests.** `BulkWork.*`, `Runs.*`, `VeryLongRun*`, `WithoutAnIndex.*` and `tests/system/test_bulk_work.py`.
