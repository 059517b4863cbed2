# In C a walk lost its place on an error

**How it showed.** A second tester of the clients went on from a reply that was `unavailable`, and saw 138 of 1,000 bids.

**Cause.** The reply got the cursor's key only after success.

**Fix.** It always gets it. `more` stays 0, so a loop on that alone still ends.

**Cost.** None.

**Test.** `test_a_walk_keeps_its_place_after_an_error`.
