# Many clears at once collapsed

**Found by.** A tester of the core's calls.

**How it showed.** A client cleared 5,000 lists at once, with `limit_begun_calls(32)`. Up to 69% of the clears failed, and one `poll` took 0.6 s.

**Cause.** `clear`, `drop` and `names` passed no admission. The rounds of all of them queued in the client until they were too old.

**Fix.** Each holds one place in the admission for all its steps.

**Cost.** A long one keeps its place from other calls. One that gets no place in time is `unavailable`.

**Test.** `ManyCalls.OfClear*`, `ManyCalls.OfNames*`.
