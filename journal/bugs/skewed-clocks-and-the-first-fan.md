# With skewed clocks a busy list could wait for seconds for its first open fan

**How it showed.** The story `SkewedClocks` took 10 round trips an insert and not 4 with about one seed in a hundred, and with seed 0 after changes of timing that had nothing to do with fans.

**Cause.** An insert carries an open fan after two lost races at the level's end, or if its client has used fine slices of a fan with a hint. With clocks 20 ms apart only one insert
in thirty came to the end, and seldom lost twice. All the others cut closed fans, which have no hints and so did not count. In the failing run 281 of those came before the first open one, at 1.9 s.

**Fix.** After four inserts into fans without a hint within 32 round trips, a client's next insert brings a fan if it comes to the level's end.

**Cost.** None showed in the figures that the stories of the hot spot print. Speed was not measured otherwise.

**Test.** `SkewedClocks` failed with seed 0 before, at 10.7 round trips. Now the worst of 60 seeds takes 4.4.
