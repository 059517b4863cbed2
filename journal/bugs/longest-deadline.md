# The longest deadline made every call fail

**How it showed.** With `Options::deadline = milliseconds::max()`, which is how C++ says "none", `connect` succeeded and every call on a healthy cluster was `unavailable`.
`sleep(nanoseconds::max())` ended at once.

**Cause.** Times are signed nanoseconds in 64 bits. The conversion from milliseconds overflowed, and so did the sum of the clock and the span.

**Fix.** Both spans are cut to ten years where they enter the library. `names`, which earns another deadline for each thousand names, stops earning before that could
overflow. A deadline of less than 1 ms is refused, as it already was by the shell and by Python.

**Cost.** None.

**Tests.** `ClientTest.TheLongest*`. The limit in `names` has none, since it takes some 30,000 lists to reach.

**A second reading** looked at every span that is derived from the deadline, and found two that did harm when it was long: [a walk's wait for its core](walk-waits-for-its-core.md), and
[the window of calls](burst-with-a-long-deadline.md).

A tester of the clients later saw that Python refused a deadline of over 49 days, although the documents count any beyond ten years as ten. It no longer does (`test_a_deadline_may_be_longer_*`).
