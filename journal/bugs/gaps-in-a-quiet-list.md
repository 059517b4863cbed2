# A story blamed a mass cancel for what its own set-up had done

**How it showed.** CI's stage for the safeguards found it. `SlowMassCancel.*/Random1024` failed with seed 5: two inserts into the quiet list took 18 round trips, where the limit is 12.
It failed with 1 of 200 seeds at 7119158, and with 2 of 400 now. Other changes had moved one of those among CI's sixteen.

**Cause.** The story fills the quiet list very quickly, which now and then leaves up to ten entries in a row without hints. Both inserts fell into such a gap, and took seven hops.
The gaps were there before the mass cancel began, and neither insert had waited for its admission. Hints may be missing by design, until a walk, a search or the sweep restores them.

**Fix.** The story was wrong, since it is about what the mass cancel costs the other list. It now lets a walk restore that list's hints first. Its limits, seeds and load are the same,
and all six cases pass with each of 400 seeds.

**Cost.** None. Why a quick fill drops hints was not traced. That bears on speed alone.
