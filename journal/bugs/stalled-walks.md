# Walks that stalled on 32 machines

**How it showed.** In 4 of 13 runs on 32 machines, walks did 0.07M to 0.52M entries/s and not 1.6M, at 13 to 80 entries a round trip.

**Cause.** It is not proven. An earlier walker read long batches that outlived their eras, again and again, but the present one shortens them
(`list/batch_sizer.h`). Two other faults were reproduced in the simulator, and each slows every walk of one list for good, as was seen:
[a page that its parent lacks](hidden-pages.md), and [hints that were never restored](hints-never-restored.md).

**Fix.** Both are mended. Their files have the costs and the tests.

**The check.** 13 runs on one crowded machine, with 32 nodes of 32 MiB and a median round trip of 13 ms. `NODES` in `bench/rehearse.py` was set to 32:

    bench/rehearse.py 32 SEED --memory-mib 32 --delay-us 7000 --jitter-us 8000 --set books.instruments=16 \
      --set gateways.count=16 --set gateways.rate=40000 --set checkers.count=24 --set checkers.rate=400000

With the seeds 1 to 13, walks did 372,000 to 419,000 entries/s of the 400,000 asked for, at 1,039 to 1,236 entries a round trip. None failed, and no answer was wrong.
The deepest list had its full 50,000 entries, but the updates were an eighth of the share of 32 machines. The same runs were not made without the fixes, so they do not show
that this load would have stalled. Nothing has run on separate machines since.

With the seeds 2, 11 and 12, between 1,400 and 5,600 updates failed. The traces show only inserts that were `unavailable` before their first round trip. That was not looked into.
