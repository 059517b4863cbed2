# A long deadline used up the minute of resolve

**Found by.** A tester of the core's updates.

**How it showed.** A gateway with a deadline of 45 s was cut off, and asked 26 s after its takes had ended `unknown`. All were `forgotten`.

**Cause.** The minute counted from the CAS, and not from when the caller got its `Doubt`.

**Fix.** An update ends `unknown` after at most a minute in doubt, whatever its deadline, and evidence is kept for 130 s. Ending after a few seconds would have kept less,
but would have taken definite answers from callers with long deadlines. Time in which the client is stopped still counts against the evidence, since nobody may wait for it.

**Cost.** Slots that one client retires for another are kept twice as long, unless memory is short. An update with a deadline above 30 s may end `unknown` before it.

**Test.** `Doubting.K4_LongDeadlineLeavesTheCallerItsMinute`.
