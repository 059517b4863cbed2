# The sweep took minutes over a long run of marked entries

**How it showed.** A tester of the operator's tools killed a gateway halfway through cancelling a queue of 40,000. Of 18,562 slots that awaited reuse, 8,155 still did after 68 s,
and meanwhile a `dump` could end `unavailable`. A queue that traded while two machines were paused left the same state, and so did one behind an unproven home.

**Cause.** The marked entries still had their hints. The sweep searched for each by itself, in the order of the slots. Each search read all the run's hinted entries below its key
before it found a start, and freed one slot. So the time was quadratic.

**Fix.** The sweep's search for a marked entry now ends after 32 round trips. The list is then *clogged*: its marked entries are left until the pass has seen every home, and are read
once more, put together into runs, and unlinked from the lowest key up. That is done by the code, and rests on the proof, with which a client unlinks its own runs (`Unlinker::try_unlink`).
One search frees a whole run, and the run's hints are erased.

**Cost.** None while no search is that long. Marked entries that each take a long search for another reason, as in a long list without an index, are now freed one after another, and not 32 at once.
Until the sweep had come by, a search in the run still read all that lay below its key, which was [a bug of its own](marked-run-blocks-inserts.md).

**Tests.** `HintedRun.*`.
