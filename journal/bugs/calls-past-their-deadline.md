# Inserts, cancels and `settle` overstayed their deadline

**How it showed.** At 3f60caa, with a deadline of 2 s, an insert into full memory took 11 s and `settle` up to 84 s. A cancel
that lost every race had no limit. The gateways of an overloaded floor stayed at work for up to 62 s after it had ended.

**Cause.** The deadline was noticed only at a round trip of the operation itself. The wait for a search of all memory, a
link's CAS, a hint's wait for a split, and background work that begets more all went round that place.

**Fix.** An operation sleeps no further than to its deadline, and looks at it after each lost CAS (D1). `settle` stops
waiting after one and a half deadlines (D3). See [deadlines.md](../deadlines.md).

**Cost.** An insert into full memory says `unavailable` until one search of all memory has ended. `settle` may leave work to
the sweep.

**Test.** `Deadline.D1_*` and `Deadline.D3_*`, whose fixes `safeguards.py` takes out one by one. `DeadlineMonitor` times
every call of every schedule. The hint's wait has no story of its own: it is background work, so it could hold a caller up
only through `settle`.
